package why

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Explain weighs the facts. Its warnings have only their codes, and it leaves the counts of witnesses to the caller.
func Explain(f *Facts) directory.Why {
	t := newTrial(f)
	why := directory.Why{State: t.presence(), Feeder: t.loss, Partitioned: f.Partitioned, Warnings: []directory.Warning{}}
	if f.Outage != nil {
		why.Gateway = f.Outage.Gateway.Record
	}
	why.Gateway.ID, why.Gateway.Address = f.ID, f.LastAddress()
	switch why.Cause, why.Summary = t.cause(); why.Cause {
	case directory.CauseUnknown:
		why.Summary = t.cannotTell(why.State)
	case directory.CauseUnreachable:
		why.CauseOf = directory.OfAbsence
	default:
		why.CauseOf = directory.OfLastKnownRun
	}
	why.Evidence, why.Guesses = t.evidence(), t.guesses(why.Cause)
	if last := t.lastWarnings(); last != nil {
		for _, code := range last.Warnings {
			why.Warnings = append(why.Warnings, directory.Warning{Code: code})
		}
	}
	return why
}

func (t *trial) presence() directory.Presence {
	listed := t.Outage != nil && !t.Outage.Gateway.NeverSeen
	switch {
	case t.Undecided != "":
		return directory.PresenceUndecided
	case t.Unheard && !t.Partitioned && !listed && !t.Retired && len(t.lastRun) == 0:
		return directory.PresenceNeverSeen
	}
	return directory.PresenceDark
}

func (t *trial) cannotTell(presence directory.Presence) string {
	switch {
	case presence == directory.PresenceUndecided:
		return "Cannot tell yet whether it runs: " + t.Undecided + "."
	case t.claim != nil:
		return "Cannot tell for sure. It is not found, and a caller that claims its id has been refused, since it has " + t.refusedFor() + "."
	case t.Partitioned && t.HostsHeard:
		return "Cannot tell why. Its hosts do not hear it, but are not sure that they hear all leaves, so it may be running."
	case t.Partitioned:
		return "Cannot tell why. It is not found in this part of the network, and may run in another."
	case t.greeting != nil, t.calledSince() != nil:
		return "Cannot tell why. Calls in its name have come, and it is not in the fleet."
	case presence == directory.PresenceNeverSeen:
		return "The fleet has no record that a gateway with this id has run. It may be mistyped, never have joined, or be gone for weeks."
	case t.endMayBeOutdated():
		return "Cannot tell why it is absent now. The evidence shows how its last known run ended, but it may have started again beyond a cut."
	case len(t.lastRun) == 0:
		return "Cannot tell why. It is not found, and no gateway that was asked remembers its last word."
	}
	return "Cannot tell why. It fell silent, and no gateway that was asked heard a reason."
}

// lastWarnings returns the sign that has them, or nil. A neighbor's word has only a few kinds, so any list that the gateway sent comes first.
func (t *trial) lastWarnings() *sign {
	last := t.lastRun.newest(func(s *sign) bool { return s.Kind == wire.SignTroubles })
	if last == nil || len(last.Warnings) == 0 {
		last = t.lastRun.newest(func(s *sign) bool { return s.Kind != wire.SignTroubles })
	}
	if last == nil || len(last.Warnings) == 0 {
		return nil
	}
	return last
}

type evidence []directory.Evidence

// seen takes nil for no sign.
func (e *evidence) seen(kind directory.EvidenceKind, s *sign, text string) {
	if s != nil {
		*e = append(*e, directory.Evidence{Kind: kind, Time: s.at, By: &s.from.By, Address: s.Address, Claim: s.Kind.Claim(), Text: text})
	}
}

func (e *evidence) known(kind directory.EvidenceKind, at time.Time, text string) {
	*e = append(*e, directory.Evidence{Kind: kind, Time: at, Text: text})
}

func (t *trial) refusedFor() string {
	switch t.claimedCause() {
	case directory.CauseRevoked:
		return "a revoked certificate"
	case directory.CauseWrongAuthority:
		return "no certificate from an authority that the fleet trusts"
	default:
		return "a key that the fleet does not take"
	}
}

