package gateway

import (
	"bytes"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Loads, in budgets.
const (
	// Above directLoad of replies, further ones are bundled. That leaves room for the
	// bundles even while repair takes its half. A poll for heavyWeight or more may go on to heavyLoad.
	directLoad, heavyLoad = 0.45, 0.6
	// A reply is bundled too if it would wait behind longQueue of a round.
	longQueue = 0.1
	// bundleLoad is the pace of bundles: about five a round.
	bundleLoad = 0.16
)

const (
	heavyWeight = 8
	// maxAskers is what a courier can send at once, with room for its own work.
	maxAskers = base.DefaultBudget * 5 / 8
	// maxBundles may wait at the default budget.
	maxBundles = 8
)

// asker is an origin that is owed a report.
type asker struct {
	wire.Asker
	// lane keeps the copies of a query in different bundles, so that one loss cannot take both answers.
	lane uint8
	// weight is how many requests it stands for.
	weight uint16
	lossy  bool
	// passed: another gateway has bundled it already.
	passed bool
}

func askerOf(q *wire.Query) asker {
	return asker{Asker: wire.Asker{Origin: q.Origin, Nonce: q.Nonce, Hops: q.Hops, Path: q.Path}, lane: q.Copy % 2, weight: q.Weight, lossy: q.Lossy}
}

// bundles are the reports for which there was no budget. A gateway can so answer all that its link lets in.
type bundles struct {
	waiting []*bundle
	sentAt  Time
	// spent counts what all replies take of the budget.
	spent base.Rate
}

// bundle is one report for many origins. It goes to one of them, its courier, which tells the rest.
// An origin was alive a moment ago, and is seldom busy.
type bundle struct {
	wire.Bundle
	lane uint8
	// The courier is the origin that stands for the fewest requests, which is courierWeight.
	courier       netip.AddrPort
	courierWeight uint16
	// reportBytes and bytes are the sizes of a datagram with the report, and of the whole message.
	reportBytes, bytes int
}

// reply sends a report to an origin. A bundle costs it one more leg, so that is for when the budget is short.
func (g *Gateway) reply(m *wire.Report, to asker) {
	most := directLoad
	if to.weight >= heavyWeight {
		most = heavyLoad
	}
	queued := float64(g.pacer.Waiting(pacer.Queries)+g.pacer.Waiting(pacer.Notices)-g.pacer.Room()) / g.pacer.Capacity()
	if strained := queued >= longQueue || g.pacer.Budgets(&g.bundles.spent) > most; !strained || !g.bundle(m, to) {
		g.replyDirectly(m, to)
	}
}

func (g *Gateway) replyDirectly(m *wire.Report, to asker) {
	addressed := m.For(to.Asker)
	g.postQuery(pacer.Queries, to.Origin, &addressed, to.lossy || g.lossy())
	size := reportBytes + len(m.Profile) + 8*len(m.Run)
	g.bundles.spent.Add(g.self.Now, max(1, float64(size)*base.DefaultBudget/base.DefaultRoundBytes))
}

// bundle adds an origin to the bundle for a report, and reports whether it could.
func (g *Gateway) bundle(m *wire.Report, to asker) bool {
	waiting := &g.bundles.waiting
	i := slices.IndexFunc(*waiting, func(b *bundle) bool {
		return b.lane == to.lane && b.Final == to.passed && sameWord(&b.Report, m) && b.takes(&to.Asker)
	})
	if i < 0 {
		b := &bundle{Bundle: wire.Bundle{Report: m.For(wire.Asker{}), Final: to.passed}, lane: to.lane}
		b.Report.Run, b.Report.Profile = slices.Clone(m.Run), slices.Clone(m.Profile)
		b.bytes = g.port.SizeOf(&b.Bundle)
		if b.reportBytes = b.bytes + wire.SealBytes; !b.takes(&to.Asker) {
			return false
		}
		if len(*waiting) >= maxBundles*max(1, g.self.Budget/base.DefaultBudget) {
			g.sendBundles()
		}
		i, *waiting = len(*waiting), append(*waiting, b)
	}
	b := (*waiting)[i]
	if len(b.Askers) == 0 || to.weight <= b.courierWeight {
		b.courier, b.courierWeight = to.Origin, to.weight
	}
	to.Path = slices.Clone(to.Path)
	b.Askers, b.bytes = append(b.Askers, to.Asker), b.bytes+to.Bytes()
	return true
}

func sameWord(a, b *wire.Report) bool {
	return a.Left == b.Left && a.Right == b.Right && a.Cut == b.Cut && a.Hoping == b.Hoping &&
		slices.Equal(a.Run, b.Run) && bytes.Equal(a.Profile, b.Profile)
}

// takes reports whether a bundle with one more origin still fits a datagram, and its courier's round.
func (b *bundle) takes(to *wire.Asker) bool {
	count := len(b.Askers) + 1
	return b.bytes+to.Bytes() <= session.MaxMessageBytes && count <= maxAskers && count*b.reportBytes <= base.DefaultRoundBytes/2
}

// advanceBundles sends the bundles if they are due, and returns when it is next needed.
func (g *Gateway) advanceBundles() Time {
	if len(g.bundles.waiting) == 0 {
		return base.Never
	}
	g.bundles.sentAt = min(g.bundles.sentAt, g.self.Now)
	if due := g.bundles.sentAt + g.pacer.Interval(1, bundleLoad); due > g.self.Now {
		return due
	}
	g.sendBundles()
	return base.Never
}

func (g *Gateway) sendBundles() {
	for _, b := range g.bundles.waiting {
		if len(b.Askers) == 1 {
			g.replyDirectly(&b.Report, asker{Asker: b.Askers[0]})
		} else {
			g.postQuery(pacer.Notices, b.courier, &b.Bundle, g.lossy())
			g.bundles.spent.Add(g.self.Now, 1)
		}
	}
	g.bundles.waiting, g.bundles.sentAt = nil, g.self.Now
}

func (g *Gateway) onBundle(m *wire.Bundle) {
	for _, to := range m.Askers {
		switch {
		case g.searches.byNonce[to.Nonce] != nil:
			own := m.Report.For(to)
			g.onReport(&own)
		case m.Final:
			g.replyDirectly(&m.Report, asker{Asker: to})
		default:
			g.reply(&m.Report, asker{Asker: to, passed: true})
		}
	}
}
