package ledger

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// phase and cause are a state and a reason in a byte each, since a ledger may hold a whole fleet.
type (
	phase uint8
	cause uint8
)

const (
	unknown phase = iota
	up
	suspect
	dark
	retired
)

const (
	noCause cause = iota
	silent
)

var (
	states  = [...]State{up: Up, suspect: Suspect, dark: Dark, retired: Retired}
	reasons = [...]string{noCause: "", silent: watch.ReasonSilent, watch.ReasonLeft, watch.ReasonPower}
)

func causeOf(reason string) cause {
	return max(cause(max(slices.Index(reasons[:], reason), 0)), silent)
}

type member struct {
	wire.Pointer
	profile alike.Text
	twin    *netip.AddrPort
	// at is when it was seen to be in its state, and aliveAt a time at which it surely ran.
	at, aliveAt instant
	// recheckedAt is when it was found to be dark still, after a time in which its return could have been missed.
	recheckedAt instant
	// unsettledUntil is how far that goes on moving after a heal. The file has it in that place.
	unsettledUntil instant
	// version is that of its entry in the register of retirements, or zero. RetiredAt is the date of a retirement that stands.
	version   uint64
	retiredAt instant
	// changed is the ledger's serial at its last change, and listed that at the opening of the newest watch to call it up.
	changed, listed uint64
	// due is the serial at its last change that the file must get.
	due uint64
	run uint32
	// returns counts the outages that the run has come back from. ended is that which its last change has ended, if any.
	returns uint32
	ended   OutageID
	phase   phase
	cause   cause
	// witnessed: a watch was vouching for it when it entered its state.
	witnessed bool
	// sighted: this process has seen it run.
	sighted bool
}

func (m *member) living() bool { return m.phase == up || m.phase == suspect }

// NeverSeen reports whether no watch has told of a gateway, given its last address and run.
func NeverSeen(gateway wire.Pointer, run uint32) bool { return run == 0 && !gateway.Address.IsValid() }

func (m *member) neverSeen() bool { return NeverSeen(m.Pointer, m.run) }

func (m *member) twinAddress() netip.AddrPort {
	if m.twin == nil {
		return netip.AddrPort{}
	}
	return *m.twin
}

// darkBy is the time by which its present outage had begun.
func (m *member) darkBy() instant { return max(m.at, m.recheckedAt) }

// between leaves out a bound that a wrong clock, in this boot or an earlier one, has put after the other.
func (c clock) between(after, by instant) Date {
	date := Date{Time: c.time(by), After: c.time(after)}
	if date.After.After(date.Time) {
		date.After = time.Time{}
	}
	return date
}

// spokeAfter returns a time after which a gateway surely ran, whose return was heard at a time. It may have died while its word was on the way.
// That time follows its last outage and retirement, or the next outage would pass for the same.
func (m *member) spokeAfter(heardAt, now instant) instant {
	if m.living() && heardAt < now { // A leaf's word may be older than a suspicion, which is no outage.
		return max(heardAt.add(-safety.LongestRoundTrip), m.aliveAt)
	}
	return min(max(heardAt.add(-safety.LongestRoundTrip), max(m.at, m.retiredAt).add(time.Millisecond)), now)
}

// heardAt is about when its last word arrived. Retirements go by that, since one that is wrongly kept would hide an outage.
func (m *member) heardAt() instant {
	if m.aliveAt == 0 {
		return 0
	}
	return max(min(m.aliveAt.add(safety.LongestRoundTrip), m.at), m.aliveAt)
}

// seen returns the date as it was first noted.
func (c clock) seen(m *member) Date {
	if m.witnessed || m.living() {
		return Date{Time: c.time(m.at), Witnessed: m.witnessed}
	}
	return c.between(m.aliveAt, m.at)
}

func (c clock) history(m *member) History {
	h := History{Reason: reasons[m.cause], Date: c.seen(m)}
	if m.phase == retired {
		h.RetiredAt = c.time(m.retiredAt)
	}
	if m.recheckedAt == 0 {
		return h
	}
	first := Sighting{Reason: h.Reason, Date: h.Date}
	h.Reason, h.Date = watch.ReasonSilent, c.between(m.aliveAt, m.recheckedAt)
	if !first.Time.IsZero() && !first.Time.After(h.Time) {
		h.First = &first
	}
	return h
}
