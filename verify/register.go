//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// register has two control centers retire dead gateways, through a crash, an empty disk and a cut. Both must always come to the true list.
func (s *schedule) register() {
	const cutTime = 12 * time.Second
	d := s.draft(s.random)
	site := d.adjacent(3)
	here, there, dead := d.scattered(1)[0], site[0], d.scattered(4)
	defer s.makeCenters(here, there)()
	check := func(when string, retired ...id) { s.awaitLists(when, retired, here, there) }
	returnFirst, returnOthers := s.blackOut(dead[0]), s.blackOut(dead[1:]...)
	check("after four deaths")

	s.decide(here, "--retire", dead[:3]...)
	s.blackOut(here)()
	check("after three retirements, and then a crash", dead[:3]...)

	s.decide(there, "--unretire", dead[2])
	check("after an undoing at the other center", dead[:2]...)
	s.restartNow(there, emptyDisk)
	check("after the loss of a disk", dead[:2]...)

	returnFirst()
	s.awaitJoins(dead[:1])
	returnFirst = s.blackOut(dead[0])
	check("after a retired gateway has run for a moment", dead[1])

	sides := map[id]int{}
	for _, i := range site {
		sides[i] = farSide
	}
	heal := s.cut(sides, parts(s.liveIDs(), sides, nil))
	s.decide(here, "--retire", dead[3])
	s.decide(there, "--unretire", dead[1])
	time.Sleep(cutTime)
	heal()
	check("after decisions on both sides of a cut", dead[3])

	returnFirst()
	returnOthers()
	check("after all have returned")
}

func (s *schedule) decide(center id, flag string, about ...id) {
	for _, i := range about {
		s.count("outage "+flag, i)
		s.expectExit(s.agent(center).api, fmt.Sprintf("outage %s %v", flag, i), 0, "")
	}
}

// blackOut kills gateways, which later return as they were.
func (s *schedule) blackOut(victims ...id) (bringBack func()) {
	slots := make([]int, len(victims))
	each(victims, func(n int, i id) {
		slots[n] = s.agent(i).slot
		s.takeDown(i, syscall.SIGKILL)
	})
	return func() { each(victims, func(n int, i id) { s.bringBack(i, slots[n], keptDisk, s.agent(s.hot).slot) }) }
}

func (s *schedule) restartNow(i id, disk string) {
	slot := s.agent(i).slot
	s.takeDown(i, syscall.SIGTERM)
	s.bringBack(i, slot, disk, s.agent(s.hot).slot)
}

// makeCenters restarts gateways with a standing picture of the whole fleet. At the end, their histories join the record.
func (s *schedule) makeCenters(centers ...id) (end func()) {
	restart := func(pictured []id) {
		s.locked(func() { s.centers = pictured })
		each(centers, func(_ int, i id) { s.restartNow(i, keptDisk) })
	}
	restart(centers)
	s.awaitLists("at first", nil, centers...)
	return func() {
		for _, i := range centers {
			events := s.replay(i)
			s.locked(func() { s.running[i].History = events })
		}
		restart(nil)
	}
}

// await gives a fault the 30 s of P4 to end.
func (f *fleet) await(promise, when string, fault func() string) {
	for deadline := f.now() + quietTime; ; time.Sleep(surveyGap) {
		late, found := f.now() > deadline, fault()
		if found == "" {
			return
		}
		if late {
			f.saw(promise, "%v %s: %s", quietTime, when, found)
			return
		}
	}
}

// awaitLists demands of each center a complete outage list of just those that are off and not retired, and a history that adds up to it.
func (f *fleet) awaitLists(when string, retired []id, centers ...id) {
	each(centers, func(_ int, center id) {
		f.await("outage list", when, func() string {
			output, err := exec.Command(f.program, "outage", "0/0", "--json", "--timeout", "1s", "--api", f.agent(center).api).Output()
			var list struct{ Dark []struct{ Gateway pointer } }
			if err != nil || json.Unmarshal(output, &list) != nil {
				return fmt.Sprintf("%v has no complete list: %v", center, err)
			}
			var listed []id
			for _, dark := range list.Dark {
				listed = append(listed, dark.Gateway.ID)
			}
			if want, replayed := f.dark(retired), darkAfter(f.replay(center)); !slices.Equal(listed, want) || !slices.Equal(replayed, want) {
				return fmt.Sprintf("%v are dark, but %v lists %v, and its history adds up to %v", want, center, listed, replayed)
			}
			return ""
		})
	})
}

// dark returns, in order, those that were once acknowledged, and are neither running nor retired.
func (f *fleet) dark(retired []id) (ids []id) {
	f.locked(func() {
		for _, l := range f.rec.Lives {
			if l.Serves.From != never && f.running[l.ID] == nil && !slices.Contains(retired, l.ID) {
				ids = append(ids, l.ID)
			}
		}
	})
	slices.Sort(ids)
	return slices.Compact(ids)
}
