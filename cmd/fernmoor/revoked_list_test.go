package main

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
)

func TestAnOldCopyOfTheAuthorityRevokesALaterCertificateButNotTheSpare(t *testing.T) {
	o := enrolled(t, 3)
	o.sh("cp -r old backup")
	o.expect(0, "", "enroll --authority old --id 2 --out running")
	o.expect(0, "", "enroll --authority old --id 2 --out dark")
	o.restart(2, "--credentials", o.dir+"/running")
	o.awaitFound(o.agents[0], "2", o.agents[2])
	o.expect(0, "revoked: 1", "revoke 2 --authority backup --api %s", o.agents[0].API)
	o.expect(0, "", "enroll --authority old --id 2 --out spare")

	o.awaitShutOut(o.agents[1], "2", o.agents[2], "revoked")
	o.agents = o.agents[:2]
	o.awaitShutOut(o.agents[1], "2", o.start("dark"), "revoked")
	o.agents = o.agents[:2]
	o.awaitFound(o.agents[0], "2", o.start("spare"))
	o.awaitRevocations(o.agents[2], 1)
}

// underOwnCA returns an office with the revoker "old", and a fleet of 0 and 1. Up to 4 have certificates, with the serial 7.
func underOwnCA(t *testing.T) *office {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	o := newOffice(t)
	o.expect(0, "", "authority init --request --dir old")
	o.sh(`openssl req -x509 -newkey ed25519 -nodes -keyout root.key -subj /CN=root -out root.crt
		echo basicConstraints=CA:false > leaf.ext
		` + signAsOwnCA + `-set_serial 1 -in old/revoker.csr | cat - root.crt > old/ca.crt`)
	for id := range 5 {
		o.expect(0, "", "enroll --request --id %d --out %[1]d", id)
		o.sh(fmt.Sprintf(signAsOwnCA+"-set_serial 7 -in %d/gateway.csr -out %[1]d/gateway.crt; cp old/ca.crt %[1]d", id))
	}
	o.awaitFound(o.start("0"), "1", o.start("1"))
	return o
}

const signAsOwnCA = "openssl x509 -req -CA root.crt -CAkey root.key -extfile leaf.ext "

// beginNewRevoker does steps 1 and 2 of replacing it.
func (o *office) beginNewRevoker() {
	o.expect(0, "", "authority init --request --dir new --replaces old")
	o.sh(signAsOwnCA + "-set_serial 2 -in new/revoker.csr -out new.crt; cat new.crt old/ca.crt > new/ca.crt")
	o.trustBoth(0, 1)
}

// dropOldRevoker does step 5.
func (o *office) dropOldRevoker() {
	o.sh("cat new.crt root.crt | tee 0/ca.crt 1/ca.crt 2/ca.crt 3/ca.crt 4/ca.crt")
	o.restart(0)
	o.restart(1)
}

func TestOnlyWhatTheOperatorRevokedOutlastsAStolenRevoker(t *testing.T) {
	o := underOwnCA(t)
	o.sh("cp -r old stolen")
	o.expect(0, "", "revoke 2 --serial 7 --authority stolen --api %s", o.agents[0].API)
	o.expect(0, "", "revoke 3 --serial 7 --authority old --api %s", o.agents[0].API)
	o.beginNewRevoker()

	// This one reaches no agent that will return, like one that is given beyond a cut.
	o.sh("cp -r 1 elsewhere")
	fleet := o.agents
	o.agents = nil
	o.expect(3, "", "revoke 4 --serial 7 --force --authority old --api %s", o.start("elsewhere", "--seed", "127.0.0.1:1").API)
	o.signal(syscall.SIGKILL, o.agents)
	o.agents = fleet

	o.expect(4, "does not list: number", "revoke --renew --authority new --api %s", o.agents[0].API)
	o.expect(0, "anew: 0", "revoke --renew --drop --authority new --api %s", o.agents[0].API)
	o.dropOldRevoker()
	o.awaitFound(o.agents[0], "2", o.start("2"))
	o.awaitShutOut(o.agents[0], "3", o.start("3"), "revoked")
	o.awaitShutOut(o.agents[0], "4", o.start("4"), "revoked")
}

