package cli

import (
	"context"
	"errors"
	"slices"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/authority"
)

var (
	errReplaced    = invalid.Errorf("nothing is revoked: this authority has been replaced, so use the new one")
	errAgentCutOff = &fernmoor.RetryError{Reason: "nothing has changed: this agent is cut off from the fleet, so ask another"}
)

// inFleet comes before whatever takes an agent's word for the fleet's.
func inFleet(ctx context.Context, agent *client.Client) error {
	status, err := agent.Status(ctx)
	if err == nil && (!status.Joined || slices.ContainsFunc(status.Warnings, func(w fernmoor.Warning) bool { return base.WarningCode(w.Code).CutsOff() })) {
		return errAgentCutOff
	}
	return err
}

// takeOver signs the fleet's revocations anew, and puts this authority in charge.
// Only a confirmed write shows that the agent holds what its fleet does, so it reads them again after each.
func (f *revokeFlags) takeOver(ctx context.Context, signer *authority.Authority, agent *client.Client) (signed []wire.Entry, err error) {
	// The old folder may be put away after this, and reading the list takes over its last spares.
	if _, err := signer.Issued(); err != nil {
		return nil, err
	}
	if err := inFleet(ctx, agent); err != nil {
		return nil, err
	}
	const maxPasses = 4
	for pass := range maxPasses {
		renewed, sent, err := f.renewal(ctx, signer, agent)
		if err == nil && pass > 0 && len(renewed) == 0 {
			return signed, nil
		}
		if err == nil {
			err = agent.Revoke(ctx, revocationsOf(sent)...)
		}
		switch {
		case err != nil && pass > 0:
			return nil, unsureError{errors.New("this authority has taken over, but some revocations may be left to sign: " + err.Error())}
		case err != nil:
			return nil, err
		}
		signed = append(signed, renewed...)
	}
	return nil, unsureError{errors.New("this authority has taken over, but the old one goes on signing revocations")}
}

// renewal returns the revocations that are signed anew, and all that is to be sent with them.
// Unless forced it signs only what an authority has signed before, whatever the agent says.
func (f *revokeFlags) renewal(ctx context.Context, signer *authority.Authority, agent *client.Client) (renewed, sent []wire.Entry, err error) {
	held, err := heldBy(ctx, agent)
	if err != nil {
		return nil, nil, err
	}
	renewed, untraced := signer.Renew(held)
	switch {
	case f.force:
		sent = forcing(signer, held)
	case len(untraced) > 0:
		return nil, nil, invalid.Errorf("the signer of revocation %v is not in this authority's %s, so it is not signed. "+
			"Use the newest authority, or list the old one after it there, or take the agent's word with --force", untraced[0], authority.TrustFile)
	default:
		sent = slices.Concat(renewed, signer.Handover(false))
	}
	if len(sent) == 0 {
		sent = held[:min(len(held), 1)] // Even so the agent must reach its fleet.
	}
	return renewed, sent, nil
}

// forcing returns what leaves an agent no gateway's word to refuse on: the end of any key file, and this authority's handover with all that it takes over.
func forcing(signer *authority.Authority, held []wire.Entry) []wire.Entry {
	entries := signer.Handover(true)
	if len(held) == 0 {
		return append(entries, signer.Revocation(credential.FleetKey, credential.ForcedFleetKeyVersion))
	}
	renewed, _ := signer.Renew(held)
	return append(entries, renewed...)
}
