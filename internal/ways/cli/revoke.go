package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/authority"
)

var errNeedsRenewal = errors.New("the certificates are revoked, but only until step 5 of replacing the authority, since the old one had to sign. " +
	"Run step 3, 'fernmoor revoke --renew', once every gateway has the new ca.crt")

type revokeFlags struct {
	connection
	authority              string
	serials                []string
	fleetKey, force, renew bool
}

func newRevokeCommand() *cobra.Command {
	var f revokeFlags
	command := askingCommand(&cobra.Command{
		Use:   "revoke ID... --authority CA",
		Short: "Shut a gateway out of a fleet with certificates",
		Long: "Revoke every certificate that has been issued for an id so far. Any agent spreads that to the fleet,\n" +
			"which then changes its group key. Enroll the spare afterwards.\n\n" +
			"Exit 0 says that other gateways have stored it, and 2 that nothing has changed. After any other, repeat it.",
		Example: "  fernmoor revoke 0102000000000007 --authority ca",
	}, &f.connection, f.run)
	flags := command.Flags()
	flags.StringVar(&f.authority, "authority", "", "the authority's `FOLDER`")
	flags.StringArrayVar(&f.serials, "serial", nil, "revoke only the id's certificate with this serial `NUMBER` in hex, as your own CA lists it (repeatable)")
	flags.BoolVar(&f.fleetKey, "fleet-key", false, "in place of an id: end the key file of a fleet that has moved to certificates")
	flags.BoolVar(&f.force, "force", false, "even if that shuts out running gateways, which have no certificate or do not trust this authority")
	flags.BoolVar(&f.renew, "renew", false, "in place of an id: sign the fleet's revocations anew, after the authority has been replaced")
	_ = command.MarkFlagRequired("authority") // The flag exists.
	command.MarkFlagsMutuallyExclusive("serial", "fleet-key", "renew")
	return command
}

func (f *revokeFlags) run(cmd *cobra.Command, agent *client.Client, ids []string) error {
	switch {
	case (len(ids) == 0) != (f.fleetKey || f.renew):
		return usageError(errors.New("give the ids to revoke, or else --fleet-key or --renew"))
	case len(f.serials) > 0 && len(ids) > 1:
		return usageError(errors.New("--serial goes with one id"))
	}
	signer, err := authority.Open(f.authority)
	if err != nil {
		return err
	}
	ctx := cmd.Context()
	var signed []wire.Entry
	if f.renew {
		signed, err = f.takeOver(ctx, signer, agent)
	} else {
		signed, err = f.revoke(ctx, signer, agent, ids)
	}
	switch {
	case err == nil && f.json:
		return json.NewEncoder(cmd.OutOrStdout()).Encode(fernmoor.Revocations{Revocations: revocationsOf(signed)})
	case f.renew:
		return tell(cmd, err, "Revocations signed anew: %d.", len(signed))
	case f.fleetKey:
		return tell(cmd, err, "Only certificates count now. The key file is useless within a minute: take it out of each gateway's settings.")
	}
	return tell(cmd, err, "Certificates revoked: %d. The fleet knows within seconds, and the old group key is useless within a minute.", len(signed))
}

func revocationsOf(entries []wire.Entry) []fernmoor.Revocation {
	revocations := make([]fernmoor.Revocation, len(entries))
	for i, e := range entries {
		revocations[i] = fernmoor.Revocation{Number: e.Key, Version: e.Version, Signature: []byte(e.Note)}
	}
	return revocations
}

func heldBy(ctx context.Context, agent *client.Client) ([]wire.Entry, error) {
	revocations, err := agent.Revocations(ctx)
	held := make([]wire.Entry, len(revocations))
	for i, r := range revocations {
		held[i] = wire.Entry{Key: r.Number, Version: r.Version, Note: wire.Note(r.Signature)}
	}
	return held, err
}

// revoke ends the certificates of some ids, or with none the key file.
func (f *revokeFlags) revoke(ctx context.Context, signer *authority.Authority, agent *client.Client, ids []string) ([]wire.Entry, error) {
	signed, err := f.sign(signer, ids)
	if err != nil {
		return nil, err
	}
	held, unread := heldBy(ctx, agent) // If the first agent fails, the others are still told.
	var first []wire.Entry
	switch {
	case f.force:
		first = forcing(signer, slices.DeleteFunc(held, func(e wire.Entry) bool { return !signer.Trust.Admits(e) }))
	case signer.Replaced(held):
		err = errReplaced
	case f.fleetKey && unread != nil:
		err = unread
	case f.fleetKey && len(held) == 0:
		err = allCertified(ctx, agent)
	}
	if err == nil && (f.force || unread != nil) {
		err = agent.Revoke(ctx, revocationsOf(append(first, signed...))...)
	} else if err == nil {
		signed, err = revokeAs(ctx, signer.Incumbent(held), agent, signed)
	}
	if err == nil && len(ids) > 0 {
		err = f.confirmGone(ctx, agent, ids)
	}
	if err == nil && signer.Trust.SignerOf(signed[0]) != signer.Signer() && signer.HasIssuedAny(signed) {
		err = errNeedsRenewal
	}
	return signed, err
}

