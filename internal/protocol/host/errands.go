package host

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// errandLimit is the longest page that a leaf gets, which is a client's usual one.
	errandLimit = 256
	// outcomeRoom is what an Outcome has for its gateways and its reason.
	outcomeRoom = session.MaxMessageBytes - 32
	// The living are gathered for gatherFor, so that a stream takes few datagrams.
	gatherFor = 200 * time.Millisecond
	// Refusals take one in refusalOneIn of the budget's datagrams at most.
	refusalOneIn = 16
)

// errands are the requests that are under way for leaves. The searches cap them, and end each by its deadline.
type errands struct {
	byTag  map[uint64]*errand
	byName map[errandName]*errand
	// reports has each errand at the time of its next Partial, among others that are out of date.
	reports agenda.Queue[*errand]
	serial  uint64
	// refusedAt is when a leaf was last told that this host is swamped.
	refusedAt base.Time
}

type errandName struct {
	leaf   skipplus.ID
	boot   uint64
	number uint32
}

type errand struct {
	errandName
	began base.Time
	// from is where its range begins, and zero for a lookup.
	from skipplus.ID
	// living are those that its stream has named. The leaf has been sent so many.
	living []wire.Gateway
	sent   int
	// reportAt is when the leaf is next told that it is under way, or never.
	reportAt base.Time
}

func (all *errands) reportBy(at base.Time, e *errand) {
	if at < e.reportAt {
		e.reportAt = at
		all.serial++
		all.reports.Push(agenda.Entry[*errand]{At: at, Order: all.serial, What: e})
	}
}

// OnErrand makes a request for a leaf, unless that is under way.
func (h *Host) OnErrand(from *session.Sender, m *wire.Errand) {
	if h.hearAgain(from) == nil {
		h.ringStranger(from)
		return
	}
	all, name := &h.errands, errandName{from.ID, from.Boot, m.Number}
	if repeated := all.byName[name]; repeated != nil {
		repeated.sent = 0
		all.reportBy(h.Self.Now, repeated)
		return
	}
	if h.swamped() {
		h.shed(name)
		return
	}
	all.serial++
	tag := search.ByErrand.Tag(all.serial)
	e := &errand{errandName: name, began: h.Self.Now, reportAt: base.Never}
	all.byTag[tag], all.byName[name] = e, e
	all.reportBy(h.Self.Now+wire.PartialWithin, e)
	timeout, maxAge := base.Time(m.LeftMs)*time.Millisecond, base.Time(m.MaxAgeMs)*time.Millisecond
	if m.IsRange {
		e.from = m.Range.From
		limit := min(max(int(m.Limit), 1), errandLimit)
		h.Range(search.RangeRequest{
			Tag: tag, Range: m.Range, Limit: limit, Timeout: timeout, Detailed: m.Detailed, Streamed: m.Streamed,
			MaxAge: maxAge,
		})
	} else {
		h.Lookup(search.LookupRequest{Tag: tag, ID: m.Range.From, Timeout: timeout, MaxAge: maxAge})
	}
}

// ringStranger has a run that is not known renew its lease, since it sees that this host has restarted.
func (h *Host) ringStranger(from *session.Sender) {
	if e := h.leases.find(from.ID); e == nil || e.boot == 0 {
		h.owe(&h.outcomes, owed{to: from.Source, message: &wire.Ring{Stamp: h.stamp()}})
	}
}

// swamped reports whether the work in hand already waits for the budget.
// More would make all answers so late that origins ask more hosts, which adds to it.
func (h *Host) swamped() bool {
	return h.calls.behind || len(h.outcomes) > h.Self.Budget
}

// shed leaves an errand to the leaf's next try, which goes to the other site.
// Refusals take budget too, so only a few are told why.
func (h *Host) shed(name errandName) {
	h.Self.Counters.Shed++
	h.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
	if now := h.Self.Now; now-h.errands.refusedAt >= h.Self.Round*refusalOneIn/base.Time(h.Self.Budget) {
		h.errands.refusedAt = now
		h.sendOutcome(&errand{errandName: name}, &wire.Outcome{Reason: []byte(search.ReasonHostBusy)})
	}
}

// OnAnswer takes in the answer to a request for a leaf. It starts no search.
func (h *Host) OnAnswer(answer *search.Answer) {
	all := &h.errands
	e, m := all.byTag[answer.Tag], answer.ForLeaf()
	switch {
	case e == nil:
	case answer.Outcome != search.Partial:
		delete(all.byTag, answer.Tag)
		delete(all.byName, e.errandName)
		e.reportAt = base.Never
		m.From = e.from
		parts := m.Parts(outcomeRoom - len(m.Reason))
		if m.Definite && h.Self.Now-e.began >= wire.PartialWithin {
			parts = append(parts, parts...) // The leaf has been told to wait, so its repeat would come late.
		}
		for i := range parts {
			h.sendOutcome(e, &parts[i])
		}
	case len(m.Gateways) > 0:
		e.living = append(e.living, m.Gateways...)
		all.reportBy(h.Self.Now+gatherFor, e)
	}
}

// reportErrands keeps each leaf from having the other site make the same request, which in
// a storm would double the load.
func (h *Host) reportErrands() {
	all := &h.errands
	for all.reports.Earliest() <= h.Self.Now {
		e := all.reports.Pop().What
		if e.reportAt > h.Self.Now {
			continue
		}
		m := wire.Outcome{Partial: true}
		m.Fill(e.living[min(e.sent, len(e.living)):], outcomeRoom)
		e.sent, e.reportAt = e.sent+len(m.Gateways), base.Never
		if len(m.Gateways) > 0 && e.sent < len(e.living) {
			all.reportBy(h.Self.Now, e)
		}
		h.sendOutcome(e, &m)
	}
}

func (h *Host) sendOutcome(e *errand, m *wire.Outcome) {
	lease := h.leases.find(e.leaf)
	if lease != nil && lease.boot == e.boot {
		m.Number, m.CutOff = e.number, !h.Spreading()
		h.owe(&h.outcomes, owed{to: lease.source, message: m})
	}
}
