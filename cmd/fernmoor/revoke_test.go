package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// enrolled returns an office with the authority "old", and a fleet of so many whose ids, folders and places are the same.
func enrolled(t *testing.T, size int) *office {
	o := newOffice(t)
	o.expect(0, "", "authority init --dir old")
	for id := range size {
		o.expect(0, "", "enroll --authority old --id %d --out %[1]d", id)
		o.start(fmt.Sprint(id))
	}
	for id, p := range o.agents {
		o.awaitFound(o.agents[0], fmt.Sprint(id), p)
	}
	return o
}

// trustBoth is step 2 of replacing the authority.
func (o *office) trustBoth(places ...int) {
	for _, i := range places {
		o.sh(fmt.Sprint("cp new/ca.crt ", i))
		o.restart(i)
	}
}

func (o *office) awaitRevocations(p *process, want int) {
	o.t.Helper()
	nodetest.Eventually(o.t, fmt.Sprint("it holds ", want, " revocations"), func() bool {
		_, list := send(plainClient, p.request(o.t, "GET /v1/revocations", ""))
		return strings.Count(list, "signature") == want
	})
}

func TestRevocationsThroughAnAgentAmongThemReachTheFleet(t *testing.T) {
	o := enrolled(t, 3)
	ids := o.sh("seq -f %016.0f 101 120 | tee feeder.csv")
	o.expect(0, "", "enroll --authority old --inventory feeder.csv --out feeder")
	o.expect(3, "among the revoked", "revoke 2 %s --authority old --api %s", ids, o.agents[2].API)
	o.awaitRevocations(o.agents[0], 21)
	o.expect(0, "revoked: 21", "revoke 2 %s --authority old --api %s", ids, o.agents[1].API)
}

func TestAConfirmedRevocationIsOnOtherDisks(t *testing.T) {
	o := enrolled(t, 3)
	o.expect(0, "", "enroll --authority old --id 9 --out 9")
	o.expect(0, "", "revoke 9 --authority old --api %s", o.agents[0].API)
	for _, p := range o.agents {
		must(t, p.Process.Kill())
		_ = p.Wait()
	}
	o.awaitRevocations((&process{}).run(t, nil, o.agents[1].Args[1:]...), 1)
}

func TestAnAgentThatHasJustLostItsFleetConfirmsNothing(t *testing.T) {
	o := enrolled(t, 3)
	o.expect(0, "", "authority init --dir new --replaces old")
	o.trustBoth(0)
	for _, p := range o.agents[1:] {
		must(t, p.Process.Kill())
	}
	o.expect(3, "has taken the revocations", "revoke 2 --authority old --api %s", o.agents[0].API)
	o.awaitRevocations(o.agents[0], 1)

	o.sh("cp new/ca.crt 1")
	o.agents = o.agents[2:]
	o.expect(3, "nothing has changed", "revoke --renew --authority new --api %s", o.start("1").API)
	o.expect(3, "nothing has changed", "revoke --fleet-key --authority new --api %s", o.agents[1].API)
	o.awaitRevocations(o.agents[1], 0)
}

func TestARefusalByOneOfTwoAgentsDoesNotSayThatNothingIsRevoked(t *testing.T) {
	o := enrolled(t, 3)
	o.expect(0, "", "authority init --dir other")
	o.expect(0, "", "enroll --authority other --id 9 --out 9")
	first := o.agents[0]
	o.agents = nil
	if said := o.expect(4, "may take effect", "revoke 2 --authority old --api %s,%s", first.API, o.start("9").API); strings.Contains(said, "nothing") {
		t.Error(said)
	}
}

