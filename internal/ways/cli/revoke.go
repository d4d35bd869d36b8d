package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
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
	adopt, drop, newest    bool
	replaced               bool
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
	flags.StringArrayVar(&f.serials, "serial", nil, "revoke only the certificate with this serial `NUMBER` in hex: several for one id, or one for each id in turn")
	flags.BoolVar(&f.replaced, "replaced", false, "with --serial: the gateways have other certificates by now, and are to run on")
	flags.BoolVar(&f.fleetKey, "fleet-key", false, "in place of an id: end the key file of a fleet that has moved to certificates")
	flags.BoolVar(&f.force, "force", false, "even if that shuts out running gateways, which have no certificate or do not trust this authority")
	flags.BoolVar(&f.renew, "renew", false, "in place of an id: sign the fleet's revocations anew, after the authority has been replaced")
	flags.BoolVar(&f.adopt, "adopt", false, "with --renew: also sign those that the authority's folder does not list")
	flags.BoolVar(&f.drop, "drop", false, "with --renew: let those lapse with the old authority, as a thief's should")
	flags.BoolVar(&f.newest, "newest-copy", false, "this folder lists all that was issued, so do without cutoffs if the fleet has no room for them")
	_ = command.MarkFlagRequired("authority") // The flag exists.
	command.MarkFlagsMutuallyExclusive("serial", "fleet-key", "renew")
	command.MarkFlagsMutuallyExclusive("adopt", "drop")
	return command
}

func (f *revokeFlags) run(cmd *cobra.Command, agent *client.Client, ids []string) error {
	switch {
	case (len(ids) == 0) != (f.fleetKey || f.renew):
		return usageError(errors.New("give the ids to revoke, or else --fleet-key or --renew"))
	case len(f.serials) > 0 && len(ids) > 1 && len(f.serials) != len(ids):
		return usageError(fmt.Errorf("there are %d ids and %d serial numbers: give one --serial for each id, in the same order", len(ids), len(f.serials)))
	case f.replaced && len(f.serials) == 0:
		return usageError(errors.New("--replaced goes with --serial"))
	case (f.adopt || f.drop) && !f.renew:
		return usageError(errors.New("--adopt and --drop go with --renew"))
	}
	signer, err := authority.Open(f.authority)
	if err != nil {
		return err
	}
	list, err := signer.Revoked()
	if err != nil {
		return err
	}
	r := revoking{revokeFlags: f, signer: signer, list: list, agent: agent, notes: cmd.ErrOrStderr(), runOn: map[fernmoor.ID]bool{}}
	var signed []wire.Entry
	if f.renew {
		signed, err = r.takeOver(cmd.Context())
	} else {
		signed, err = r.revoke(cmd.Context(), ids)
	}
	if list.Unsaved != nil {
		r.note("the authority's folder could not list that, so a later --renew will ask about it: %v", list.Unsaved)
	}
	signed = slices.DeleteFunc(signed, func(e wire.Entry) bool { return credential.Number(e.Key).OfCutoff() })
	switch {
	case err == nil && f.json:
		return json.NewEncoder(cmd.OutOrStdout()).Encode(fernmoor.Revocations{Revocations: revocationsOf(signed)})
	case f.renew:
		return tell(cmd, err, "Revocations signed anew: %d.", len(signed))
	case f.fleetKey:
		return tell(cmd, err, "Only certificates count now. The key file is useless within a minute: take it out of each gateway's settings.")
	case len(signed) == 0:
		return tell(cmd, err, "All that other copies of the folder have issued for that is revoked. The old group key is useless within a minute.")
	}
	return tell(cmd, err, "Certificates revoked: %d. The fleet knows within seconds, and the old group key is useless within a minute.", len(signed))
}

// revoking is one run of the command.
type revoking struct {
	*revokeFlags

	signer *authority.Authority
	list   *authority.Revoked
	agent  *client.Client
	notes  io.Writer
	// runOn has the ids whose certificates are known to have been replaced.
	runOn map[fernmoor.ID]bool
}

func (r *revoking) note(format string, args ...any) {
	_, _ = fmt.Fprintf(r.notes, "fernmoor: "+format+"\n", args...) // There is nowhere else to say it.
}

func revocationsOf(entries []wire.Entry) []fernmoor.Revocation {
	revocations := make([]fernmoor.Revocation, len(entries))
	for i, e := range entries {
		revocations[i] = fernmoor.Revocation{Number: e.Key, Version: e.Version, Signature: []byte(e.Note)}
	}
	return revocations
}

// heldBy returns an agent's revocations, with its cutoffs.
func heldBy(ctx context.Context, agent *client.Client) ([]wire.Entry, error) {
	revocations, err := agent.Revocations(ctx)
	if err != nil {
		return nil, err
	}
	cutoffs, err := agent.Cutoffs(ctx)
	if err != nil {
		return nil, err
	}
	var held register.Table // Release 0.6.1 has the cutoffs in both lists.
	held, _ = held.With(func(yield func(wire.Entry) bool) {
		for _, r := range append(revocations, cutoffs...) {
			if !yield(wire.Entry{Key: r.Number, Version: r.Version, Note: wire.Note(r.Signature)}) {
				return
			}
		}
	})
	return slices.Collect(held.All()), nil
}

