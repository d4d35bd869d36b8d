package why

import (
	"fmt"
	"slices"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// notableLoss is a percentage of tries that storms and full queues seldom explain.
const notableLoss = 20

type guesses []directory.Guess

// add keeps only the first reason for a cause.
func (g *guesses) add(cause directory.Cause, format string, args ...any) {
	if !slices.ContainsFunc(*g, func(earlier directory.Guess) bool { return earlier.Cause == cause }) {
		*g = append(*g, directory.Guess{Cause: cause, Reason: fmt.Sprintf(format, args...)})
	}
}

// guesses returns what the evidence points to beyond the cause that it shows.
func (t *trial) guesses(cause directory.Cause) guesses {
	g := guesses{}
	switch cause {
	case directory.CauseUnreachable:
		t.guessAtSignal(&g)
		g.add(directory.CauseFirewall, "A firewall or NAT that lets datagrams out and none in is the usual cause. So is a radio that only sends.")
	case directory.CauseUnknown:
		t.guessAtRefusal(&g)
		t.guessAtLastWord(&g)
		t.guessAtSignal(&g)
		t.guessAtCalls(&g)
		t.guessAtFeeder(&g)
		t.guessAtMachine(&g)
	default:
	}
	return g
}

// claimedCause is the cause if the claim is true. A leaf's greeting under another authority cannot even be opened.
func (t *trial) claimedCause() directory.Cause {
	switch {
	case t.claim.Kind == wire.SignRevoked:
		return directory.CauseRevoked
	case t.claim.Kind == wire.SignUntrusted || t.Certificates:
		return directory.CauseWrongAuthority
	}
	return directory.CauseWrongKey
}

func (t *trial) guessAtRefusal(g *guesses) {
	switch {
	case t.claim == nil:
	case t.claim.Address.Addr() == t.LastAddress().Addr():
		g.add(t.claimedCause(), "The refused caller is at its last address, so is likely to be this gateway.")
	default:
		g.add(t.claimedCause(), "The refused caller may be this gateway. It may also be any other machine.")
	}
	// A greeting that was answered is a spare's. So is a word whose witness has not called its certificate revoked.
	word := t.lastMember.newest(isWord)
	noSpare := t.greeting == nil && (word == nil || word.from.Revoked || word.at.Before(t.RevokedBefore))
	if t.revoked() || !t.RevokedBefore.IsZero() && noSpare {
		g.add(directory.CauseRevoked, "Certificates for its id are revoked. It may have been enrolled again since.")
	}
}

func (t *trial) guessAtLastWord(g *guesses) {
	if t.Partitioned && !t.HostsHeard {
		g.add(directory.CauseCutOff, "The gateway that was asked is cut off from most of the fleet, or from some of the hosts. So it may be running.")
	}
	switch farewell := t.farewell(); farewell {
	case directory.CausePowerCut:
		g.add(farewell, "Its last proved word was a last gasp, but it may have started again.")
	case directory.CauseStopped:
		g.add(farewell, "Its last proved word was a goodbye, but it may have started again.")
	default:
	}
	if t.endMayBeOutdated() {
		g.add(directory.CauseCutOff, "Others on its feeder are silent, and may have been cut off since. A later run would be as silent as they are.")
	}
}

// endMayBeOutdated reports whether the end of its last known run is shown, and a cut could hide a later one.
func (t *trial) endMayBeOutdated() bool {
	return (t.farewell() != "" || t.revoked()) && t.mayBeBeyondACut()
}

func (t *trial) guessAtCalls(g *guesses) {
	if t.claim != nil {
		return
	}
	// Any witness of its greetings will do, since the newest may only just have begun to hear them.
	for _, call := range append(t.since.those(isGreeting), t.lastRun.newest(isCall)) {
		if call != nil && millis(call.ForMs) >= lately {
			g.add(directory.CauseFirewall, "It went on calling and did not get in, as behind a firewall or NAT.")
		}
	}
}

// worstLoss returns the sign in which the last run stated most loss near its end, if that is notable.
func (t *trial) worstLoss() (worst *sign) {
	for _, s := range t.lastRun {
		nearEnd := t.lastRun[0].at.Sub(s.at) <= lateWord
		if nearEnd && s.Loss >= notableLoss && (worst == nil || s.Loss > worst.Loss) {
			worst = s
		}
	}
	return worst
}

func (t *trial) warned(code base.WarningCode) bool {
	warnings := t.lastWarnings()
	return warnings != nil && warnings.warns(code)
}

func (t *trial) guessAtSignal(g *guesses) {
	if lossy := t.worstLoss(); lossy != nil {
		g.add(directory.CauseWeakSignal, "Its link was losing %d%% of its probes shortly before.", lossy.Loss)
	}
	if t.warned(base.WarnLossyLink) || t.warned(base.WarnLinkOutage) {
		g.add(directory.CauseWeakSignal, "It had warned of its link.")
	}
}

func (t *trial) guessAtFeeder(g *guesses) {
	if t.loss != nil && t.loss.WithIt > 0 && !t.PortClosed {
		g.add(directory.CausePowerCut, "Others on its feeder fell silent with it, as when their supply fails.")
		g.add(directory.CauseCutOff, "They may also share a link that has failed.")
	}
}

func (t *trial) guessAtMachine(g *guesses) {
	const crashLoop base.WarningCode = "crash_loop"
	if t.warned(crashLoop) {
		g.add(directory.CauseCrash, "It had warned that it keeps dying, which a loose supply causes too.")
	}
	if t.PortClosed {
		g.add(directory.CauseCrash, "A machine at its last address seems to be up, with no agent on that port.")
		g.add(directory.CauseFirewall, "A firewall that rejects datagrams looks the same.")
	}
}
