package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
)

// district is a fleet with certificates. Its healthy gateways share a machine, and each that is to fail has its own.
type district struct {
	*office
	router, station *machine
	center, other   *machine
	subnets         int
}

const (
	stationAddress = "10.1.0.2"
	healthyMembers = 22
)

func newDistrict(t *testing.T) *district {
	needs(t, "nft")
	d := &district{office: newOffice(t), router: newRouter(t), station: newMachine(t), subnets: 1}
	d.station.uplink(d.router, 1)
	d.expect(0, "", "authority init --dir ca")
	d.expect(0, "", "authority init --dir foreign")
	d.expect(0, "", "authority init --dir second --replaces ca")
	inStation := func(id fernmoor.ID, port int, args ...string) *machine {
		m := *d.station
		d.run(&m, id, "ca", append(args, "--listen", fmt.Sprint(stationAddress, ":", port))...)
		return &m
	}
	d.center = inStation(0x0101<<48, 7470, "--picture", "0/0")
	for i := range healthyMembers {
		d.other = inStation(fernmoor.ID(0x0101+i%11)<<48|fernmoor.ID(0x100+i), 7500+i, firstAsSeed...)
	}
	for site := range 2 {
		inStation(hostid.Reserved.From+fernmoor.ID(site), 7480+site, append(firstAsSeed, "--host")...)
	}
	return d
}

// run enrolls a gateway anew, and starts it with the data folder that it had, if any.
func (d *district) run(m *machine, id fernmoor.ID, authority string, args ...string) {
	p, credentials := &process{dir: d.t.TempDir()}, filepath.Join(d.t.TempDir(), "credentials")
	if m.agent != nil {
		p.dir = m.agent.dir
	}
	d.expect(0, "", "enroll --authority %s --id %s --out %s", authority, id, credentials)
	args = append([]string{"agent", "--credentials", credentials, "--api", "127.0.0.1:0", "--data", p.path("data"), "--log-format", "json"}, args...)
	p.Cmd = program(d.t, nil, args...)
	p.Stderr, m.id, m.agent = p, id, p
	must(d.t, m.inside(p.Start))
	p.follow(d.t)
}

// victim is a gateway on a machine of its own.
type victim struct {
	*machine
	d    *district
	args []string
}

func (d *district) add(id fernmoor.ID, leaf bool) *victim {
	v := &victim{newMachine(d.t), d, firstAsSeed}
	if leaf {
		v.args = []string{"--leaf", "--keepalive", "10s", "--seed", stationAddress + ":7480", "--seed", stationAddress + ":7481"}
	}
	d.subnets++
	v.uplink(d.router, d.subnets)
	v.sh("sysctl -qw net.ipv4.icmp_ratelimit=0") // That limit is for each caller's address, and here all callers share one.
	d.run(v.machine, id, "ca", v.args...)
	return v
}

func (v *victim) end(signal syscall.Signal) {
	_ = v.agent.Process.Signal(signal) // It may have ended.
	_ = v.agent.Wait()
}

func (v *victim) restart(authority string) {
	v.end(syscall.SIGTERM)
	v.d.run(v.machine, v.id, authority, v.args...)
}

func (v *victim) filter(rule string, hooks ...string) {
	for _, hook := range hooks {
		v.sh("nft 'add table inet f; add chain inet f %s { type filter hook %[1]s priority 0; }; add rule inet f %[1]s meta l4proto udp %s'", hook, rule)
	}
}

func (v *victim) cutPower() {
	v.filter("drop", "input", "output")
	v.end(syscall.SIGKILL)
}

func (v *victim) gasp() {
	must(v.t, v.agent.Process.Signal(syscall.SIGPWR))
	v.agent.awaitLog(v.t, "said goodbye")
	v.cutPower()
}

func (v *victim) revoke() {
	v.d.station.sh("cd %s; %s=1 %s revoke %s --authority ca --api %s", v.d.dir, asProgram, self(v.t), v.id, v.d.center.agent.API)
}

func (v *victim) replaceBehindFirewall() {
	v.revoke()
	v.filter("drop", "input")
	v.restart("ca")
}

func self(t *testing.T) string {
	path, err := filepath.Abs(program(t, nil).Path)
	must(t, err)
	return path
}

func (v *victim) awaitReturn() {
	machines{v.machine}.awaitJoins()
	within(v.t, time.Minute, "the return of "+v.id.String(), func() bool { return v.d.center.why(v.id).State == directory.PresenceRunning })
}

func (m *machine) why(id fernmoor.ID) (why fernmoor.Why) {
	body := m.get("/v1/gateways/" + id.String() + "/why")
	if err := json.Unmarshal([]byte(body), &why); err != nil {
		m.t.Errorf("why %s: %s", id, body)
	}
	return why
}

// mishap is what happens to a gateway, and what is to be said of it in the end. No other cause may be named meanwhile, but for one that has been true.
type mishap struct {
	name         string
	leaf         bool
	happen       func(*victim)
	cause, guess directory.Cause
	evidence     directory.EvidenceKind
	earlier      directory.Cause
}

