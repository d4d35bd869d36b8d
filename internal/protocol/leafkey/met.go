package leafkey

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A leaf cannot afford the fleet's revocations, and no host can tell which of them concern another host.
// So a leaf names the certificates that it has met, and any host shows it the revocations of those.

// A reminder is repeated after firstReminderGap, and then at twice the last gap, up to about an hour.
const firstReminderGap, mostDoublings = time.Second, 12

// keyFile stands for that among the certificates. No cutoff ends it.
var keyFile = credential.Holder{Number: credential.FleetKey, Issued: math.MaxUint32}

func acquaintanceOf(h credential.Holder) wire.Acquaintance {
	return wire.Acquaintance{ID: h.ID, Number: uint64(h.Number), Issued: uint32(h.Issued)}
}

func holderOf(a wire.Acquaintance) credential.Holder {
	return credential.Holder{ID: a.ID, Number: credential.Number(a.Number), Issued: credential.Second(a.Issued)}
}

// reminders pace what a host tells a leaf again and again, until that has acted on it.
type reminders struct {
	count  uint8
	lastAt base.Time
}

// due counts one, unless it is too soon.
func (r *reminders) due(now base.Time) bool {
	if r.count > 0 && (now-r.lastAt).Abs() < firstReminderGap<<min(r.count-1, mostDoublings) {
		return false
	}
	r.count, r.lastAt = min(r.count, mostDoublings)+1, now
	return true
}

// NoteMet takes in what a run's Hold says of that.
func (l *Leaves) NoteMet(from *session.Sender, met []wire.Acquaintance) {
	r := l.find(from.ID, from.Boot)
	met = met[:min(len(met), maxMet)]
	if r != nil && len(met) > 0 && from.Counter == r.last.Counter && !slices.Equal(r.met, met) {
		r.met, r.warnings = slices.Clone(met), reminders{}
		l.warn(r)
	}
}

// warn tells a run of the revoked among those that it has met.
func (l *Leaves) warn(r *run) {
	if payloads := l.endingsOf(r.met); len(payloads) > 0 && r.warnings.due(l.Self.Now) {
		l.reply(&l.desk.greetings, r.source, payloads)
	}
}

// endingsOf returns a payload for each certificate that is revoked.
func (l *Leaves) endingsOf(met []wire.Acquaintance) (payloads [][]byte) {
	for _, a := range met[:min(len(met), maxMet)] {
		if ending := l.Revocations().Ending(holderOf(a)); len(ending) > 0 {
			payloads = append(payloads, pack(&wire.Badge{Ending: ending})...)
		}
	}
	return payloads
}

// maxMet has room for all hosts of a leaf, and for a key file.
const maxMet = maxHosts + 1

// acquaintances are the last certificates of hosts that a run has met. One stays when its host shows another, as a thief could.
type acquaintances struct{ accepted, revoked recent }

// recent has the newest last. Zero is none.
type recent [maxHosts]wire.Acquaintance

func (r *recent) has(a wire.Acquaintance) bool { return slices.Contains(r[:], a) }

func (r *recent) add(a wire.Acquaintance) {
	if !r.has(a) {
		copy(r[:], r[1:])
		r[len(r)-1] = a
	}
}

// Met returns the certificates that the leaf is to name to its hosts.
func (h *Hosts) Met(withKeyFile bool) (met []wire.Acquaintance) {
	for _, a := range h.met.accepted {
		if a != (wire.Acquaintance{}) && !h.met.revoked.has(a) {
			met = append(met, a)
		}
	}
	if withKeyFile {
		met = append(met, acquaintanceOf(keyFile))
	}
	return met
}

// AskAboutMet asks a host that does not hold the leaf. That answers only if some are revoked.
func (h *Hosts) AskAboutMet(to netip.AddrPort, withKeyFile bool) {
	if met := h.Met(withKeyFile); len(met) > 0 {
		// Under the run's own boot, a host of the preview of 0.7.0 would begin a lease by its answer.
		h.post(to, h.own.greeter, pack(&wire.Badge{Boot: h.Boot() ^ 2, Holds: allPieces, Met: met})[0])
	}
}

// shun drops the keys of the hosts whose certificates some revocations end, and returns their ids.
func (h *Hosts) shun(ends func(credential.Holder) bool) (ids []skipplus.ID) {
	for _, a := range h.Met(false) {
		if ends(holderOf(a)) {
			h.met.revoked.add(a)
			ids = append(ids, a.ID)
		}
	}
	for i, known := range h.all {
		if known.tag != 0 && h.met.revoked.has(known.certificate) {
			h.all[i] = host{Pointer: known.Pointer, former: known.key, askedAt: base.LongAgo, shownAt: base.LongAgo}
		}
	}
	return ids
}
