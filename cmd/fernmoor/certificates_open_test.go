package main

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/runtime/authority"
)

// A gateway of release 0.6.1 heeds only a revocation of the certificate's own number.
func TestAnOldCopyOfTheAuthorityEndsALaterCertificateForEveryRelease(t *testing.T) {
	o := enrolled(t, 2)
	o.sh("cp -r old backup")
	o.expect(0, "", "enroll --authority old --id 9 --out 9")
	o.expect(0, "", "revoke 9 --force --authority backup --api %s", o.agents[0].API)
	later, err := authority.ReadCredentials(o.dir + "/9")
	must(t, err)
	var shown error
	if _, list := send(plainClient, o.agents[0].request(t, "GET /v1/revocations", "")); !strings.Contains(list, later.Number.String()) {
		shown = errors.New("only a cutoff ends it")
	}
	knownbug.Always(t, "s-old-copy-beside-0-6-1", shown)
}

func TestConstraintsThatAreNotCriticalAreHeeded(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	o := newOffice(t)
	o.sh(strings.Replace(constrained("excluded;dirName:dir", "OU=fernmoor"), "nameConstraints=critical,", "nameConstraints=", 1))
	o.expect(0, "", "enroll --request --id 1 --out 1")
	o.sh("openssl x509 -req -in 1/gateway.csr -CA root.crt -CAkey root.key -set_serial 7 -out 1/gateway.crt; cp root.crt 1/ca.crt")
	var shown error
	if _, err := authority.ReadCredentials(o.dir + "/1"); err == nil {
		shown = errors.New("an excluded subject is taken")
	}
	knownbug.Always(t, "s-constraints-that-are-not-critical", shown)
}