// revokeAs has an earlier authority, if there is one, sign some revocations instead. If an agent refuses that, they go as they are.
func revokeAs(ctx context.Context, incumbent *authority.Authority, agent *client.Client, signed []wire.Entry) ([]wire.Entry, error) {
	if incumbent != nil {
		instead := make([]wire.Entry, len(signed))
		for i, e := range signed {
			instead[i] = incumbent.Revocation(credential.Number(e.Key), incumbent.FirstVersion())
		}
		if err := agent.Revoke(ctx, revocationsOf(instead)...); !errors.Is(err, fernmoor.ErrInvalid) && !errors.Is(err, client.ErrPartlyRefused) {
			return instead, err
		}
	}
	return signed, agent.Revoke(ctx, revocationsOf(signed)...)
}

// confirmGone catches a certificate that the authority does not know of, and a wrong serial number.
func (f *revokeFlags) confirmGone(ctx context.Context, agent *client.Client, texts []string) error {
	ids := make([]fernmoor.ID, len(texts))
	for i, text := range texts {
		ids[i], _ = fernmoor.ParseID(text) // It has been checked.
	}
	revoked, advice := "that serial number is revoked", "Unless that is its spare, check the number"
	if len(f.serials) == 0 {
		revoked, advice = "the certificates that this folder lists are revoked", "Use the folder that has issued it, or give --serial"
	}
	for some := range slices.Chunk(ids, fernmoor.MaxBatch) {
		for result, err := range agent.Lookups(ctx, fernmoor.Batch{IDs: some, Timeout: f.timeout}) {
			if found := result.Err == nil || errors.Is(result.Err, fernmoor.ErrConflict); err == nil && found {
				return fmt.Errorf("%s, but %v still runs at %v with another certificate. %s", revoked, result.ID, result.Gateway.Address, advice)
			}
			if err = cmp.Or(err, result.Err); !errors.Is(err, fernmoor.ErrNotFound) {
				return unsureError{fmt.Errorf("%s, but the check that the gateways are gone has failed: %w", revoked, err)}
			}
		}
	}
	return nil
}

func (f *revokeFlags) sign(signer *authority.Authority, ids []string) (entries []wire.Entry, err error) {
	if f.fleetKey {
		return []wire.Entry{signer.Revocation(credential.FleetKey, signer.FirstVersion())}, nil
	}
	var issued map[fernmoor.ID][]credential.Number
	if len(f.serials) == 0 {
		if issued, err = signer.Issued(); err != nil {
			return nil, err
		}
	}
	for _, id := range ids {
		numbers, err := f.numbers(issued, id)
		if err != nil {
			return nil, err
		}
		for _, number := range numbers {
			entries = append(entries, signer.Revocation(number, signer.FirstVersion()))
		}
	}
	// Each request then covers a stretch of its own, and gateways do not fetch the earlier ones again with it.
	slices.SortFunc(entries, func(a, b wire.Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries, nil
}

func (f *revokeFlags) numbers(issued map[fernmoor.ID][]credential.Number, text string) (numbers []credential.Number, err error) {
	id, err := fernmoor.ParseID(text)
	if err != nil {
		return nil, err
	}
	for _, text := range f.serials {
		serial, ok := new(big.Int).SetString(strings.NewReplacer(":", "", " ", "", "0x", "").Replace(text), 16)
		if !ok || serial.Sign() < 0 {
			return nil, invalid.Errorf("serial %.80q is not in hex, as 'openssl x509 -serial' prints it", text)
		}
		numbers = append(numbers, credential.NumberOf(id, serial))
	}
	if len(numbers) == 0 {
		numbers = issued[id]
	}
	if len(numbers) == 0 {
		err = invalid.Errorf("nothing is revoked: this authority has issued nothing for %v. For a certificate of your own CA, give --serial", id)
	}
	return numbers, err
}

// allCertified asks every running gateway. Those with a certificate warn while the key file is in use.
func allCertified(ctx context.Context, agent *client.Client) error {
	if err := inFleet(ctx, agent); err != nil {
		return err
	}
	health, err := agent.Health(ctx, fernmoor.Range{To: ^fernmoor.ID(0)}, nil)
	if err != nil {
		return fmt.Errorf("nothing is revoked, since not every gateway could be asked: %w", err)
	}
	if health.Partitioned {
		return errAgentCutOff
	}
	lacking := health.Answered
	if i := slices.IndexFunc(health.Warnings, func(g fernmoor.Group) bool { return g.Value == string(base.WarnFleetKey) }); i >= 0 {
		lacking -= health.Warnings[i].Count
	} else {
		return invalid.Errorf("nothing is revoked: this fleet uses no key file")
	}
	if lacking > 0 {
		return invalid.Errorf("nothing is revoked: %d of %d running gateways have no certificate, and would be shut out. "+
			"'fernmoor status 0/0' lists those that have one under %s", lacking, health.Answered, base.WarnFleetKey)
	}
	return nil
}
