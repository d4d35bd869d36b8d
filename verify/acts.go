//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"
)

// act is a phase that is yet to be played.
type act struct {
	phase
	deal func(*schedule)
	// afterRepair, if set, is played once the fleet is exact again.
	afterRepair func(*schedule, phase)
	// stream, unless zero, numbers the act's own random choices. Such an act needs no earlier one but the cold start.
	stream            uint64
	needsCertificates bool
	// alone: it needs no earlier act either, though it draws on from them.
	alone bool
	// always: --only cannot leave it out. onRequest: only that plays it.
	always, onRequest bool
}

var acts = []act{
	{phase: phase{Name: "cold start", Founds: true}, deal: (*schedule).boot, always: true},
	{phase: phase{Name: "churn"}, deal: (*schedule).churn},
	{phase: phase{Name: "arrivals"}, deal: (*schedule).arrivals},
	{phase: phase{Name: "cut links"}, deal: (*schedule).cuts},
	{phase: phase{Name: "poor links"}, deal: (*schedule).poorLinks},
	{phase: phase{Name: "trouble"}, deal: (*schedule).trouble},
	{phase: phase{Name: "partition", Merges: true}, deal: (*schedule).partition, alone: true},
	{phase: phase{Name: "garbage", Merges: true, Junk: true}, deal: (*schedule).garbage, afterRepair: (*schedule).restAndProbe, alone: true},
	{phase: phase{Name: "stalls"}, deal: (*schedule).stalls, stream: 11},
	{phase: phase{Name: "center", Merges: true}, deal: (*schedule).cutCenterOff, stream: 12},
	{phase: phase{Name: "district"}, deal: (*schedule).blockDistrict, stream: 18},
	{phase: phase{Name: "history"}, deal: (*schedule).history, stream: 15},
	{phase: phase{Name: "forwarder"}, deal: (*schedule).forward, stream: 19},
	{phase: phase{Name: "site"}, deal: (*schedule).site, stream: 20},
	{phase: phase{Name: "register", Merges: true}, deal: (*schedule).register, stream: 16},
	{phase: phase{Name: "theft"}, deal: (*schedule).theft, stream: 17, needsCertificates: true},
	{phase: phase{Name: "merge", Merges: true, Junk: true}, deal: (*schedule).merge, afterRepair: (*schedule).stayMerged, stream: 13},
	{phase: phase{Name: "mixed links"}, deal: (*schedule).stormOnMixedLinks, afterRepair: (*schedule).rest, stream: 14},
}

// chooseActs returns the cold start and the acts that --only names, or all if it is empty.
func chooseActs(o options) ([]act, error) {
	acts := slices.Clone(acts)
	if o.leaves > 0 {
		acts = append(acts[:1], leafActs...)
	}
	acts = slices.DeleteFunc(acts, func(a act) bool { return a.needsCertificates && !o.certified })
	if o.only == "" {
		return slices.DeleteFunc(acts, func(a act) bool { return a.onRequest }), nil
	}
	var alone []string
	for _, a := range acts {
		if a.always || a.stream != 0 || a.alone {
			alone = append(alone, a.Name)
		}
	}
	wanted := strings.Split(o.only, ",")
	for _, name := range wanted {
		if !slices.Contains(alone, name) {
			return nil, fmt.Errorf("--only takes any of %q, not %q", alone, name)
		}
	}
	return slices.DeleteFunc(acts, func(a act) bool { return !a.always && !slices.Contains(wanted, a.Name) }), nil
}

// playActs ends at the first phase that is not repaired, as the later ones assume a whole fleet. An interrupt ends it after the present one.
func (s *schedule) playActs(chosen []act) {
	defer s.scans.Wait()
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	defer func() {
		for _, left := range chosen[len(s.rec.Phases):] {
			s.rec.Unplayed = append(s.rec.Unplayed, left.Name)
		}
	}()
	for _, next := range chosen {
		if len(interrupts) > 0 {
			return
		}
		p := next.phase
		if len(s.rec.Phases) > 0 {
			p.Faults.From = s.now()
		}
		if next.stream != 0 {
			s.random = rand.New(rand.NewPCG(s.rec.Seed, next.stream))
		}
		s.calm.Store(false)
		next.deal(s)
		s.pending.Wait()
		p.Faults.To = s.now()
		s.awaitRepair(&p)
		s.countMissed()
		s.rec.Phases = append(s.rec.Phases, p)
		if p.Repaired == never {
			return
		}
		fmt.Printf("%-12s  faults %v, exact SKIP+ %.1f s later\n", p.Name, p.Faults, (p.Repaired - p.Faults.To).Seconds())
		s.watchCalm(s.now() + 2*time.Second)
		if next.afterRepair != nil {
			next.afterRepair(s, p)
		}
	}
}

// calmTime is how long requests go on once the fleet has had its 30 s without faults.
const calmTime = 12 * time.Second

// quietFrom is when P4 begins to hold after a phase.
func (p *phase) quietFrom() time.Duration { return max(p.Repaired, p.Faults.To+quietTime) }

func (s *schedule) rest(last phase) {
	s.calm.Store(true)
	s.watchCalm(max(last.quietFrom()+calmTime, last.Repaired+quietTime)) // A warning that the repair raised takes 30 s to end.
}

func (s *schedule) restAndProbe(last phase) {
	s.later((last.quietFrom() - s.now()).Seconds(), s.probeFrozenAgent)
	s.rest(last)
	s.probeInterfaces()
	s.pending.Wait()
	// A request that was sent in the calm must end in it, or the next phase would excuse it.
	s.watchCalm(s.now() + commandTimeout + requestTimeout)
}

// scan sends a request every so often, for a while. Unlike a fault, it does not make its phase last.
func (s *schedule) scan(gap, length time.Duration, draw func() (send func())) {
	began := s.now()
	for after := time.Duration(0); after < length; after += gap {
		send := draw()
		s.scans.Go(func() { s.sleepUntil(began + after); send() })
	}
}

// asking draws a request of a scan.
func (s *schedule) asking(tag string, origins []id, q question, about id) (send func()) {
	const timeout = 5 * time.Second
	origin := s.oneOf(origins)
	return func() {
		if a := s.listener(origin); a != nil {
			r, path := q(a, about)
			r.Tag, r.Timeout = tag, timeout
			s.ask(a, r, path)
		}
	}
}

func (s *schedule) oneOf(ids []id) id { return ids[s.random.IntN(len(ids))] }

// liveIDs are those of the members, in order.
func (f *fleet) liveIDs() (ids []id) {
	for _, a := range f.members() {
		ids = append(ids, a.ID)
	}
	return ids
}
