package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// ownLinkWorked reports whether anybody has echoed a challenge that began after this suspect's.
func (d *Detector) ownLinkWorked(n *overlay.Neighbor) bool {
	return d.LinkWorkedSince(n.Challenge.FirstAt)
}

// silenceExcused reports whether a full link, at either end, may be why a suspect does not answer.
func (d *Detector) silenceExcused(n *overlay.Neighbor) bool {
	// A link can be full and drop nothing, as the others' echoes then show. A hub says that it is full only to those that it holds.
	dropping := d.pacer.Flooded() && (d.pacer.Overflowing() || d.self.Now-d.echoAt > base.MinSilence/2)
	return dropping || d.self.Now-n.FloodedAt < 2*base.MinSilence || !n.Mutual() && n.FloodedAt == n.HeardAt
}

// likelyBusy reports whether a suspect was last seen in the thick of a repair: the edge was new, or it was joining on a slow link.
func likelyBusy(n *overlay.Neighbor) bool {
	began := n.Challenge.FirstAt
	return (began-n.AddedAt).Abs() < base.MinSilence || n.Joining && n.RoundTrip > pacer.FullQueue && began-n.HeardAt < base.MinSilence
}

// isDead counts only the silence that this gateway was awake to hear.
func (d *Detector) isDead(n *overlay.Neighbor) bool {
	silence := d.self.Now - n.Challenge.FirstAt
	if n.FloodedAt == n.HeardAt {
		// One whose link drops nine probes in ten can miss them all, and still say why.
		silence = max(min(silence, d.self.Now-n.HeardAt), silence/floodedPatience)
	}
	needed := max(base.MinSilence, 6*d.pacer.RoundTrip()+2*d.pacer.Timeout(0), base.MinSilence/2+2*n.RoundTrip)
	if !d.ownLinkWorked(n) || likelyBusy(n) {
		needed *= 2
	}
	if n.RoundTrip == 0 {
		needed = max(needed, base.MinSilence/2+promisedRoundTrip)
	}
	if d.silenceExcused(n) || d.self.Now < d.catchUpUntil {
		needed = base.MaxPatience
	}
	return silence >= min(needed+n.Challenge.Deaf, base.MaxPatience)+n.Slack && n.Challenge.Tries >= d.VerdictTries()
}

// seemsDead asks more of a lone suspect than of one in a storm, so that loss never disturbs a calm fleet.
func (d *Detector) seemsDead(n *overlay.Neighbor) bool {
	if !n.Doubted || n.PresumedDead || !n.Challenge.Open() || !d.ownLinkWorked(n) || d.silenceExcused(n) {
		return false
	}
	if d.pacer.Lossy() || d.self.Now-n.Challenge.FirstAt < 2*d.pacer.Timeout(n.EchoTakes()) {
		return false
	}
	return d.self.Now < d.alarmingUntil && d.reach > 0 || n.Challenge.Tries > 2*d.doubtTries()
}

// AllowForDeafness keeps a late wake-up from counting as the neighbors' silence.
func (d *Detector) AllowForDeafness(late base.Time) {
	d.catchUpUntil = d.self.Now + d.self.Round/2
	for _, n := range d.table.Neighbors {
		if n.Challenge.Open() {
			n.Challenge.Deaf += late
		}
	}
}

// UnconfirmAll has every neighbor prove itself again, after a stall.
func (d *Detector) UnconfirmAll() {
	for _, n := range d.table.Neighbors {
		n.Challenge, n.Confirmed, n.Doubted, n.ProbeAt = base.Challenge{}, false, false, d.self.Now
	}
}

// LinkWorkedSince reports whether anybody has echoed a challenge that began after this time.
func (d *Detector) LinkWorkedSince(at base.Time) bool { return d.echoAt > at }
