//go:build linux

package main

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"
)

// schedule deals the faults. Every random choice is made in one goroutine, so that a seed always gives the same.
type schedule struct {
	*fleet
	*plan
	random *rand.Rand
	// pending are the faults of this phase, and scans the requests that go with any.
	pending, scans sync.WaitGroup
}

// silentSlots lie above the gateways' own, and never answer.
const silentSlots = 10_000

// later runs a fault some seconds from now.
func (s *schedule) later(seconds float64, do func()) {
	s.pending.Go(func() { time.Sleep(time.Duration(seconds * float64(time.Second))); do() })
}

func (s *schedule) percent(share int) int { return len(s.line) * share / 100 }

// homeSlot is where a gateway first starts. Each has a spare slot too, and the slots above those stay silent.
func (s *schedule) homeSlot(i id) int { return 1 + slices.Index(s.line, i) }

func (s *schedule) seedSlot() int { return s.homeSlot(s.founders[s.random.IntN(len(s.founders))]) }

func (s *schedule) takeDown(i id, signal syscall.Signal) {
	s.count(map[syscall.Signal]string{syscall.SIGKILL: "kill", syscall.SIGTERM: "clean stop", syscall.SIGPWR: "last gasp"}[signal], i)
	s.stop(i, signal)
}

func (s *schedule) bringBack(i id, slot int, disk string, seedSlots ...int) {
	s.count("restart, "+disk+" disk", i)
	if slot != s.homeSlot(i) {
		s.count("new address", i)
	}
	s.start(i, slot, disk, seedSlots...)
}

// boot starts the whole fleet at once, through three hubs.
func (s *schedule) boot() {
	order := slices.DeleteFunc(shuffled(s.line, s.random), func(i id) bool { return slices.Contains(s.newcomers, i) })
	seeds := map[id]int{}
	for _, i := range order {
		seeds[i] = s.seedSlot()
	}
	for n, i := range s.founders {
		seeds[i] = s.homeSlot(s.founders[(n+1)%len(s.founders)])
	}
	each(order, func(_ int, i id) { s.start(i, s.homeSlot(i), emptyDisk, seeds[i]) })
}

// churn holds all the faults that must not turn anyone else into not-found.
func (s *schedule) churn() {
	for _, i := range s.line {
		s.must(s.backUp(i))
	}
	d := s.draft(s.random)
	s.storm(slices.Concat(d.district(s.percent(10)), d.scattered(s.percent(10)), s.crowded()))
	for _, i := range slices.Concat(d.district(4), d.scattered(s.percent(1))) {
		s.later(1, func() { s.hurt(i, paused, 30*time.Second) })
	}
	for _, i := range d.scattered(s.percent(4)) {
		length := time.Duration(200+s.random.IntN(5000)) * time.Millisecond
		s.later(s.random.Float64()*28, func() { s.hurt(i, paused, length) })
	}
	for n, i := range d.scattered(28) {
		s.restart(i, 1.2*float64(n))
	}
	s.starve(slices.Concat(d.adjacent(s.percent(3)), d.scattered(s.percent(3))), 30*time.Second)
}

// starve stands for a machine that is short of CPU: its agents all wait for up to 1.3 s, and then run for a moment.
func (s *schedule) starve(machine []id, length time.Duration) {
	type turn struct{ waits, runs time.Duration }
	var turns []turn
	for rest := length; rest > 0; {
		t := turn{time.Duration(100+s.random.IntN(1200)) * time.Millisecond, time.Duration(40+s.random.IntN(80)) * time.Millisecond}
		turns, rest = append(turns, t), rest-t.waits-t.runs
	}
	for _, i := range machine {
		a := s.agent(i)
		s.count("starved of CPU", i)
		s.later(0, func() {
			for _, t := range turns {
				s.endure(a, paused, t.waits, func(on bool) { s.freeze(a, on) })
				time.Sleep(t.runs)
			}
		})
	}
	s.expectWarning(machine[0], length, "a starved machine", "short_of_cpu")
}

// storm kills many at once, a fifth of them after a last gasp. They return together through one hub, on one another's addresses.
func (s *schedule) storm(victims []id) {
	slots, hub := make([]int, len(victims)), s.seedSlot()
	for n, i := range shuffled(victims, s.random) {
		slots[n] = s.homeSlot(i)
	}
	s.later(5, func() {
		var gasps sync.WaitGroup
		each(victims, func(n int, i id) {
			if n%5 == 4 && !slices.Contains(s.crowded(), i) {
				gasps.Go(func() { s.takeDown(i, syscall.SIGPWR) })
			} else {
				s.takeDown(i, syscall.SIGKILL)
			}
		})
		gasps.Wait()
		time.Sleep(17 * time.Second)
		each(victims, func(n int, i id) { s.bringBack(i, slots[n], disks[n%len(disks)], hub) })
	})
}

