package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/authority"
)

var (
	errReplaced     = invalid.Errorf("nothing is revoked: this authority has been replaced, so use the new one")
	errAgentCutOff  = &fernmoor.RetryError{Reason: "nothing has changed: this agent is cut off from the fleet, so ask another"}
	errLeavesUnsure = &fernmoor.RetryError{Reason: "nothing has changed: the hosts cannot yet tell whether some leaves run. " +
		"After their start that takes a leaf's keep-alive and four minutes. Try again then, or add --force"}
)

// inFleet comes before whatever takes an agent's word for the fleet's.
func inFleet(ctx context.Context, agent *client.Client) error {
	status, err := agent.Status(ctx)
	if err == nil && (!status.Joined || slices.ContainsFunc(status.Warnings, func(w fernmoor.Warning) bool { return base.WarningCode(w.Code).CutsOff() })) {
		return errAgentCutOff
	}
	return err
}

// takeOver signs the listed revocations anew, and puts this authority in charge.
// Only a confirmed write shows that the agent holds what its fleet does, so it reads them again after each.
func (r *revoking) takeOver(ctx context.Context) (signed []wire.Entry, err error) {
	// The old folder may be put away after this, and reading the list takes over its last spares.
	if _, err := r.signer.Issued(); err != nil {
		return nil, err
	}
	if err := inFleet(ctx, r.agent); err != nil {
		return nil, err
	}
	const maxPasses = 4
	for pass := range maxPasses {
		next, err := r.renewal(ctx)
		if pass > 0 { // New revocations are urgent, so an agent would not wait for the handover's roll call.
			next.signed = append(next.signed, r.signer.Missing(next.held, r.list)...)
		}
		if err == nil && pass > 0 && len(next.signed) == 0 {
			return signed, r.conclude(ctx, next)
		}
		if err == nil {
			err = r.agent.Revoke(ctx, revocationsOf(r.toSend(next))...)
		}
		switch {
		case err != nil && pass > 0:
			return nil, leftToSign(err)
		case err != nil:
			return nil, err
		}
		signed = append(signed, next.signed...)
	}
	return nil, unsureError{errors.New("this authority has taken over, but the old one goes on signing revocations")}
}

func leftToSign(cause error) error {
	return unsureError{errors.New("this authority has taken over, but some revocations may be left to sign: " + cause.Error())}
}

// renewal is one reading of what an agent holds, with what is signed anew for it, and what is not.
type renewal struct{ held, signed, unlisted []wire.Entry }

// renewal adopts only what an authority has signed before, whatever the agent says, unless it is forced.
func (r *revoking) renewal(ctx context.Context) (renewal, error) {
	held, err := heldBy(ctx, r.agent)
	if err != nil {
		return renewal{}, err
	}
	traced := func(e wire.Entry) bool { return r.force || r.signer.Trust.Admits(e) }
	_, unlisted := r.signer.Sort(held, r.list)
	untraced := slices.IndexFunc(unlisted, func(e wire.Entry) bool { return !traced(e) })
	if untraced >= 0 && !r.drop {
		return renewal{}, invalid.Errorf("the signer of revocation %v is not in this authority's %s, so it is not signed. "+
			"Use the newest authority, or list the old one after it there, or take the agent's word with --force",
			unlisted[untraced].Key, authority.TrustFile)
	}
	r.list.Begin(held, traced)
	if r.adopt {
		r.list.Adopt(unlisted)
		r.list.Adopt(r.signer.Own(held))
	}
	listed, unlisted := r.signer.Sort(held, r.list)
	r.list.Adopt(listed) // The next authority will not know the handovers of those before.
	return renewal{held, r.signer.Renew(listed, held), unlisted}, nil
}

func (r *revoking) toSend(next renewal) []wire.Entry {
	sent := slices.Concat(next.signed, r.signer.Handover(false))
	if r.force {
		sent = slices.Concat(r.forcing(next.held), next.signed)
	}
	if len(sent) == 0 {
		return next.held[:min(len(next.held), 1)] // Even so the agent must reach its fleet.
	}
	return sent
}

// conclude lets the rest lapse, if there are none or the operator has said so.
// Only the operator can tell a thief's revocations from those that another copy of the folder has made.
func (r *revoking) conclude(ctx context.Context, last renewal) error {
	if len(last.unlisted) > 0 && !r.drop {
		return fmt.Errorf("this authority has taken over, but the fleet holds revocations that its folder does not list: %s. "+
			"Repeat this with --adopt if you made them through another copy, or with --drop if a thief did", r.describe(last.unlisted))
	}
	if lapse := r.signer.LetLapse(last.held); len(lapse) > 0 {
		if err := r.agent.Revoke(ctx, revocationsOf(lapse)...); err != nil {
			return leftToSign(err)
		}
	}
	if r.drop {
		r.list.NoteDropping()
	}
	return nil
}

// describe names the first few of some revocations, by their gateways where those are known.
func (r *revoking) describe(entries []wire.Entry) string {
	const mostNamed = 20
	issued, _ := r.signer.Issued() // It has been read before.
	holders := map[credential.Number]fernmoor.ID{}
	for id, numbers := range issued {
		for _, number := range numbers {
			holders[number] = id
		}
	}
	var names []string
	for _, e := range entries[:min(len(entries), mostNamed)] {
		if id, known := holders[credential.Number(e.Key)]; known {
			names = append(names, "a certificate of "+id.String())
		} else {
			names = append(names, "number "+e.Key.String())
		}
	}
	if len(entries) > mostNamed {
		names = append(names, fmt.Sprint(len(entries)-mostNamed, " more"))
	}
	return strings.Join(names, ", ")
}

// forcing returns what leaves an agent no gateway's word to refuse on: this authority's handover, and the end of any key file.
func (r *revoking) forcing(held []wire.Entry) []wire.Entry {
	entries := r.signer.Handover(true)
	if len(held) == 0 {
		entries = append(entries, r.signer.Revocation(credential.FleetKey, credential.ForcedFleetKeyVersion))
	}
	return entries
}
