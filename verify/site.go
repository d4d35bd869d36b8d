//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

const (
	siteGateways = 8
	// siteStep lies between two faults of a site, and siteSteps of them make up its phase.
	siteStep, siteSteps = 8 * time.Second, 6
)

// site moves a row of gateways into one process, which stalls, loses its link and crashes. Each side asks about the other.
func (s *schedule) site() {
	d := s.draft(s.random)
	housed, slots := d.adjacent(siteGateways), map[id]int{}
	for _, i := range housed {
		slots[i] = s.agent(i).slot
	}
	for _, sides := range [][2][]id{{housed, d.left}, {d.left, housed}, {housed, housed}} {
		s.scan(100*time.Millisecond, siteSteps*siteStep, func() func() {
			return s.asking("site", sides[0], []question{lookup, listFeeder, streamed(listFeeder)}[s.random.IntN(3)], s.oneOf(sides[1]))
		})
	}
	each(housed, func(_ int, i id) { s.takeDown(i, syscall.SIGTERM) })
	for _, step := range [siteSteps]func(){
		func() { s.startSite(housed, slots) },
		func() { s.pauseSite(housed) },
		func() { each(housed, func(_ int, i id) { s.hurt(i, severed, 5*time.Second) }) },
		func() { s.stopSite(housed, syscall.SIGKILL) },
		func() { s.startSite(housed, slots) },
		func() { s.stopSite(housed, syscall.SIGTERM) },
	} {
		step()
		time.Sleep(siteStep)
	}
	each(housed, func(_ int, i id) { s.bringBack(i, slots[i], keptDisk, s.agent(s.hot).slot) })
}

// startSite runs gateways in one agent, each with the folder that it had.
func (s *schedule) startSite(housed []id, slots map[id]int) {
	file, rows := filepath.Join(s.dir, "site.csv"), []byte("id,listen,api\n")
	identity := []string{"--key-file", s.keyFile()}
	if s.certified {
		identity = []string{"--credentials", filepath.Dir(s.credentials(housed[0]))}
	}
	cmd := exec.Command("nice", "-n", "15", s.program, "agent", "--gateways", file, "--data", filepath.Dir(s.dataDir(housed[0])),
		"--seed", s.agent(s.hot).Address, identity[0], identity[1])
	var agents []*agent
	for _, i := range housed {
		a := s.newLife(i, slots[i], keptDisk)
		a.cmd, agents = cmd, append(agents, a)
		rows = fmt.Appendf(rows, "%v,%s,%s\n", i, a.Address, a.api)
	}
	s.must(os.WriteFile(file, rows, 0o600))
	s.must(s.launch(cmd, "site"))
	for _, a := range agents {
		s.count("start in an agent of several", a.ID)
		s.admit(a)
	}
}

func (s *schedule) pauseSite(housed []id) {
	s.hurt(housed[0], paused, coveredFade)
	s.locked(func() {
		outages := s.running[housed[0]].Outages
		for _, i := range housed[1:] {
			s.running[i].Outages = append(s.running[i].Outages, outages[len(outages)-1])
		}
	})
}

func (s *schedule) stopSite(housed []id, signal syscall.Signal) {
	var others []*agent
	for _, i := range housed[1:] {
		others = append(others, s.dismiss(i, signal))
	}
	s.takeDown(housed[0], signal)
	s.locked(func() {
		for _, a := range others {
			a.Exists.To = s.now()
		}
	})
}