// revoke ends the certificates of some ids, or with none the key file.
func (r *revoking) revoke(ctx context.Context, texts []string) ([]wire.Entry, error) {
	ids, numbers, err := r.certificatesOf(ctx, texts)
	if err != nil {
		return nil, err
	}
	if err := r.checkReplaced(ctx, ids, numbers); err != nil {
		return nil, err
	}
	held, unread := heldBy(ctx, r.agent) // If the first agent fails, the others are still told.
	if err := r.check(ctx, held, unread); err != nil {
		return nil, err
	}
	if unread == nil {
		r.list.Begin(held, r.signer.Trust.Admits)
	}
	cutoffs, err := r.cutoffsFor(ids, len(held)+len(numbers))
	if err != nil {
		return nil, err
	}
	if len(numbers)+len(cutoffs.Numbers) == 0 {
		return nil, invalid.Errorf("nothing is revoked: this copy of the authority's folder lists no certificate for that")
	}
	numbers = append(numbers, cutoffs.Numbers...)
	// Each request then covers a stretch of its own, and gateways do not fetch the earlier ones again with it.
	slices.Sort(numbers)
	r.list.Add(numbers...)
	signed, err := r.send(ctx, numbers, held, unread)
	if errors.Is(err, fernmoor.ErrInvalid) {
		r.list.Refused(numbers...)
		return nil, err
	}
	time.Sleep(min(time.Until(cutoffs.From), time.Second))
	if err != nil {
		return nil, err
	}
	shutOut := slices.DeleteFunc(ids, func(id fernmoor.ID) bool { return r.runOn[id] })
	if err := r.confirmGone(ctx, shutOut); err != nil {
		return nil, err
	}
	r.list.NoteShutOut(shutOut, time.Now())
	if r.signer.Trust.SignerOf(signed[0]) != r.signer.Signer() && r.signer.HasIssuedAny(signed) {
		return nil, errNeedsRenewal
	}
	return signed, nil
}

// cutoffsFor returns those of some ids, for a fleet with so many other revocations. Only the operator may do without them.
func (r *revoking) cutoffsFor(ids []fernmoor.ID, revocations int) (authority.Cutoffs, error) {
	if len(ids) == 0 || len(r.serials) > 0 {
		return authority.Cutoffs{}, nil
	}
	cutoffs, err := authority.NewCutoffs(ids, revocations)
	if err != nil && !r.newest {
		return cutoffs, invalid.Errorf("nothing is revoked: %v, so this would miss what another copy of the authority's folder has issued. "+
			"Repeat it from the newest copy, with --newest-copy", err)
	}
	return cutoffs, nil
}

// check has the reasons to refuse that no agent has.
func (r *revoking) check(ctx context.Context, held []wire.Entry, unread error) error {
	switch {
	case r.force:
		return nil
	case r.signer.Replaced(held):
		return errReplaced
	case r.fleetKey && unread != nil:
		return unread
	case r.fleetKey && len(held) == 0:
		return allCertified(ctx, r.agent)
	}
	return nil
}

