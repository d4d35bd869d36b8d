package reply

import (
	"bytes"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// bundleLoad is the pace of bundles, in budgets: about five a round.
	bundleLoad = 0.16
	// maxAskers is what a courier can send at once, with room for its own work.
	maxAskers = base.DefaultBudget * 5 / 8
	// maxBundles may wait at the default budget.
	maxBundles = 8
	// A bundle behind waitingRounds of budget would come after its origins have given up, and keep all queries waiting.
	waitingRounds = 4
)

// bundle is one report for many origins. It goes to one of them, its courier, which tells the rest.
// An origin was alive a moment ago, and is seldom busy. A gateway can so answer all that its link lets in.
type bundle struct {
	wire.Bundle
	lane uint8
	// again: it is kept to the size that every path carries.
	again bool
	// The courier is the origin that stands for the fewest requests, which is courierWeight.
	courier       netip.AddrPort
	courierWeight uint16
	// reportBytes and bytes are the sizes of a datagram with the report, and of the whole message.
	reportBytes, bytes int
}

// bundle adds an origin to the bundle for a report, and reports whether it could.
func (r *Replier) bundle(m *wire.Report, to Asker) bool {
	if r.pacer.Interval(1, bundleLoad) > base.SlowRoundTrip {
		to.lane, to.again = 0, true // so few can be sent that all must share them
	}
	i := slices.IndexFunc(r.bundles, func(b *bundle) bool {
		return b.lane == to.lane && b.Final == to.passed && b.again == to.again && sameWord(&b.Report, m) && b.takes(&to)
	})
	if i < 0 {
		b := &bundle{Bundle: wire.Bundle{Report: clone(m.For(wire.Asker{})), Final: to.passed}, lane: to.lane, again: to.again}
		b.bytes = r.port.SizeOf(&b.Bundle)
		if b.reportBytes = b.bytes + wire.SealBytes; !b.takes(&to) {
			return false
		}
		if len(r.bundles) >= maxBundles*max(1, r.self.Budget/base.DefaultBudget) {
			r.sendBundles()
		}
		i, r.bundles = len(r.bundles), append(r.bundles, b)
	}
	b := r.bundles[i]
	if slices.ContainsFunc(b.Askers, func(a wire.Asker) bool { return a.Nonce == to.Nonce }) {
		return true
	}
	if m.Proved {
		b.Report.Due = min(b.Report.Due, m.Due) // what is left of a lease is no estimate
	}
	if len(b.Askers) == 0 || to.weight <= b.courierWeight {
		b.courier, b.courierWeight = to.Origin, to.weight
	}
	to.Path = slices.Clone(to.Path)
	b.Askers, b.bytes = append(b.Askers, to.Asker), b.bytes+to.Bytes()
	return true
}

// sameWord leaves out the estimates, which may differ a little between two reports that say the same.
func sameWord(a, b *wire.Report) bool {
	return a.Fate == b.Fate && a.Left == b.Left && a.Right == b.Right && a.Cut == b.Cut && a.Hoping == b.Hoping && a.Dark == b.Dark && a.Proved == b.Proved && a.Unasked == b.Unasked && a.Span == b.Span && a.Twin == b.Twin &&
		slices.Equal(a.Run, b.Run) && slices.Equal(a.Near, b.Near) && slices.Equal(a.Silent, b.Silent) && slices.Equal(a.Roster, b.Roster) && bytes.Equal(a.Profile, b.Profile)
}

// takes reports whether a bundle with one more origin still fits a datagram, and its courier's round.
func (b *bundle) takes(to *Asker) bool {
	count, room := len(b.Askers)+1, session.MaxMessageBytes
	if !b.again && b.reportBytes > room/2 {
		room *= 2
	}
	return b.bytes+to.Bytes() <= room && count <= maxAskers && count*b.reportBytes <= base.DefaultRoundBytes/2
}

// Advance sends the bundles if they are due, and returns when it is next needed.
func (r *Replier) Advance() base.Time {
	if len(r.bundles) == 0 {
		return base.Never
	}
	r.bundledAt = min(r.bundledAt, r.self.Now)
	if due := r.bundledAt + r.pacer.Interval(1, bundleLoad); due > r.self.Now {
		return due
	}
	r.sendBundles()
	return base.Never
}

func (r *Replier) sendBundles() {
	for _, b := range r.bundles {
		switch {
		case len(b.Askers) == 1:
			r.sendDirectly(&b.Report, Asker{Asker: b.Askers[0]})
		case r.pacer.Waiting(pacer.Notices) >= waitingRounds*r.self.Budget:
			r.self.Counters.Shed++
		default:
			r.Post(pacer.Notices, b.courier, &b.Bundle, r.Lossy())
			r.spent.Add(r.self.Now, 1)
		}
	}
	r.bundles, r.bundledAt = nil, r.self.Now
}

// OnBundle passes a report on to each of its origins.
func (r *Replier) OnBundle(m *wire.Bundle) {
	for _, to := range m.Askers {
		if m.Final && !r.home.Awaits(to.Nonce) {
			r.sendDirectly(&m.Report, Asker{Asker: to})
		} else {
			r.Reply(&m.Report, Asker{Asker: to, passed: true})
		}
	}
}
