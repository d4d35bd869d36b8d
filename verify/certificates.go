//go:build linux

package main

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	// A revocation is in force within revokedWithin, and the key that its gateway had is useless within rekeyedWithin.
	revokedWithin, rekeyedWithin = 10 * time.Second, 60 * time.Second
)

func (f *fleet) authority() string { return filepath.Join(f.dir, "authority") }

func (f *fleet) credentials(i id) string { return filepath.Join(f.dir, "credentials", i.String()) }

func (f *fleet) administer(args ...string) {
	if output, err := exec.Command(f.program, args...).CombinedOutput(); err != nil {
		f.saw("command", "fernmoor %v: %v: %.200s", args, err, output)
	}
}

// identity returns the flags that tell an agent who it is. With certificates, it enrolls one that has none.
func (f *fleet) identity(i id) []string {
	if !f.certified {
		return []string{"--id", i.String(), "--key-file", f.keyFile()}
	}
	if _, err := os.Stat(f.credentials(i)); err != nil {
		f.administer("enroll", "--authority", f.authority(), "--id", i.String(), "--out", f.credentials(i))
	}
	return []string{"--credentials", f.credentials(i)}
}

// theft revokes a gateway that goes on running, while another is off. A spare then takes its id.
func (s *schedule) theft() {
	d := s.draft(s.random)
	stolen, others := s.agent(d.scattered(1)[0]), d.scattered(1)
	returnOthers, oldKeys := s.blackOut(others...), keysOf(stolen)
	s.scan(100*time.Millisecond, rekeyedWithin, func() func() {
		return s.asking("near trouble", d.left, []question{lookup, listFeeder, streamed(listFeeder)}[s.random.IntN(3)], stolen.ID)
	})
	s.expectWarning(stolen.ID, rekeyedWithin, "its revocation", "revoked")
	s.impose(stolen, revoked, rekeyedWithin, func(on bool) {
		if on {
			s.administer("revoke", stolen.ID.String(), "--authority", s.authority(), "--api", s.agent(s.hot).api)
			time.Sleep(revokedWithin)
			return
		}
		each(s.live(), func(_ int, a *agent) {
			if a != stolen && slices.ContainsFunc(keysOf(a), func(key string) bool { return slices.Contains(oldKeys, key) }) {
				s.saw("revocation", "%v still takes a key that %v had, after %v", a.ID, stolen.ID, rekeyedWithin)
			}
		})
		s.takeDown(stolen.ID, syscall.SIGKILL)
	})
	if len(oldKeys) == 0 {
		s.saw("API", "%v showed no key", stolen.ID)
	}
	s.must(os.RemoveAll(s.credentials(stolen.ID)))
	s.bringBack(stolen.ID, stolen.slot, emptyDisk, s.agent(s.hot).slot)
	returnOthers()
}

func keysOf(a *agent) []string {
	var status struct{ Keys []string }
	_, _ = call(http.MethodGet, a.api, "/v1/status", nil, &status) // The survey finds one that does not answer.
	return status.Keys
}
