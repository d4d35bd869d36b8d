package main

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestReplacedRevokesNothingOfAGatewayThatHasNotShownAnotherCertificate(t *testing.T) {
	o := enrolled(t, 3)
	first, away := o.agents[0], o.agents[2]
	serial := away.status(t).Serial
	o.signal(syscall.SIGKILL, o.agents[2:])
	nodetest.Eventually(t, "the command takes it for dark", func() bool {
		code, said := o.try("revoke 2 --serial %s --replaced --authority old --api %s", serial, first.API)
		if code != 2 && code != 3 {
			t.Fatalf("exit %d: %s", code, said)
		}
		return code == 2 && strings.Contains(said, "does not run")
	})
	o.awaitRevocations(first, 0)
}

// awaitStatus repeats 'authority status' until it exits with a code, and says some text.
func (o *office) awaitStatus(code int, text string) {
	o.t.Helper()
	var said string
	defer func() { o.t.Log(said) }()
	nodetest.Eventually(o.t, "the status says "+text, func() bool {
		var exited int
		exited, said = o.try("authority status --dir new --api %s", o.agents[0].API)
		return exited == code && strings.Contains(said, text)
	})
}

func TestStepThreeStaysNextUntilTheUnlistedAreAdoptedOrDropped(t *testing.T) {
	for _, choice := range []string{"--adopt", "--drop"} {
		t.Run(choice, func(t *testing.T) {
			o := enrolled(t, 2)
			o.sh("cp -r old copy")
			o.expect(0, "", "enroll --authority copy --id 9 --out 9")
			o.expect(0, "", "revoke 9 --authority copy --api %s", o.agents[0].API)
			o.expect(0, "", "authority init --dir new --replaces old")
			o.trustBoth(0, 1)
			o.expect(4, "--adopt", "revoke --renew --authority new --api %s", o.agents[0].API)
			o.awaitStatus(0, "Next is step 3")
			o.expect(0, "", "revoke --renew %s --authority new --api %s", choice, o.agents[0].API)
			o.awaitStatus(0, "Next is step 4")
		})
	}
}

func TestAuthorityStatusExpectsTheDarkSpareOfAnotherCopy(t *testing.T) {
	o := enrolled(t, 3)
	o.restart(0, "--picture", "0/0")
	center := o.agents[0]
	o.sh("cp -r old copy")
	o.expect(0, "", "revoke 2 --authority old --api %s", center.API)
	revoked := time.Now()
	o.signal(syscall.SIGKILL, o.agents[2:])
	o.agents = o.agents[:2]
	o.expect(0, "", "enroll --authority copy --id 2 --out spare")
	spare := o.start("spare")
	o.awaitFound(center, "2", spare)
	center.await(t, "GET /v1/watch/outage?prefix=0/0", "", `"dark":[]`)
	time.Sleep(time.Until(revoked.Add(10 * time.Second))) // A briefer run counts as the revoked one's last moments.
	o.signal(syscall.SIGTERM, o.agents[2:])
	o.expect(0, "", "authority init --dir new --replaces old")
	o.awaitStatus(3, "Not ready: 1")
}

func TestAuthorityStatusDoesNotWaitForAGatewayThatARevokerHasShutOut(t *testing.T) {
	o := underOwnCA(t)
	o.awaitFound(o.agents[0], "2", o.start("2"))
	o.signal(syscall.SIGTERM, o.agents[2:])
	o.agents = o.agents[:2]
	o.expect(0, "", "revoke 2 --serial 7 --authority old --api %s", o.agents[0].API)
	o.beginNewRevoker()
	o.awaitStatus(0, "Next is step 3")
}

func TestAGatewayThatHasMissedAWholeReplacementIsBackAfterAReload(t *testing.T) {
	o := enrolled(t, 2)
	o.expect(0, "", "authority init --dir new")
	o.expect(0, "", "enroll --authority new --id 2 --out 2")
	late := o.start("2")
	o.awaitShutOut(o.agents[0], "2", late, "untrusted_certificate")
	o.expect(0, "", "enroll --authority old --id 2 --out right")
	o.sh("cp right/* 2")
	must(t, late.Process.Signal(syscall.SIGHUP))
	o.awaitFound(o.agents[0], "2", late)
}

func TestARowWithNoNeighborInAnotherAgentConfirmsARevocation(t *testing.T) {
	o := newOffice(t)
	o.expect(0, "", "authority init --dir old")
	o.sh("seq -f %016.0f 1001 1060 > site.csv; (echo id,listen,api; sed 's/$/,127.0.0.1:0,127.0.0.1:0/' site.csv) > rows.csv")
	o.expect(0, "", "enroll --authority old --inventory site.csv --out site")
	site := &process{dir: t.TempDir()}
	site.run(t, nil, "agent", "--gateways", o.dir+"/rows.csv", "--credentials", o.dir+"/site", "--data", site.path("data"),
		"--log-format", "json")
	site.await(t, "GET /readyz", "", "")
	for _, id := range []string{"1", "9"} {
		o.expect(0, "", "enroll --authority old --id %s --out %[1]s", id)
	}
	o.start("1", "--seed", site.Listen).await(t, "GET /readyz", "", "")
	var inner *process
	tries := fernmoor.ID(0)
	nodetest.Eventually(t, "some row is in the fleet, with only rows as its neighbors", func() bool {
		inner, tries = site.apiOf(t, 0x1030+tries%10), tries+1
		status := inner.status(t)
		outside := slices.ContainsFunc(status.Neighbors, func(n fernmoor.Neighbor) bool { return n.ID == 1 })
		return status.Joined && status.Stable && !outside && status.Roster.IDs == 61
	})
	o.expect(0, "revoked: 1", "revoke 9 --authority old --api %s", inner.API)
}