func (t *trial) evidence() evidence {
	e := evidence{}
	t.addWords(&e)
	if warnings := t.lastWarnings(); warnings != nil {
		e.seen(directory.EvidenceWarnings, warnings, "It warned: "+strings.Join(warnings.Warnings, ", ")+".")
	}
	if lossy := t.worstLoss(); lossy != nil {
		e.seen(directory.EvidenceLoss, lossy, fmt.Sprintf("It said that %d%% of its probes went unanswered.", lossy.Loss))
	}
	// A revoked leaf's own last datagrams claim nothing new.
	if t.claim != nil && (t.claim.Kind != wire.SignWrongKey || !t.revoked()) {
		e.seen(directory.EvidenceRefused, t.claim, "A caller claimed its id"+repeated(t.claim)+", and has "+t.refusedFor()+".")
	}
	if t.greeting != nil {
		e.seen(directory.EvidenceGreeting, t.greeting, "A greeting with its signature asked for a key"+repeated(t.greeting)+". It could be a recording.")
	}
	t.addRecords(&e)
	if t.PortClosed {
		e.known(directory.EvidencePortClosed, t.Now, "A datagram to "+t.LastAddress().String()+" was turned back: that port is closed.")
	}
	slices.SortStableFunc(e, func(a, b directory.Evidence) int { return a.Time.Compare(b.Time) })
	for i := range e {
		e[i].Time = e[i].Time.UTC().Truncate(time.Millisecond)
	}
	return e
}

func (t *trial) addWords(e *evidence) {
	word := t.lastMember.newest(isFarewell)
	switch {
	case word == nil:
		word = t.lastMember.newest(isWord)
		e.seen(directory.EvidenceHeard, word, "It was last heard by those that were asked. It may have run for longer.")
	case word.Kind == wire.SignLastGasp:
		e.seen(directory.EvidenceLastGasp, word, "It sent a last gasp, since its power was failing.")
	default:
		e.seen(directory.EvidenceGoodbye, word, "It said goodbye, as at a clean stop.")
	}
	call := t.calledSince()
	if call == nil {
		return
	}
	text := "It called from outside the fleet" + repeated(call)
	if call.warns(base.WarnIsolated) {
		text += ", and said that it hears nobody"
	}
	e.seen(directory.EvidenceCall, call, text+".")
}

// calledSince returns its last call as a stranger, unless it was in the fleet then or later.
func (t *trial) calledSince() *sign {
	call, word := t.lastRun.newest(isCall), t.lastRun.newest(isWord)
	if call != nil && word != nil && !call.at.After(word.at.Add(skew)) {
		return nil
	}
	return call
}

func repeated(s *sign) string {
	if lasted := millis(s.ForMs).Round(time.Second); lasted > 0 {
		return fmt.Sprintf(" (again and again for %s)", lasted)
	}
	return ""
}

var outageTexts = map[string]string{
	watch.ReasonSilent: "The outage list has it as fallen silent",
	watch.ReasonLeft:   "The outage list has its goodbye",
	watch.ReasonPower:  "The outage list has its last gasp",
}

func (t *trial) addRecords(e *evidence) {
	switch word := t.lastMember.newest(func(s *sign) bool { return isWord(s) && s.from.Revoked }); {
	case !t.RevokedBefore.IsZero():
		e.known(directory.EvidenceRevocation, t.RevokedBefore, "All certificates that had been issued for its id were revoked.")
	case word != nil:
		e.known(directory.EvidenceRevocation, time.Time{}, "The certificate that it last ran with is revoked.")
	}
	if t.Outage == nil {
		return
	}
	if t.Retired {
		e.known(directory.EvidenceRetirement, t.Outage.RetiredAt, "An operator retired it.")
	}
	switch o := t.Outage; {
	case o.Gateway.NeverSeen && t.Retired:
	case o.Gateway.NeverSeen && len(t.lastRun) > 0:
		e.known(directory.EvidenceOutage, time.Time{}, "The outage list has it as dark, with no date.")
	case o.Gateway.NeverSeen:
		e.known(directory.EvidenceOutage, time.Time{}, "The outage list has it as dark, with no record of a run.")
	case o.First != nil:
		e.known(directory.EvidenceOutage, o.First.Time, outageTexts[o.First.Reason]+", but has had a gap since.")
	case o.Witnessed:
		e.known(directory.EvidenceOutage, o.Time, outageTexts[o.Reason]+".")
	case o.After.IsZero():
		e.known(directory.EvidenceOutage, o.Time, outageTexts[o.Reason]+", by this time.")
	default:
		e.known(directory.EvidenceOutage, o.Time, fmt.Sprintf("%s, up to %s before this time.", outageTexts[o.Reason], o.Time.Sub(o.After).Round(time.Second)))
	}
}
