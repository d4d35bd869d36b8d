//go:build linux

package main

import (
	"net/http"
	"slices"
	"syscall"
	"time"
)

const (
	troubleTime = 40 * time.Second
	// settleTime is how long a round trip must have held before P8 covers it.
	settleTime = time.Minute
	// coveredFade stays within longestFade though the check's own timers run late.
	coveredFade = longestFade - 100*time.Millisecond
)

// lengthenLinks gives the distant gateways their round trips, which last until the end of the trouble phase.
// The phases between count toward their minute.
func (s *schedule) lengthenLinks() {
	const fieldRoundTrip = 2 * (linkDelay + linkJitter + 5*time.Millisecond)
	roundTrips, began := map[id]time.Duration{}, s.now()
	for n, i := range s.distant {
		roundTrips[i] = []time.Duration{3000, 2200, 1500}[n%3] * time.Millisecond
	}
	s.locked(func() { s.rec.Distant, s.rec.Far.From = roundTrips, began })
	for _, i := range s.distant {
		a := s.agent(i)
		s.count(lengthened, i)
		s.router.radios[a.slot].delay.Store(int64(roundTrips[i]-fieldRoundTrip) / 2)
		// An outage excuses 30 s more than it lasts.
		onset := span{began, began + settleTime - quietTime}
		s.locked(func() { a.Outages = append(a.Outages, outage{lengthened, onset, onset}) })
	}
}

func (s *schedule) shortenLinks() {
	for _, i := range s.distant {
		s.router.radios[s.agent(i).slot].delay.Store(0)
	}
	s.locked(func() { s.rec.Far.To = s.now() })
}

// trouble keeps some gateways in each kind of lasting trouble, and crashes others next to them.
func (s *schedule) trouble() {
	s.sleepUntil(s.rec.Far.From + settleTime - 20*time.Second)
	d, neighbors := s.draft(s.random), skipPlus(s.line, bitsOf)
	// A distant gateway that has had its minute loses its neighbors, but for one and those that no fault may touch.
	s.crash(25, troubleTime.Seconds(), d.among(shuffled(neighbors[s.distant[0]], s.random)[1:]...))

	troubled := slices.Clone(s.distant)
	for _, i := range s.distant {
		s.expectWarning(i, troubleTime, "a long round trip", "slow_link")
	}
	for range max(1, len(s.line)/250) {
		v := d.scattered(8)
		troubled = append(troubled, v...)
		s.crashLoop(v[0])
		s.expectWarning(v[0], troubleTime, "a crash loop", "crash_loop")
		s.repeat(v[1], severed, 4*time.Second, 3*time.Second)
		s.expectWarning(v[1], troubleTime, "a flapping link", "link_outage", "isolated")
		s.repeat(v[2], fade, coveredFade, 4*time.Second)
		s.later(0, func() { s.hurt(v[3], slowest, troubleTime) })
		s.later(0, func() { s.hurt(v[4], lossiest, troubleTime) })
		s.expectWarning(v[4], troubleTime, "30% loss", "lossy_link")
		s.block(v[5], neighbors[v[5]], true, true)
		s.block(v[6], flanks(neighbors[v[6]], v[6]), true, true)
		outward := s.random.IntN(2) == 0
		s.block(v[7], slices.Concat(flanks(neighbors[v[7]], v[7]), shuffled(s.line, s.random)[:s.percent(20)]), outward, !outward)
	}
	for _, i := range troubled {
		s.crash(5+20*s.random.Float64(), troubleTime.Seconds(), []id{d.beside(i)})
	}
	s.pending.Wait()
	s.shortenLinks()
}

// flanks returns the neighbors next to i.
func flanks(neighbors []id, i id) []id {
	at, _ := slices.BinarySearch(neighbors, i)
	return neighbors[max(0, at-1):min(at+1, len(neighbors))]
}

// crash kills gateways at one second from now, and brings them back at another.
func (s *schedule) crash(seconds, back float64, victims []id) {
	for _, i := range victims {
		slot, seed := s.agent(i).slot, s.seedSlot()
		s.later(seconds, func() { s.takeDown(i, syscall.SIGKILL) })
		s.later(back, func() { s.bringBack(i, slot, keptDisk, seed) })
	}
}

// crashLoop lets a gateway run for up to 4 s at a time. Every third restart follows its crash at once.
func (s *schedule) crashLoop(i id) {
	type turn struct{ off, runs time.Duration }
	var turns []turn
	for rest := troubleTime; rest > 8*time.Second; {
		t := turn{time.Duration(len(turns)%3) * 1650 * time.Millisecond, time.Duration(200+s.random.IntN(3800)) * time.Millisecond}
		turns, rest = append(turns, t), rest-t.off-t.runs
	}
	slot, seed := s.agent(i).slot, s.seedSlot()
	s.later(1, func() {
		for _, t := range turns {
			a := s.agent(i)
			s.locked(func() { a.Looping = true })
			s.takeDown(i, syscall.SIGKILL)
			time.Sleep(t.off)
			s.bringBack(i, slot, keptDisk, seed)
			time.Sleep(t.runs)
		}
	})
}

func (s *schedule) repeat(i id, kind string, on, off time.Duration) {
	s.later(0, func() {
		for range troubleTime / (on + off) {
			time.Sleep(off)
			s.hurt(i, kind, on)
		}
	})
}

// block is bar for the time of the trouble, which the gateway must warn of.
func (s *schedule) block(i id, others []id, outward, inward bool) {
	s.bar(i, others, outward, inward, troubleTime)
	s.expectWarning(i, troubleTime, "blocked neighbors", "relayed", "replies_only")
}

// bar drops what passes between a gateway and some others, in one direction or both.
func (s *schedule) bar(i id, others []id, outward, inward bool, length time.Duration) {
	a := s.agent(i)
	own := &s.router.radios[a.slot]
	var pairs [][2]*radio
	for _, other := range others {
		theirs := &s.router.radios[s.agent(other).slot]
		if outward {
			pairs = append(pairs, [2]*radio{own, theirs})
		}
		if inward {
			pairs = append(pairs, [2]*radio{theirs, own})
		}
	}
	s.later(0, func() {
		s.impose(a, blocked, length, func(on bool) {
			for _, pair := range pairs {
				if on {
					pair[0].barred.Store(pair[1], true)
				} else {
					pair[0].barred.Delete(pair[1])
				}
			}
		})
	})
}

// expectWarning demands that a gateway's status shows one of some warnings while its trouble lasts.
// It also keeps the load aimed at the gateway.
func (s *schedule) expectWarning(i id, length time.Duration, cause string, codes ...string) {
	s.later(0, func() {
		var got status
		warned := false
		for end := s.now() + length - time.Second; s.now() < end; time.Sleep(time.Second) {
			if a := s.agent(i); a != nil {
				got = status{}
				_, _ = call(http.MethodGet, a.api, "/v1/status", nil, &got) // No answer is no warning.
			}
			warned = warned || slices.ContainsFunc(got.Warnings, func(w warning) bool { return slices.Contains(codes, w.Code) })
			s.locked(func() { s.touched = append(s.touched, i) })
		}
		if !warned {
			s.saw("P9", "%v had %s, but its status never warned %v; at the end it had %v", i, cause, codes, got.Warnings)
		}
	})
}