func TestNoRevocationSplitsAFleetWhoseAuthorityIsBeingReplaced(t *testing.T) {
	o := enrolled(t, 4)
	o.expect(0, "", "authority init --dir new --replaces old")
	o.trustBoth(0, 1)
	o.sh("mv old/ca.key lost.key")
	api := o.agents[0].API
	o.expect(2, "0000000000000002 does not trust", "revoke 3 --authority new --api %s", api)
	o.expect(2, "does not trust", "revoke --renew --authority new --api %s", api)
	o.awaitRevocations(o.agents[0], 0)

	// The stolen one has no say, and its spare of step 2 goes with it.
	o.trustBoth(2)
	o.sh("cp lost.key old/ca.key")
	o.expect(0, "", "enroll --authority old --id 3 --out spare")
	o.sh("rm old/ca.key")
	o.expect(0, "revoked: 2", "revoke 3 --authority new --api %s", api)
	must(t, o.agents[3].Process.Signal(syscall.SIGTERM))
	o.expect(0, "anew: 0", "revoke --renew --authority new --api %s", api)
	o.sh("mv lost.key old/ca.key")
	o.expect(2, "has been replaced", "revoke 2 --authority old --api %s", api)
	o.expect(2, "has been replaced", "revoke 2 --force --authority old --api %s", api)
}

func TestARevocationDuringStepTwoSparesADarkGateway(t *testing.T) {
	o := enrolled(t, 3)
	o.expect(0, "", "enroll --authority old --id 8 --out 8")
	o.expect(0, "", "enroll --authority old --id 9 --out 9")
	o.expect(0, "", "authority init --dir new --replaces old")
	dark := o.agents[2]
	must(t, dark.Process.Signal(syscall.SIGTERM))
	must(t, dark.Wait())
	o.trustBoth(0, 1)
	o.expect(0, "revoked: 1", "revoke 9 --authority new --api %s", o.agents[0].API)

	// The new authority enrolls ahead of step 4.
	o.expect(0, "", "enroll --authority new --id 7 --out 7")
	o.expect(0, "revoked: 1", "revoke 8 --authority new --api %s", o.agents[0].API)
	o.expect(4, "only until step 5", "revoke 7 --authority new --api %s", o.agents[0].API)
	o.agents[2] = (&process{}).run(t, nil, dark.Args[1:]...)
	o.awaitRevocations(o.agents[2], 3)
	o.awaitFound(o.agents[0], "2", o.agents[2])

	o.trustBoth(2)
	o.expect(0, "anew: 3", "revoke --renew --authority new --api %s", o.agents[0].API)
	o.expect(0, "revoked: 1", "revoke 7 --authority new --api %s", o.agents[0].API)
}

func TestHalfAFleetRenewsNothing(t *testing.T) {
	o := enrolled(t, 7)
	o.expect(0, "", "authority init --dir new --replaces old")
	o.trustBoth(0, 1, 2, 3)
	o.agents[0].await(t, "GET /metrics", "", "fernmoor_roster_ids 7")
	for _, p := range o.agents[4:] {
		must(t, p.Process.Signal(syscall.SIGTERM))
		must(t, p.Wait())
	}
	o.expect(3, "nothing has changed", "revoke --renew --authority new --api %s", o.agents[0].API)
	o.awaitRevocations(o.agents[0], 0)
}

func TestARevocationByAnotherAuthorityEndsOnlyTheKeyFileOfItsTime(t *testing.T) {
	o := newOffice(t)
	for _, name := range []string{"bench", "fleet"} {
		o.sh("echo " + strings.TrimSpace(o.expect(0, "", "keygen")) + " > " + name + ".key")
		o.expect(0, "", "authority init --dir %s", name)
		o.expect(0, "", "enroll --authority %s --id 1 --out %[1]s1", name)
		o.expect(0, "", "enroll --authority %s --id 2 --out %[1]s2", name)
	}
	o.awaitFound(o.start("bench1", "--key-file", o.dir+"/bench.key"), "2", o.start("bench2", "--key-file", o.dir+"/bench.key"))
	o.expect(0, "", "revoke --fleet-key --authority bench --api %s", o.agents[0].API)
	for i, key := range []string{"bench", "fleet"} {
		old := o.agents[i]
		must(t, old.Process.Signal(syscall.SIGTERM))
		must(t, old.Wait())
		p := (&process{}).run(t, nil, append(old.Args[1:], "--credentials", fmt.Sprint(o.dir, "/fleet", i+1), "--key-file", o.dir+"/"+key+".key")...)
		nodetest.Eventually(t, "only the fleet's key is in use", func() bool {
			_, status := send(plainClient, p.request(t, "GET /v1/status", ""))
			return strings.Contains(status, "fleet_key_in_use") == (key == "fleet")
		})
	}
}

