package sim

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/link"
)

// adjacent takes gateways that have had no fault yet, and lie next to each other.
func (l *feederLoad) adjacent(count int) []*Node {
	taken := slices.Clone(l.spare[l.random.IntN(len(l.spare)-count):][:count])
	l.spare = except(l.spare, taken...)
	return taken
}

func (l *feederLoad) scattered(count int) (taken []*Node) {
	for range count {
		taken = append(taken, l.adjacent(1)...)
	}
	return taken
}

func (l *feederLoad) percent(share int) int { return max(1, len(l.Nodes())*share/100) }

func (l *feederLoad) between(least, spreadMs int) time.Duration {
	return time.Duration(least+l.random.IntN(spreadMs)) * time.Millisecond
}

func (l *feederLoad) kill(n *Node, at, lasts time.Duration) {
	l.hurt[n] = true
	l.after(at, func() { n.PowerCut(); l.touched = append(l.touched, n) })
	l.after(at+lasts, func() { n.Start(l.hub.Address()); l.touched = append(l.touched, n) })
}

func (l *feederLoad) pause(n *Node, at, lasts time.Duration) {
	l.hurt[n] = true
	l.after(at, n.Pause)
	l.after(at+lasts, n.Resume)
}

// blockDistrict leaves 20 gateways one way to the rest: a pair of neighbors, or else one of their own that reaches all.
func (l *feederLoad) blockDistrict(pair bool) {
	const townSize, touchedEarlier = 20, 180
	l.town = l.adjacent(townSize)
	l.rest = except(l.Nodes(), l.town...)
	inner := l.anyOf(l.town)
	for len(neighborsOf(inner, l.rest)) == 0 {
		inner = l.anyOf(l.town)
	}
	outer := l.anyOf(neighborsOf(inner, l.rest))
	l.cut(except(l.town, inner), l.rest)
	if pair {
		l.cut([]*Node{inner}, except(l.rest, outer))
	}
	for range touchedEarlier {
		l.touched = append(l.touched, l.anyOf(l.rest))
	}
	l.touched = append(l.touched, l.town...)
}

// churn is a storm that takes a fifth of the fleet, beside pauses, restarts and a starved machine.
func (l *feederLoad) churn() {
	const s = time.Second
	popular := []*Node{l.hot, l.warm, l.feeders[l.hotFeeder][0]}
	for _, n := range slices.Concat(l.adjacent(l.percent(10)), l.scattered(l.percent(10)), popular) {
		l.kill(n, 5*s, 17*s)
	}
	for _, n := range slices.Concat(l.adjacent(4), l.scattered(l.percent(1))) {
		l.pause(n, s, 30*s)
	}
	for _, n := range l.scattered(l.percent(4)) {
		l.pause(n, l.between(0, 28000), l.between(200, 5000))
	}
	for _, n := range l.scattered(len(l.Nodes()) * 28 / 1000) {
		l.kill(n, l.between(0, 32000), l.between(100, 2900))
	}
	machine := slices.Concat(l.adjacent(l.percent(3)), l.scattered(l.percent(3)))
	for at := time.Duration(0); at < 30*s; {
		waits := l.between(100, 1200)
		for _, n := range machine {
			l.pause(n, at, waits)
		}
		at += waits + l.between(40, 80)
	}
}

// mixLinks puts a fifth of the feeders behind satellites and a fifth on narrow links. A storm then takes a tenth of the fleet.
func (l *feederLoad) mixLinks() {
	for place, i := range l.random.Perm(len(l.feeders)) {
		for _, n := range l.feeders[i] {
			switch place % 5 {
			case 0:
				l.Degrade([]*Node{n}, link.Profile{DelayMs: 300})
			case 1:
				narrow := FieldLink
				narrow.KbitS = [...]float64{64, 128, 128, 128}[l.random.IntN(4)]
				setLink(n, narrow)
			}
		}
	}
	for _, n := range slices.Concat(l.adjacent(l.percent(5)), l.scattered(l.percent(5))) {
		l.kill(n, 10*time.Second, 17*time.Second)
	}
}