// send revokes some numbers, and returns what was signed for them.
func (r *revoking) send(ctx context.Context, numbers []credential.Number, held []wire.Entry, unread error) ([]wire.Entry, error) {
	signed := make([]wire.Entry, len(numbers))
	for i, number := range numbers {
		signed[i] = r.signer.Revocation(number, r.signer.FirstVersion())
	}
	switch {
	case r.force:
		traced := slices.DeleteFunc(held, func(e wire.Entry) bool { return !r.signer.Trust.Admits(e) })
		listed, _ := r.signer.Sort(traced, r.list)
		return signed, r.agent.Revoke(ctx, revocationsOf(slices.Concat(r.forcing(traced), r.signer.Renew(listed, traced), signed))...)
	case unread != nil:
		return signed, r.agent.Revoke(ctx, revocationsOf(signed)...)
	}
	return revokeAs(ctx, r.signer.Incumbent(held), r.agent, signed)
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

// hostsLearnWithin is how long a revocation takes to reach the hosts of the largest fleet.
const hostsLearnWithin = safety.ListGossip

// confirmGone catches a wrong serial number, and a certificate that no cutoff has ended.
func (r *revoking) confirmGone(ctx context.Context, ids []fernmoor.ID) error {
	revoked, advice := "that serial number is revoked", "Check the number. If that one is its spare or has replaced it, all is done, and --replaced says so"
	if len(r.serials) == 0 {
		revoked, advice = "the certificates that this folder lists are revoked", "Use the folder that has issued it, or give --serial"
	}
	giveUpAt := time.Now().Add(hostsLearnWithin)
	for some := range slices.Chunk(ids, fernmoor.MaxBatch) {
		runs, err := r.firstRunning(ctx, some)
		// A leaf behind NAT shows this agent no certificate, so it is found until its hosts have the revocation.
		for ; runs != nil && !runs.Address.IsValid() && time.Now().Before(giveUpAt); runs, err = r.firstRunning(ctx, some) {
			time.Sleep(time.Second)
		}
		switch {
		case err != nil:
			return unsureError{fmt.Errorf("%s, but the check that the gateways are gone has failed: %w", revoked, err)}
		case runs != nil && runs.Address.IsValid():
			return fmt.Errorf("%s, but %v still runs at %v with another certificate. %s", revoked, runs.ID, runs.Address, advice)
		case runs != nil:
			return fmt.Errorf("%s, but %v still runs behind NAT with another certificate. %s", revoked, runs.ID, advice)
		}
	}
	return nil
}

// firstRunning returns nil if none of some gateways is found.
func (r *revoking) firstRunning(ctx context.Context, ids []fernmoor.ID) (*fernmoor.Peer, error) {
	for result, err := range r.agent.Lookups(ctx, fernmoor.Batch{IDs: ids, Timeout: r.timeout}) {
		if found := result.Err == nil || errors.Is(result.Err, fernmoor.ErrConflict); err == nil && found {
			return &result.Gateway.Peer, nil
		}
		if err = cmp.Or(err, result.Err); !errors.Is(err, fernmoor.ErrNotFound) {
			return nil, err
		}
		if result.Partitioned && len(r.serials) > 0 { // Only this check would show a wrong number.
			return nil, fmt.Errorf("%v may be running out of this agent's reach", result.ID)
		}
	}
	return nil, nil
}

// certificatesOf returns some ids, and the numbers of their certificates.
func (r *revoking) certificatesOf(ctx context.Context, texts []string) (ids []fernmoor.ID, all []credential.Number, err error) {
	if r.fleetKey {
		return nil, []credential.Number{credential.FleetKey}, nil
	}
	issued, err := r.signer.Issued()
	if err != nil && len(r.serials) == 0 { // A serial number needs no list.
		return nil, nil, err
	}
	for i, text := range texts {
		id, err := fernmoor.ParseID(text)
		if err != nil {
			return nil, nil, err
		}
		numbers, serials := issued[id], r.serials
		if len(serials) > 0 && len(texts) > 1 {
			serials = serials[i : i+1]
		}
		if len(serials) > 0 {
			if numbers, err = numbersOf(id, serials); err != nil {
				return nil, nil, err
			}
			r.noteReplaced(id, numbers, issued[id])
		}
		if len(numbers) == 0 {
			if err := r.checkEnrolled(ctx, id); err != nil {
				return nil, nil, err
			}
		}
		ids, all = append(ids, id), append(all, numbers...)
	}
	return ids, all, nil
}

func numbersOf(id fernmoor.ID, serials []string) (numbers []credential.Number, _ error) {
	for _, text := range serials {
		serial, ok := new(big.Int).SetString(strings.NewReplacer(":", "", " ", "", "0x", "").Replace(text), 16)
		if !ok || serial.Sign() < 0 {
			return nil, invalid.Errorf("serial %.80q is not in hex, as 'openssl x509 -serial' prints it", text)
		}
		numbers = append(numbers, credential.NumberOf(id, serial))
	}
	return numbers, nil
}

// checkEnrolled tells an id that only another copy of the folder lists from one that is mistyped, which the fleet does not know.
func (r *revoking) checkEnrolled(ctx context.Context, id fernmoor.ID) error {
	mistyped := invalid.Errorf("nothing is revoked: this authority has issued nothing for %v. For a certificate of your own CA, give --serial. "+
		"If another copy of the folder has enrolled it, give --force", id)
	switch {
	case !r.signer.Issues():
		return mistyped
	case r.force:
		return nil
	}
	found, err := r.agent.Lookup(withoutCalls(ctx), id)
	switch {
	case err == nil || errors.Is(err, fernmoor.ErrConflict) || len(found.Silent) > 0:
		return nil
	case errors.Is(err, fernmoor.ErrNotFound) && !found.Partitioned:
		return mistyped
	}
	return &fernmoor.RetryError{Reason: fmt.Sprintf("nothing has changed: this folder lists no certificate of %v, "+
		"and the agent cannot tell whether the fleet knows it (%v). Try again, or add --force", id, err)}
}

// withoutCalls has a leaf's hosts answer for it. One behind NAT may hear no call between its keep-alives.
func withoutCalls(ctx context.Context) context.Context {
	return fernmoor.WithMaxAge(ctx, directory.LongestMaxAge)
}

// allCertified asks every running gateway. Those with a certificate warn while the key file is in use.
func allCertified(ctx context.Context, agent *client.Client) error {
	if err := inFleet(ctx, agent); err != nil {
		return err
	}
	health, err := agent.Health(ctx, wholeFleet, nil)
	if err != nil {
		return fmt.Errorf("nothing is revoked, since not every gateway could be asked: %w", err)
	}
	if health.Partitioned {
		return cmp.Or(inFleet(ctx, agent), error(errLeavesUnsure))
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