func TestAKeyFileIsNotEndedUnderAGatewayOfAnotherAuthority(t *testing.T) {
	o := newOffice(t)
	o.sh("echo " + strings.TrimSpace(o.expect(0, "", "keygen")) + " > fleet.key")
	o.expect(0, "", "authority init --dir ca")
	o.expect(0, "", "authority init --dir trial")
	for id, authority := range []string{"ca", "ca", "ca", "trial"} {
		o.expect(0, "", "enroll --authority %s --id %d --out %[2]d", authority, id)
		o.start(fmt.Sprint(id), "--key-file", o.dir+"/fleet.key")
	}
	for id, p := range o.agents {
		o.awaitFound(o.agents[0], fmt.Sprint(id), p)
	}
	o.expect(2, "0000000000000003 does not trust", "revoke --fleet-key --authority ca --api %s", o.agents[0].API)
	o.expect(0, "Only certificates", "revoke --fleet-key --force --authority ca --api %s", o.agents[0].API)
}

// Its word is true of itself, but no other gateway has the file.
func TestASecondThiefWithAKeyFileCannotCoverForTheFirst(t *testing.T) {
	for _, how := range []string{"2 3", "2 --force"} {
		t.Run(how, func(t *testing.T) {
			o := enrolled(t, 4)
			o.sh("echo " + strings.TrimSpace(o.expect(0, "", "keygen")) + " > feigned.key")
			o.restart(3, "--key-file", o.dir+"/feigned.key")
			o.agents[0].await(t, "GET /v1/status", "", "fleet_key_in_use")
			o.expect(2, "as 0000000000000003 says", "revoke 2 --authority old --api %s", o.agents[0].API)
			o.awaitRevocations(o.agents[0], 0)
			o.expect(0, "Certificates revoked", "revoke %s --authority old --api %s", how, o.agents[0].API)
			o.awaitShutOut(o.agents[1], "2", o.agents[2], "revoked")
		})
	}
}

func TestForceOverrulesAGatewayThatDistrustsTheAuthority(t *testing.T) {
	o := enrolled(t, 4)
	o.expect(0, "", "enroll --authority old --id 9 --out 9")
	o.expect(0, "", "authority init --dir new --replaces old")
	o.trustBoth(0, 1, 2)
	o.expect(0, "revoked: 1", "revoke 9 --force --authority new --api %s", o.agents[0].API)
}

// On a slow link the lookup ran out of time, which passed for proof that the gateway was gone.
func TestAWrongSerialIsNotConfirmedIfTheLookupIsRefused(t *testing.T) {
	o := enrolled(t, 3)
	agent := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: o.agents[0].API})
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/lookups" && !strings.HasPrefix(r.URL.Path, "/v1/gateways") {
			agent.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = fmt.Fprint(w, `{"status":"retry","reason":"no answer in time"}`)
	}))
	defer slow.Close()
	o.expect(3, "the check that the gateways are gone has failed", "revoke 2 --serial 7 --timeout 5s --authority old --api %s", slow.Listener.Addr())
	o.expect(4, "still runs", "revoke 2 --serial 7 --authority old --api %s", o.agents[0].API)
}

func TestRevocationsOutlastTheirRevoker(t *testing.T) {
	o := underOwnCA(t)
	o.expect(0, "", "revoke 3 --serial 7 --authority old --api %s", o.agents[0].API)

	// The gateways are given the new certificate in place of the old, with no renewal before.
	o.expect(0, "at the top", "authority init --request --dir new --replaces old")
	o.sh(signAsOwnCA + "-set_serial 2 -in new/revoker.csr -out new.crt; cat new.crt old/ca.crt > new/ca.crt; cat new.crt root.crt | tee 0/ca.crt 1/ca.crt 2/ca.crt")
	o.restart(0)
	o.restart(1)
	o.awaitRevocations(o.agents[0], 1)
	o.expect(0, "anew: 1", "revoke --renew --authority new --api %s", o.agents[0].API)
	o.awaitFound(o.agents[0], "2", o.start("2"))
}
