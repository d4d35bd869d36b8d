package main

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// moving returns an office whose fleet is moving from a key. Gateway 0 has only credentials, and the rest the file too.
func moving(t *testing.T, size int) *office {
	o := newOffice(t)
	o.sh("echo " + strings.TrimSpace(o.expect(0, "", "keygen")) + " > fleet.key")
	o.expect(0, "", "authority init --dir ca")
	for id := range size {
		o.expect(0, "", "enroll --authority ca --id %d --out %[1]d", id)
	}
	o.start("0")
	for id := 1; id < size; id++ {
		o.start(fmt.Sprint(id), "--key-file", o.dir+"/fleet.key")
	}
	for id, p := range o.agents {
		o.awaitFound(o.agents[0], fmt.Sprint(id), p)
	}
	o.agents[0].await(t, "GET /v1/status", "", "fleet_key_in_use")
	return o
}

func (o *office) signal(signal syscall.Signal, agents []*process) {
	for _, p := range agents {
		must(o.t, p.Process.Signal(signal))
	}
}

func TestAnAgentThatHasNotMetItsFleetEndsNoKeyFile(t *testing.T) {
	o := moving(t, 3)
	o.expect(0, "", "enroll --authority ca --id 9 --out 9")
	old := o.agents[0]
	o.signal(syscall.SIGTERM, o.agents[:1])
	must(t, old.Wait())
	o.signal(syscall.SIGSTOP, o.agents[1:])
	restarted := (&process{}).run(t, nil, append(old.Args[1:], "--listen", old.Listen)...)
	o.expect(3, "nothing has changed", "revoke 9 --authority ca --api %s", restarted.API)
	o.signal(syscall.SIGCONT, o.agents[1:])
	o.awaitRevocations(restarted, 0)
}

// An agent remembers two gateways that have the file, and takes no word of those that it is to revoke.
func TestRevokingSomeWithAKeyFileDoesNotEndItForTheRest(t *testing.T) {
	o := moving(t, 4)
	for _, ids := range []string{"1 2", "1 3", "2 3"} {
		o.expect(2, "says of itself", "revoke %s --authority ca --api %s", ids, o.agents[0].API)
	}
}

func TestACutOffAgentTakesNoFirstRevocationOfANewAuthority(t *testing.T) {
	o := enrolled(t, 3)
	o.expect(0, "", "enroll --authority old --id 8 --out 8")
	o.expect(0, "", "enroll --authority old --id 9 --out 9")
	o.expect(0, "", "revoke 8 --authority old --api %s", o.agents[0].API)
	o.expect(0, "", "authority init --dir new --replaces old")
	o.sh("rm old/ca.key")
	o.trustBoth(0)
	o.signal(syscall.SIGKILL, o.agents[1:])
	o.agents[0].await(t, "GET /v1/status", "", `"isolated"`)
	o.expect(3, "nothing has changed", "revoke 9 --authority new --api %s", o.agents[0].API)
	o.awaitRevocations(o.agents[0], 1)
}

func TestCredentialsOfAnotherNetworkTakeNoGatewayOutOfAFleetThatIsMoving(t *testing.T) {
	o := newOffice(t)
	o.sh("echo " + strings.TrimSpace(o.expect(0, "", "keygen")) + " > fleet.key")
	key := o.dir + "/fleet.key"
	first := o.start("", "--id", "1", "--key-file", key)
	o.awaitFound(first, "2", o.start("", "--id", "2", "--key-file", key))
	o.signal(syscall.SIGTERM, o.agents[:1])
	must(t, first.Wait())

	o.expect(0, "", "authority init --dir ca --network grid")
	o.expect(0, "", "enroll --authority ca --id 1 --out 1")
	args := slices.Concat(first.Args[1:], []string{"--credentials", o.dir + "/1"})
	o.expect(2, `authority init --network fernmoor`, "%s", strings.Join(args, " "))
	(&process{}).run(t, nil, append(args, "--network", "grid")...)
}