func TestTheWorkOfAnotherCopyIsKeptUnlessItIsDropped(t *testing.T) {
	// Only the new revoker's word can be shown to the gateway.
	for _, warning := range []string{"revoked", "untrusted_certificate"} {
		t.Run(warning, func(t *testing.T) {
			o := underOwnCA(t)
			o.sh("cp -r old copy")
			o.expect(0, "", "revoke 2 --serial 7 --authority copy --api %s", o.agents[0].API)
			o.beginNewRevoker()
			o.expect(4, "--adopt", "revoke --renew --authority new --api %s", o.agents[0].API)
			if warning == "revoked" {
				o.expect(0, "anew: 1", "revoke --renew --adopt --authority new --api %s", o.agents[0].API)
			}
			o.dropOldRevoker()
			o.awaitShutOut(o.agents[0], "2", o.start("2"), warning)
		})
	}
}

func TestAFolderWithNoListAdoptsWhatItsFleetHolds(t *testing.T) {
	o := underOwnCA(t)
	o.expect(0, "", "revoke 2 --serial 7 --authority old --api %s", o.agents[0].API)
	o.sh("rm old/revoked")
	o.beginNewRevoker()
	o.expect(0, "anew: 1", "revoke --renew --authority new --api %s", o.agents[0].API)
	o.dropOldRevoker()
	o.awaitShutOut(o.agents[0], "2", o.start("2"), "revoked")
}

func TestARefusedRevocationIsNotRenewed(t *testing.T) {
	o := moving(t, 3)
	o.expect(2, "nothing is revoked", "revoke 2 --authority ca --api %s", o.agents[1].API)
	o.expect(0, "", "revoke --fleet-key --authority ca --api %s", o.agents[1].API)
	o.expect(0, "anew: 0", "revoke --renew --authority ca --api %s", o.agents[1].API)
}

func TestALargeCommandFromAnOldCopyRevokesALaterCertificate(t *testing.T) {
	o := enrolled(t, 2)
	ids := o.sh("seq -f %016.0f 100 200 | tee district.csv")
	o.expect(0, "", "enroll --authority old --inventory district.csv --out district")
	o.sh("cp -r old backup")
	o.expect(0, "", "enroll --authority old --id 150 --out dark")
	o.expect(0, "revoked: 101", "revoke %s --authority backup --api %s", ids, o.agents[0].API)
	o.awaitShutOut(o.agents[0], "150", o.start("dark"), "revoked")
}

func TestAnOldCopyRevokesAnIDThatOnlyAnotherHasEnrolled(t *testing.T) {
	o := enrolled(t, 2)
	o.sh("cp -r old backup")
	for _, id := range []string{"2", "3", "4"} {
		o.expect(0, "", "enroll --authority old --id %s --out %[1]s", id)
	}
	first, running, dark := o.agents[0], o.start("2"), o.start("3")
	o.awaitFound(first, "2", running)
	o.awaitFound(first, "3", dark)
	dark.await(t, "GET /readyz", "", "ready")
	o.signal(syscall.SIGKILL, o.agents[3:])
	o.agents = o.agents[:3]
	first.await(t, "GET /v1/gateways?prefix=0/0", "", `"silent"`)

	o.expect(0, "other copies", "revoke 2 3 --authority backup --api %s", first.API)
	o.expect(2, "has issued nothing", "revoke 4 --authority backup --api %s", first.API)
	o.expect(0, "other copies", "revoke 4 --force --authority backup --api %s", first.API)
	o.awaitShutOut(first, "2", running, "revoked")
	o.awaitShutOut(first, "3", o.start("3"), "revoked")
	o.awaitShutOut(first, "4", o.start("4"), "revoked")
}

func TestAFolderAdoptsWhatAnotherCopyOfItHasRevoked(t *testing.T) {
	o := underOwnCA(t)
	o.sh("cp -r old copy")
	o.expect(0, "", "revoke 2 --serial 7 --authority copy --api %s", o.agents[0].API)
	o.expect(0, "", "revoke 3 --serial 7 --authority old --api %s", o.agents[0].API)
	o.expect(0, "", "revoke --renew --adopt --authority old --api %s", o.agents[0].API)
	o.beginNewRevoker()
	o.expect(0, "anew: 2", "revoke --renew --authority new --api %s", o.agents[0].API)
}
