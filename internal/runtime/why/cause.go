package why

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A cause is named only if nothing that is known to have come later could be another. All else is a guess.
// A later run that nobody hears leaves no sign, so all causes but one speak only of the last known run.

const (
	// skew is how far the dates of two witnesses may be out.
	skew = safety.LongestRoundTrip
	// lateWord is how much older than its death a gateway's last word at a far neighbor may be.
	lateWord = 3 * time.Minute
	// A gateway that nobody answers says so about every 8 s. It still runs if it did within lately.
	lately = 30 * time.Second
	// A fade can make a gateway say that it hears nobody, and so can the last seconds of a storm that then takes it too.
	deafFor = 5 * time.Second
	// One gateway that falls silent among many is likely to have failed alone. So many point to a cut.
	cutOffTogether = 2
)

var refusalWarnings = []base.WarningCode{base.WarnUntrusted, base.WarnRevoked, base.WarnWrongKey}

// trial weighs the facts.
type trial struct {
	*Facts
	all signs
	// lastRun has the signs of the last run that was heard at all, and lastMember those of the last that was a neighbor or had a lease.
	lastRun, lastMember signs
	// claim is the last refusal, and greeting the last that was answered, if they came after all its words as a neighbor.
	claim, greeting *sign
	// since has all signs that came after those words.
	since signs
	// loss is nil if nothing is known of any other on its feeder.
	loss *directory.FeederLoss
	// mayHaveOutlived counts the others there that have fallen silent, and perhaps only after it.
	mayHaveOutlived int
}

func newTrial(f *Facts) *trial {
	t := &trial{Facts: f, all: f.signs()}
	t.loss, t.mayHaveOutlived = f.feederLoss()
	word := t.all.newest(isWord)
	t.lastRun, t.lastMember = t.all.ofRun(t.all.newest(isProved)), t.all.ofRun(word)
	t.since = t.all.those(func(s *sign) bool { return word == nil || s.at.After(word.at) })
	t.claim, t.greeting = t.since.newest(isRefusal), t.since.newest(isGreeting)
	return t
}

const noLaterRun = " No later run is known, but one that nobody hears would not show."

// cause returns the one that is shown, and in what words.
func (t *trial) cause() (directory.Cause, string) {
	denied := t.Undecided == "" && (!t.Partitioned || t.HostsHeard)
	switch farewell := t.farewell(); {
	case denied && t.revoked() && !t.mayBeBeyondACut():
		return directory.CauseRevoked, "The certificate of its last known run is revoked, so that run is shut out." + noLaterRun
	case denied && t.retired():
		return directory.CauseRetired, "After its last known run, an operator has retired it." + noLaterRun
	case t.unreachable():
		return directory.CauseUnreachable, "It runs and its calls arrive, but it says that no gateway answers it."
	case !denied || t.claim != nil || t.greeting != nil || t.mayBeBeyondACut():
	case farewell == directory.CausePowerCut:
		return farewell, "Its last known run ended when its power failed: it sent a last gasp." + noLaterRun
	case farewell == directory.CauseStopped:
		return farewell, "Its last known run was stopped: it said goodbye." + noLaterRun
	}
	return directory.CauseUnknown, ""
}

// mayBeBeyondACut reports whether its feeder shows signs of a cut that has come since its last known run, and could hide another.
func (t *trial) mayBeBeyondACut() bool {
	if t.Feeder.Partitioned && !t.HostsHeard {
		return true
	}
	return t.mayHaveOutlived > 0 && t.mayHaveOutlived >= min(cutOffTogether, t.loss.Running)
}

// listShowsRunAfter reports whether the outage list has seen the gateway run well after a time. A death is noticed up to some time late.
func (f *Facts) listShowsRunAfter(at time.Time, noticed time.Duration) bool {
	if f.Outage == nil {
		return false
	}
	if f.Outage.Witnessed {
		return f.Outage.Time.After(at.Add(noticed))
	}
	return f.Outage.After.After(at.Add(noticed))
}

func (t *trial) revoked() bool {
	words := t.lastMember.those(isWord)
	ended := words.those(func(s *sign) bool { return s.from.Revoked })
	// A leaf keeps its run when it takes a new certificate, so a host that has not heard it since knows only the old one.
	if ended.newest(func(s *sign) bool { return s.from.Near }) == nil || words[0].at.Sub(ended[0].at) > skew {
		return false
	}
	return !t.listShowsRunAfter(t.lastMember[0].at, lateWord) && !t.spareHasCalled()
}

// spareHasCalled reports whether a caller with other credentials has used its id since the revoked one was last heard.
func (t *trial) spareHasCalled() bool {
	own := t.all.newest(func(s *sign) bool { return isWord(s) || s.Kind == wire.SignRevoked })
	other := t.all.newest(func(s *sign) bool {
		// A revoked leaf's last datagrams are under a key that its hosts have dropped. It then falls silent.
		return isGreeting(s) || s.Kind == wire.SignUntrusted || s.Kind == wire.SignWrongKey && millis(s.ForMs) > skew
	})
	// A witness that knows of the revocation has ordered its own two signs, so needs no margin. A host notes a badge only once.
	prompt := t.all.newest(func(s *sign) bool { return isGreeting(s) && s.from.Revoked && s.at.After(own.at) })
	return prompt != nil || other != nil && other.at.Sub(own.at) > skew
}

// retired is false for one that has tried to return since.
func (t *trial) retired() bool {
	call := t.all.newest(func(s *sign) bool { return !isWord(s) })
	return t.Retired && (call == nil || call.at.Sub(t.Outage.RetiredAt) <= skew)
}

// farewell returns the cause that its last word gave. It returns none if another run may have followed.
func (t *trial) farewell() directory.Cause {
	said := t.lastRun.newest(func(s *sign) bool { return isFarewell(s) && s.from.Near })
	if said == nil {
		return t.listedFarewell()
	}
	if t.listShowsRunAfter(said.at, directory.NoticeWithin) {
		return ""
	}
	if said.Kind == wire.SignLastGasp {
		return directory.CausePowerCut
	}
	return directory.CauseStopped
}

// listedFarewell is for a gateway whose neighbors have gone with it, or have forgotten it.
func (t *trial) listedFarewell() directory.Cause {
	if t.Outage == nil || !t.Watched || len(t.lastRun) > 0 && t.lastRun[0].at.After(t.Outage.Time.Add(-skew)) {
		return ""
	}
	switch t.Outage.Reason {
	case watch.ReasonPower:
		return directory.CausePowerCut
	case watch.ReasonLeft:
		return directory.CauseStopped
	}
	return ""
}

func (t *trial) isRecent(s *sign) bool { return s != nil && t.Now.Sub(s.at) <= lately }

func (t *trial) unreachable() bool {
	told := t.lastRun.newest(func(s *sign) bool { return s.Kind == wire.SignTroubles })
	if t.claim != nil || told != nil && slices.ContainsFunc(refusalWarnings, told.warns) {
		return false // It is not answered since it is refused.
	}
	deaf := t.lastRun.those(func(s *sign) bool { return !isWord(s) && s.warns(base.WarnIsolated) })
	if len(deaf) == 0 || !t.isRecent(deaf[0]) || t.lastRun.newest(isFarewell) != nil {
		return false
	}
	// Any time as a neighbor begins the count anew.
	word := t.lastRun.newest(isWord)
	if word != nil && deaf[0].at.Sub(word.at) < deafFor {
		return false
	}
	return deaf.newest(func(s *sign) bool { return deaf[0].at.Sub(s.since()) >= deafFor }) != nil
}
