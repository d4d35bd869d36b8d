package cli

import (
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
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/authority"
)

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
			"which then changes its group key. Enroll the spare afterwards.",
		Example: "  fernmoor revoke 0102000000000007 --authority ca",
	}, &f.connection, f.run)
	flags := command.Flags()
	flags.StringVar(&f.authority, "authority", "", "the authority's `FOLDER`")
	flags.StringArrayVar(&f.serials, "serial", nil, "revoke only the id's certificate with this serial `NUMBER` in hex, as your own CA lists it (repeatable)")
	flags.BoolVar(&f.fleetKey, "fleet-key", false, "in place of an id: end the key file of a fleet that has moved to certificates")
	flags.BoolVar(&f.force, "force", false, "with --fleet-key: even if running gateways may have no certificate, and be shut out")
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
	entries, err := f.sign(cmd.Context(), signer, agent, ids)
	if err != nil {
		return err
	}
	signed := make([]fernmoor.Revocation, len(entries))
	for i, e := range entries {
		signed[i] = fernmoor.Revocation{Number: e.Key, Version: e.Version, Signature: []byte(e.Note)}
	}
	if err = agent.Revoke(cmd.Context(), signed...); err == nil && len(f.serials) > 0 {
		err = confirmGone(cmd.Context(), agent, ids[0])
	}
	switch {
	case err == nil && f.json:
		return json.NewEncoder(cmd.OutOrStdout()).Encode(fernmoor.Revocations{Revocations: signed})
	case f.renew:
		return tell(cmd, err, "Revocations signed anew: %d.", len(signed))
	case f.fleetKey:
		return tell(cmd, err, "Only certificates count now. The key file is useless within a minute: take it out of each gateway's settings.")
	}
	return tell(cmd, err, "Certificates revoked: %d. The fleet knows within seconds, and the old group key is useless within a minute.", len(signed))
}

// confirmGone catches a wrong serial number, which revokes nothing.
func confirmGone(ctx context.Context, agent *client.Client, text string) error {
	ctx, cancel := context.WithTimeout(ctx, gateway.DefaultTimeout)
	defer cancel()
	id, _ := fernmoor.ParseID(text) // It has been checked.
	if found, err := agent.Lookup(ctx, id); err == nil {
		return fmt.Errorf("that serial number is revoked, but %v still runs at %v with another certificate. Unless that is its spare, check the number", id, found.Gateway.Address)
	}
	return nil
}

func (f *revokeFlags) sign(ctx context.Context, signer *authority.Authority, agent *client.Client, ids []string) (entries []wire.Entry, err error) {
	switch {
	case f.renew:
		return renewed(ctx, signer, agent)
	case f.fleetKey:
		if !f.force {
			err = allCertified(ctx, agent)
		}
		return []wire.Entry{signer.Revocation(credential.FleetKey, 1)}, err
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
			entries = append(entries, signer.Revocation(number, 1))
		}
	}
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

// renewed signs only what an authority has signed before, whatever the agent says.
func renewed(ctx context.Context, signer *authority.Authority, agent *client.Client) (entries []wire.Entry, err error) {
	held, err := agent.Revocations(ctx)
	for _, r := range held {
		old, number := wire.Entry{Key: r.Number, Version: r.Version, Note: wire.Note(r.Signature)}, credential.Number(r.Number)
		if !signer.Trust.Admits(old) {
			return nil, invalid.Errorf("nothing is signed: the signer of revocation %v is not in this authority's %s", number, authority.TrustFile)
		}
		if signer.Revocation(number, r.Version) != old {
			entries = append(entries, signer.Revocation(number, r.Version+1))
		}
	}
	return entries, err
}

// allCertified asks every running gateway. Those with a certificate warn while the key file is in use.
func allCertified(ctx context.Context, agent *client.Client) error {
	if held, err := agent.Revocations(ctx); err != nil || len(held) > 0 {
		return err // It has ended already.
	}
	health, err := agent.Health(ctx, fernmoor.Range{To: ^fernmoor.ID(0)}, nil)
	if err != nil {
		return fmt.Errorf("nothing is revoked, since not every gateway could be asked: %w", err)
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
