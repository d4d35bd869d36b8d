package keeper

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/health"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// A roll call comes before a signer's first revocations, and its handover. It asks each gateway whether it trusts that signer.

const (
	// rollCallTakes, and rollCallTakesEach for each gateway, bound how long silence can put a revocation off.
	rollCallTakes, rollCallTakesEach, rollCallTakesAtMost = 50 * time.Second, time.Millisecond, 80 * time.Second
	// objectorsTake bounds the check of whether those who object are being revoked.
	objectorsTake = 10 * time.Second
)

func needsRollCall(own *credential.Credentials, signer credential.Signer, entries []register.Entry, before, after register.Table) bool {
	if !own.Trust.Changing() {
		// With the key file, even a gateway of another authority is in.
		unforced := after.Get(skipplus.ID(credential.FleetKey)).Version == credential.ForcedFleetKeyVersion-1
		return unforced && before.Summary().Len == 0
	}
	if after.Get(skipplus.ID(signer.Handover())).Version == credential.ForcedHandoverVersion {
		return false
	}
	return !signerInUse(own, signer, before) || slices.ContainsFunc(entries, revokes(signer.Handover()))
}

// signerInUse reports whether a gateway that does not trust a signer is shut out already.
func signerInUse(own *credential.Credentials, signer credential.Signer, held register.Table) bool {
	for e := range held.All() {
		if own.Trust.SignerOf(e) == signer {
			return true
		}
	}
	return own.Issuer == signer
}

// checkSigners deals with those that are left, and then takes the revocations.
func (r *revocation) checkSigners() {
	if len(r.signers) == 0 {
		r.take()
		return
	}
	signer, status := r.signers[0], r.k.status()
	r.signers = r.signers[1:]
	nobodyToAsk := len(status.Neighbors) == 0 && !r.k.config.Credentials.Trust.Changing()
	switch {
	case signer.replaced:
		r.finish(invalid.Errorf("nothing is revoked: this authority has been replaced, so use the new one"))
	case !signer.needsRollCall || nobodyToAsk:
		r.checkSigners()
	case recorder.CutOff(status):
		r.finish(errOutsideFleet)
	default:
		r.callRoll(status, func(roll health.Tally) {
			r.hearObjectors(roll.Distrusting(signer.Tag()), r.k.driver.Clock()+objectorsTake, func() {
				if err := judgeRoll(roll, status.RosterIDs, r.adds); err != nil {
					r.finish(err)
				} else {
					r.checkSigners()
				}
			})
		})
	}
}

// callRoll surveys the fleet. Only a renewal, which shuts nobody out, insists on each gateway's answer.
func (r *revocation) callRoll(status gateway.Status, then func(health.Tally)) {
	k := r.k
	until := k.driver.Clock() + min(rollCallTakes+time.Duration(status.RosterIDs)*rollCallTakesEach, rollCallTakesAtMost)
	survey := health.NewSurvey(&r.asker, skipplus.WholeLine)
	survey.Insists = !r.adds
	var round func()
	round = func() {
		now := k.driver.Clock()
		if !survey.Done() && now < until {
			survey.Round()
			r.wait(min(now+status.Round, until), round)
			return
		}
		r.cancel()
		survey.End()
		then(survey.Tally)
	}
	round()
}

// hearObjectors goes on only if each of some gateways is dark, or among the revoked.
func (r *revocation) hearObjectors(ids []skipplus.ID, until base.Time, then func()) {
	if len(ids) == 0 {
		then()
		return
	}
	refusal := invalid.Errorf("nothing is revoked: %v does not trust this authority, and would be shut out with any others like it. "+
		"Give every gateway its ca.crt first, or add --force", ids[0])
	if r.k.driver.Clock() > until {
		r.finish(refusal)
		return
	}
	r.Lookup(search.LookupRequest{ID: ids[0], Timeout: gateway.DefaultTimeout}, func(a search.Answer) {
		number := r.k.driver.Core().CertificateAt(a.Gateway)
		revoked := number != credential.FleetKey && slices.ContainsFunc(r.entries, revokes(number))
		dark := a.Outcome == search.NotFound && !a.Partitioned
		if dark || revoked {
			r.hearObjectors(ids[1:], until, then)
		} else {
			r.finish(refusal)
		}
	})
}

// judgeRoll lets urgent revocations go ahead, however few of the known gateways have answered.
func judgeRoll(roll health.Tally, known int, urgent bool) error {
	switch {
	case urgent:
	case len(roll.Unlisted)+len(roll.Unanswered) > 0:
		return retry("nothing has changed: not every gateway could be asked whether it trusts this authority. Try again, or add --force")
	case roll.Answered < quorumOf(known):
		return retry("nothing has changed: this agent reaches only %d of %d gateways, and the others may hold further revocations. "+
			"Try again once they are back, or add --force", roll.Answered, known)
	}
	return nil
}

// quorumOf leaves so few that they know themselves cut off. Any more could have confirmed a revocation that would never be renewed.
func quorumOf(fleet int) int {
	const countedWell = 64
	if fleet <= countedWell {
		return fleet - fleet*2/5
	}
	return fleet - fleet/3
}