var mishaps = []mishap{
	{name: "crash", happen: func(v *victim) { v.end(syscall.SIGKILL) }, guess: directory.CauseCrash, evidence: directory.EvidencePortClosed},
	{name: "power cut", happen: (*victim).cutPower, evidence: directory.EvidenceHeard},
	{name: "last gasp", happen: (*victim).gasp, cause: directory.CausePowerCut, evidence: directory.EvidenceLastGasp},
	{name: "clean stop", happen: func(v *victim) { v.end(syscall.SIGTERM) }, cause: directory.CauseStopped, evidence: directory.EvidenceGoodbye},
	{
		name: "firewall inward", happen: func(v *victim) { v.filter("drop", "input") },
		cause: directory.CauseUnreachable, guess: directory.CauseFirewall, evidence: directory.EvidenceCall,
	},
	{name: "firewall both ways", happen: func(v *victim) { v.filter("drop", "input", "output") }, evidence: directory.EvidenceHeard},
	{
		name: "wrong authority", happen: func(v *victim) { v.restart("foreign") },
		guess: directory.CauseWrongAuthority, evidence: directory.EvidenceRefused, earlier: directory.CauseStopped,
	},
	{
		name: "an authority that only it trusts", happen: func(v *victim) { v.restart("second") },
		guess: directory.CauseWrongAuthority, evidence: directory.EvidenceRefused, earlier: directory.CauseStopped,
	},
	{name: "fading signal", happen: fade, guess: directory.CauseWeakSignal, evidence: directory.EvidenceLoss},
	{name: "revocation", happen: (*victim).revoke, cause: directory.CauseRevoked, evidence: directory.EvidenceRevocation},
	{name: "a spare that loses power after a revocation", evidence: directory.EvidenceRevocation, happen: func(v *victim) {
		v.revoke()
		v.restart("ca")
		v.awaitReturn()
		v.cutPower()
	}},
	{
		name: "a spare behind a firewall", happen: (*victim).replaceBehindFirewall,
		guess: directory.CauseFirewall, evidence: directory.EvidenceGreeting, earlier: directory.CauseRevoked,
	},
	{
		name: "a leaf's spare behind a firewall", leaf: true, happen: (*victim).replaceBehindFirewall,
		evidence: directory.EvidenceGreeting, earlier: directory.CauseRevoked,
	},
	{name: "a crash after a last gasp and a return", guess: directory.CauseCrash, evidence: directory.EvidenceHeard, happen: func(v *victim) {
		must(v.t, v.agent.Process.Signal(syscall.SIGPWR))
		v.agent.awaitLog(v.t, "the power has held")
		v.awaitReturn()
		v.end(syscall.SIGKILL)
	}},
	{name: "a leaf's power cut", leaf: true, happen: (*victim).cutPower, evidence: directory.EvidenceHeard},
	{name: "a leaf's last gasp", leaf: true, happen: (*victim).gasp, cause: directory.CausePowerCut, evidence: directory.EvidenceLastGasp},
	{name: "a leaf's revocation", leaf: true, happen: (*victim).revoke, cause: directory.CauseRevoked, evidence: directory.EvidenceRevocation},
	{
		name: "a leaf's wrong authority", leaf: true, happen: func(v *victim) { v.restart("foreign") },
		guess: directory.CauseWrongAuthority, evidence: directory.EvidenceRefused, earlier: directory.CauseStopped,
	},
}

// fade loses 30% of the datagrams each way, until the gateway warns of that, and then all.
func fade(v *victim) {
	v.filter("numgen random mod 100 lt 30 drop", "input", "output")
	within(v.t, 2*time.Minute, "a warning of the link", func() bool {
		v.get("/v1/gateways?prefix=0/0")
		return v.warns("lossy_link")
	})
	time.Sleep(10 * time.Second)
	v.filter("drop", "input", "output")
}

// judge reports whether an answer is the final one, and fails the test if it names a wrong cause.
func (m mishap) judge(t *testing.T, why fernmoor.Why) bool {
	named := why.Cause != "" && why.Cause != directory.CauseUnknown
	if named && why.Cause != m.cause && why.Cause != m.earlier {
		t.Errorf("%s is put down to %s: %+v", m.name, why.Cause, why)
	}
	if ofLastRun := why.CauseOf == directory.OfLastKnownRun; ofLastRun != (named && why.Cause != directory.CauseUnreachable) {
		t.Errorf("%s: %s is said to explain %q", m.name, why.Cause, why.CauseOf)
	}
	for _, evidence := range why.Evidence {
		if evidence.Claim != (evidence.Kind == directory.EvidenceRefused || evidence.Kind == directory.EvidenceGreeting) {
			t.Errorf("%s: %+v", m.name, evidence)
		}
	}
	shown := slices.ContainsFunc(why.Evidence, func(e directory.Evidence) bool { return e.Kind == m.evidence })
	guessed := m.guess == "" || len(why.Guesses) > 0 && why.Guesses[0].Cause == m.guess
	return why.State == directory.PresenceDark && shown && guessed && (why.Cause == m.cause || m.cause == "" && !named)
}

