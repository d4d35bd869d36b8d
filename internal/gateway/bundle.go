package gateway

import (
	"bytes"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/wire"
)

// maxBundles is how many different reports may wait to be bundled.
const maxBundles = 8

var bundleGap = knob("bgap", 0.2)
var directShare = knob("direct", 0.45)

// bundles are reports for which there was no budget. Each goes to a neighbor, its courier, with a
// list of the origins that want it. A gateway can so answer all that its link lets in.
type bundles struct {
	waiting []*bundle
	sentAt  Time
	// spent counts what all replies take of the budget.
	spent rate
}

type bundle struct {
	wire.Bundle
	// lane keeps the two copies of a query apart, so that one loss cannot take both answers.
	lane uint8
	courier netip.AddrPort
	lightest uint16
	// reportBytes and bytes are the sizes of the report and of the whole message.
	reportBytes, bytes int
}

// asker is an origin that is owed a report.
type asker struct {
	wire.Asker
	lane uint8
	// weight is how many requests it stands for.
	weight uint16
	// passed: another gateway has bundled it already.
	passed, lossy bool
}

func askerOf(q *wire.Query) asker {
	return asker{Asker: wire.Asker{Origin: q.Origin, Nonce: q.Nonce, Hops: q.Hops, Path: q.Path}, lane: q.Copy % 2, weight: q.Weight, lossy: q.Lossy}
}

var heavy, heavyShare, byAsker = knob("heavy", 8), knob("hshare", 0.6), knob("byasker", 1) > 0
var bundleMax = int(knob("bmax", 20))
var longQueue = knob("longq", 0.1)

// reply sends a report to an origin. A bundle costs it one more leg, so that is for when the
// queue would take longer, or for the askers that would make it so.
func (g *Gateway) reply(m *wire.Report, to asker) {
	queued := float64(g.queries.len()+g.notices.len()-g.gate.room(g.now)) / g.capacity()
	share := directShare
	if float64(to.weight) >= heavy {
		share = heavyShare
	}
	strained := queued >= longQueue || g.budgets(&g.bundles.spent) > share
	if !strained || !g.bundle(m, to) {
		g.replyDirectly(m, to)
	}
}

func (g *Gateway) replyDirectly(m *wire.Report, to asker) {
	addressed := *m
	addressed.Nonce, addressed.Hops, addressed.Path = to.Nonce, to.Hops, to.Path
	g.postQuery(to.Origin, &addressed, to.lossy || g.lossy())
	g.bundles.spent.add(g.now, max(1, float64(reportBytes+len(m.Profile)+8*len(m.Run))*DefaultBudget/DefaultRoundBytes))
}

// bundle adds an origin to the bundle for a report, and reports whether it could.
func (g *Gateway) bundle(m *wire.Report, who asker) bool {
	to, lane, final := who.Asker, who.lane, who.passed
	waiting := &g.bundles.waiting
	i := slices.IndexFunc(*waiting, func(b *bundle) bool {
		return b.lane == lane && b.Final == final && sameWord(&b.Report, m) && g.takes(b, &to)
	})
	if i < 0 {
		if len(*waiting) >= maxBundles*max(1, g.config.Budget/DefaultBudget) {
			g.sendBundles()
		}
		b := &bundle{Bundle: wire.Bundle{Report: *m, Final: final}, lane: lane}
		b.Report.Run, b.Report.Profile = slices.Clone(m.Run), slices.Clone(m.Profile)
		b.bytes = len(g.port.encoder.Append(nil, &b.Bundle))
		if b.reportBytes = b.bytes + wire.SealBytes; !g.takes(b, &to) {
			return false
		}
		i, *waiting = len(*waiting), append(*waiting, b)
	}
	b := (*waiting)[i]
	to.Path = slices.Clone(to.Path)
	if len(b.Askers) == 0 || who.weight <= b.lightest {
		b.courier, b.lightest = to.Origin, who.weight
	}
	b.Askers, b.bytes = append(b.Askers, to), b.bytes+to.Bytes()
	return true
}

func sameWord(a, b *wire.Report) bool {
	return a.Left == b.Left && a.Right == b.Right && a.Cut == b.Cut && a.Hoping == b.Hoping &&
		slices.Equal(a.Run, b.Run) && bytes.Equal(a.Profile, b.Profile)
}

// takes reports whether a bundle with one more origin still fits a datagram, and half a courier's round.
func (g *Gateway) takes(b *bundle, to *wire.Asker) bool {
	count := len(b.Askers) + 1
	return b.bytes+to.Bytes() <= maxMessageBytes && count <= bundleMax && count*b.reportBytes <= DefaultRoundBytes/2
}

// advanceBundles sends the bundles a few times a round, and returns when it is next needed.
func (g *Gateway) advanceBundles() Time {
	if len(g.bundles.waiting) == 0 {
		return never
	}
	if due := min(g.bundles.sentAt, g.now) + g.interval(1, 1/(bundleGap*DefaultBudget)); due > g.now {
		return due
	}
	g.sendBundles()
	return never
}

func (g *Gateway) sendBundles() {
	for _, b := range g.bundles.waiting {
		if courier := g.courier(); len(b.Askers) > 1 && courier != nil {
			if !byAsker {
				b.courier = courier.Address
			}
			g.post(&g.notices, b.courier, &b.Bundle)
			g.bundles.spent.add(g.now, 1)
			continue
		}
		for _, to := range b.Askers {
			g.replyDirectly(&b.Report, asker{Asker: to})
		}
	}
	g.bundles.waiting, g.bundles.sentAt = nil, g.now
}

// courier draws a neighbor that seems well, or returns nil.
func (g *Gateway) courier() *neighbor {
	count := len(g.neighbors)
	start := g.random.IntN(max(count, 1))
	for i := range count {
		if n := g.neighbors[(start+i)%count]; !n.suspect(g.now) && g.now-n.floodedAt > minSilence {
			return n
		}
	}
	return nil
}

func (g *Gateway) onBundle(m *wire.Bundle) {
	for _, to := range m.Askers {
		if g.searches.byNonce[to.Nonce] != nil {
			own := m.Report
			own.Nonce, own.Hops, own.Path = to.Nonce, to.Hops, to.Path
			g.onReport(&own)
		} else if m.Final {
			g.replyDirectly(&m.Report, asker{Asker: to})
		} else {
			g.reply(&m.Report, asker{Asker: to, passed: true})
		}
	}
}