// restart is one step of a rollout. A gateway that stopped cleanly and kept its disk gets no seed.
func (s *schedule) restart(i id, seconds float64) {
	signal := []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[s.random.IntN(2)]
	disk, seeds := disks[s.random.IntN(len(disks))], []int{s.seedSlot()}
	if signal == syscall.SIGTERM && disk == keptDisk {
		seeds = nil
	}
	slot := []int{s.agent(i).slot, s.homeSlot(i) + len(s.line)}[s.random.IntN(2)] // Its first may be another's by now.
	off := time.Duration(s.random.IntN(3000)) * time.Millisecond
	s.later(seconds, func() {
		s.takeDown(i, signal)
		time.Sleep(off)
		s.bringBack(i, slot, disk, seeds...)
	})
}

// cuts break single links, one way or both.
func (s *schedule) cuts() {
	s.lengthenLinks()
	d := s.draft(s.random)
	for n, i := range slices.Concat(d.district(4), d.scattered(s.percent(4))) {
		length := time.Duration(1+s.random.IntN(12)) * time.Second
		s.later(s.random.Float64()*3, func() { s.hurt(i, []string{mute, deaf, severed}[n%3], length) })
	}
	// Whoever answers for a crowd's gateway must stop the moment that it falls silent.
	for n, i := range s.crowded() {
		s.later(1, func() { s.hurt(i, paused, coveredFade) })
		s.later(6, func() { s.hurt(i, []string{mute, deaf, severed}[n], 5*time.Second) })
	}
}

// poorLinks makes a tenth of the links slow or lossy, the crowds' among them, while a rollout goes on.
func (s *schedule) poorLinks() {
	d := s.draft(s.random)
	for n, i := range slices.Concat(s.crowded(), d.district(s.percent(2)), d.scattered(s.percent(8))) {
		s.later(s.random.Float64()*2, func() { s.hurt(i, []string{lossy, slow}[n%2], 20*time.Second) })
	}
	for n, i := range d.scattered(15) {
		s.restart(i, 1.2*float64(n))
	}
	s.starve(d.scattered(s.percent(1)), 19*time.Second)
}

type planted struct {
	pointer
	Bits string `json:"bits,omitempty"`
}

// garbage replaces every table. All that connects the fleet is a random tree of addresses, half of them under
// wrong ids. The network is dark meanwhile, or a link could move to a table that is then erased.
func (s *schedule) garbage() {
	agents := shuffled(s.live(), s.random)
	tables := make([][]planted, len(agents))
	anyone := func() *agent { return agents[s.random.IntN(len(agents))] }
	silent := func() string { return slotAddress(1 + 2*len(s.line) + s.random.IntN(silentSlots)) }
	for n, a := range agents {
		tables[n] = append(tables[n], planted{pointer{a.ID, silent()}, ""})
		for range 10 {
			tables[n] = append(tables[n],
				planted{pointer{id(s.random.Uint64()), silent()}, "random"},
				planted{pointer{a.ID + id(s.random.IntN(40)) - 20, silent()}, ""},
				planted{pointer{anyone().ID, silent()}, "random"})
		}
		if n == 0 {
			continue
		}
		holder, held := n, s.random.IntN(n)
		if s.random.IntN(2) == 0 {
			holder, held = held, holder
		}
		link := planted{agents[held].pointer, "random"}
		link.ID = []id{link.ID, link.ID, anyone().ID, id(s.random.Uint64())}[s.random.IntN(4)]
		tables[holder] = append(tables[holder], link)
	}
	s.router.blackout.Store(true)
	time.Sleep(2*linkQueue + linkDelay + linkJitter)
	each(agents, func(n int, a *agent) {
		s.count("table replaced by garbage", a.ID)
		got, err := call(http.MethodPut, a.api, "/v1/debug/pointers", map[string]any{"mode": "replace", "pointers": tables[n]}, nil)
		if got.code != http.StatusOK {
			s.saw("API", "%v took no garbage: code %d, %v", a.ID, got.code, err)
		}
	})
	s.router.blackout.Store(false)
}