func TestWhyNamesACauseOrCannotTellAndNeverNamesAWrongOne(t *testing.T) {
	d := newDistrict(t)
	victims := make([]*victim, len(mishaps))
	for i, m := range mishaps {
		victims[i] = d.add(fernmoor.ID(0x0101+i)<<48|7, m.leaf)
	}
	for _, v := range victims {
		v.awaitReturn()
	}
	if why := d.other.why(0x0101<<48 | 0xbad); why.State != directory.PresenceNeverSeen || why.Cause != directory.CauseUnknown {
		t.Errorf("an id that was never seen: %+v", why)
	}
	leaf := victims[len(victims)-1]
	if found, absent := leaf.why(d.center.id), leaf.why(0xbad); found.State != directory.PresenceRunning || absent.State != directory.PresenceDark {
		t.Errorf("a leaf's own agent says %+v and %+v", found, absent)
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, m := range mishaps {
		m.happen(victims[i])
		for _, agent := range []*machine{d.center, d.other} {
			asking.Go(func() {
				began, why := time.Now(), agent.why(victims[i].id)
				for ; !m.judge(t, why) && time.Since(began) < 90*time.Second; why = agent.why(victims[i].id) {
					time.Sleep(time.Second)
				}
				if t.Logf("%s, at %s: %v", m.name, agent.id, time.Since(began).Round(time.Millisecond)); !m.judge(t, why) {
					t.Errorf("%s, at %s: %+v", m.name, agent.id, why)
				}
			})
		}
	}
	asking.Wait()
	// What is said must also last.
	for i, m := range mishaps {
		why := d.other.why(victims[i].id)
		// The revocations change the group key, after which the own word of a gateway that is outside can no longer be read.
		if why.Cause == directory.CauseUnknown && m.cause == directory.CauseUnreachable {
			m.cause = ""
		}
		if !m.judge(t, why) {
			t.Errorf("%s, later: %+v", m.name, why)
		}
		t.Logf("%s:\n%s", m.name, d.station.sh("%s=1 %s why %s --api %s || [ $? = 3 ]", asProgram, self(t), victims[i].id, d.center.agent.API))
	}
}

func TestWhyDoesNotTakeTheEndOfARunForTheCauseOfAnAbsenceBeyondACut(t *testing.T) {
	d := newDistrict(t)
	const feeder = 0x0104 << 48
	gasping, stopping, alone := d.add(feeder|7, false), d.add(feeder|8, false), d.add(0x0109<<48|7, false)
	cutOff := []*victim{gasping, stopping, alone, d.add(feeder|6, false), d.add(feeder|9, false), d.add(feeder|10, false)}
	for _, v := range cutOff {
		v.awaitReturn()
	}
	await := func(v *victim, what string, holds func(fernmoor.Why) bool) {
		t.Helper()
		for _, agent := range []*machine{d.center, d.other} {
			var why fernmoor.Why
			t.Cleanup(func() { t.Logf("%s at %s: %+v, %+v", what, agent.id, why, why.Feeder) })
			within(t, 30*time.Second, fmt.Sprint(what, " at ", agent.id), func() bool {
				why = agent.why(v.id)
				return why.State == directory.PresenceDark && !why.Partitioned && holds(why)
			})
		}
	}
	endedBy := func(cause directory.Cause) func(fernmoor.Why) bool {
		return func(why fernmoor.Why) bool { return why.Cause == cause && why.CauseOf == directory.OfLastKnownRun }
	}
	onlyGuesses := func(cause directory.Cause) func(fernmoor.Why) bool {
		return func(why fernmoor.Why) bool {
			return why.Cause == directory.CauseUnknown && len(why.Guesses) > 1 && why.Guesses[0].Cause == cause && why.Guesses[1].Cause == directory.CauseCutOff
		}
	}
	gasping.gasp()
	alone.gasp()
	stopping.end(syscall.SIGTERM)
	await(gasping, "a last gasp", endedBy(directory.CausePowerCut))
	await(stopping, "a goodbye", endedBy(directory.CauseStopped))

	time.Sleep(10 * time.Second) // The others outlive them.
	for _, v := range cutOff {
		v.filter("drop", "input", "output")
	}
	for _, v := range []*victim{gasping, stopping, alone} {
		v.restart("ca")
	}
	await(gasping, "a start beyond a cut after a last gasp", onlyGuesses(directory.CausePowerCut))
	await(stopping, "a start beyond a cut after a goodbye", onlyGuesses(directory.CauseStopped))
	// Nothing shows that this one is cut off, so the report must be true either way.
	await(alone, "a start behind its own dead link", endedBy(directory.CausePowerCut))
	said := d.station.sh("%s=1 %s why %s --api %s", asProgram, self(t), alone.id, d.center.agent.API)
	if !strings.Contains(said, "power cut (of its last known run)") || !strings.Contains(said, "one that nobody hears would not show") {
		t.Errorf("the command says:\n%s", said)
	}
}
