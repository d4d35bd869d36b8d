package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

var (
	beside         = flag.String("procedures-beside", "", "the program of release 0.6.1, with which to play the manual's procedures. That takes a quarter of an hour")
	proceduresSeed = flag.Uint64("procedures-seed", 1, "the order of their faults")
)

// operator follows the manual on premises where something goes wrong at each step.
type operator struct {
	*premises
	random *rand.Rand
	ownCA  bool
	// keys is how many each gateway should have.
	keys int
}

// The first hosts are never stolen. Two are the seeds, and two have several gateways.
const keptHosts = 4

func newOperator(t *testing.T, ownCA bool) *operator {
	o := &operator{premises: &premises{office: newOffice(t)}, random: rand.New(rand.NewPCG(*proceduresSeed, 0)), ownCA: ownCA, keys: 1}
	network, id := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256)), fernmoor.ID(0)
	for i := range 16 {
		h := &host{ip: fmt.Sprint(network, i+1), keyFile: true}
		h.program, _ = filepath.Abs([]string{os.Args[0], *beside}[i%2])
		for len(h.ids) == 0 || i/2 == 1 && len(h.ids) < 4 {
			id++
			h.ids = append(h.ids, id)
		}
		o.honest = append(o.honest, h)
		t.Cleanup(func() {
			if h.running != nil {
				_ = h.running.Wait()
			}
			if t.Failed() {
				t.Log(h.ids, o.sh("tail -n 15 "+h.ip+".log || true"))
			}
		})
	}
	o.cutOff()
	return o
}

func (o *operator) anyone() *host { return o.honest[o.random.IntN(len(o.honest))] }

func (o *operator) wipe(h *host) {
	o.stop(h, syscall.SIGKILL)
	o.sh("rm -rf " + h.ip + ".data")
	o.boot(h)
}

// revoke returns a command that goes through any agent of this build, and reports whether it has been confirmed.
func (o *operator) revoke(args string) func() bool {
	return func() bool {
		agent := o.anyone()
		for agent.program != o.honest[0].program {
			agent = o.anyone()
		}
		command := program(o.t, nil, strings.Fields("revoke --api "+agent.api(agent.ids[0])+" "+args)...)
		command.Path, command.Dir = agent.program, o.dir
		said, err := command.CombinedOutput()
		o.t.Logf("%s at %v: %v: %s", args, agent.ids[0], err, strings.TrimSpace(string(said)))
		return err == nil
	}
}

// theft returns the revocation of a gateway that keeps running.
func (o *operator) theft(authority string) func() bool {
	var command func() bool
	return func() bool {
		if command == nil {
			i := keptHosts + o.random.IntN(len(o.honest)-keptHosts)
			args := fmt.Sprint(o.honest[i].ids[0], " --authority ", authority)
			if o.ownCA {
				args += " --serial 7"
			}
			command = o.revoke(args)
			o.change(func() {
				o.stolen = append(o.stolen, o.honest[i])
				o.honest = slices.Delete(slices.Clone(o.honest), i, i+1)
			})
		}
		return command()
	}
}

// step does some work on each host and gives some commands, in any order with a cut, a crash and the loss of a disk.
func (o *operator) step(name string, work func(*host), commands ...func() bool) {
	o.t.Log(time.Now().Format(time.TimeOnly), name)
	var unconfirmed []func() bool
	acts := []func(){
		func() { o.cutOff(o.anyone(), o.anyone(), o.anyone()) },
		func() {
			h := o.anyone()
			o.stop(h, syscall.SIGKILL)
			o.boot(h)
		},
		func() { o.wipe(o.anyone()) },
	}
	for _, command := range commands {
		acts = append(acts, func() {
			if !command() {
				unconfirmed = append(unconfirmed, command)
			}
		})
	}
	for _, h := range o.honest {
		acts = append(acts, func() {
			if work != nil && slices.Contains(o.honest, h) {
				work(h)
			}
		})
	}
	for _, i := range o.random.Perm(len(acts)) {
		acts[i]()
		time.Sleep(time.Duration(o.random.Int64N(int64(2 * time.Second))))
	}
	o.cutOff()
	for _, command := range unconfirmed {
		o.within(2*time.Minute, "the command is confirmed", func() (bool, any) { return command(), name })
	}
	o.mustBeOneFleet()
}

func (o *operator) mustBeOneFleet() {
	o.within(90*time.Second+healExcuses, "they are one fleet", func() (bool, any) { return o.isOneFleet(o.keys) })
	for _, thief := range o.stolen {
		o.wipe(thief)
	}
	time.Sleep(max(10*time.Second, healExcuses-time.Since(o.healedAt)))
	o.within(10*time.Second, "the stolen stay out", func() (bool, any) { return o.isOneFleet(o.keys) })
	for _, thief := range o.stolen {
		if slices.Contains(o.keysAt(thief.api(thief.ids[0])), o.keysAt(o.honest[0].api(1))[0]) {
			o.t.Fatalf("%v has the key", thief.ids)
		}
	}
}

func (o *operator) setsKeys(keys ...string) func(*host) {
	o.keys = len(keys)
	return func(h *host) { o.write(h.ip+".key", strings.Join(keys, "\n")) }
}

func (o *operator) rotate(old string) string {
	key := fernmoor.FormatKey(fernmoor.NewKey())
	for _, keys := range [][]string{{old, key}, {key, old}, {key}} {
		o.step("rotate the key", o.setsKeys(keys...))
	}
	return key
}

const signByOwnCA = "openssl x509 -req -CA issuer.crt -CAkey issuer.key -extfile leaf.ext -set_serial 7 "

// found makes the authority "old".
func (o *operator) found() {
	if !o.ownCA {
		o.expect(0, "", "authority init --dir old")
		return
	}
	o.expect(0, "", "authority init --request --dir old")
	o.sh(`echo basicConstraints=CA:false > leaf.ext; echo basicConstraints=CA:true > issuer.ext
		openssl req -x509 -newkey rsa:4096 -nodes -keyout root.key -subj /CN=root -out root.crt
		openssl req -newkey rsa:4096 -nodes -keyout issuer.key -subj /CN=issuer |
			openssl x509 -req -CA root.crt -CAkey root.key -extfile issuer.ext -set_serial 1 -out issuer.crt
		` + signRevoker + `-in old/revoker.csr | cat - root.crt > old/ca.crt`)
}

const signRevoker = "openssl x509 -req -CA root.crt -CAkey root.key -extfile leaf.ext -set_serial 2 "

func (o *operator) enrolls(authority string) func(*host) {
	return func(h *host) {
		h.credentials = authority + "-issued"
		for _, id := range h.ids {
			out := filepath.Join(h.credentials, id.String())
			if o.ownCA {
				o.expect(0, "", "enroll --request --id %v --out %s", id, out)
				o.sh(fmt.Sprintf(signByOwnCA+"-in %s/gateway.csr | cat - issuer.crt > %[1]s/gateway.crt; cp old/ca.crt %[1]s", out))
			} else {
				o.expect(0, "", "enroll --authority %s --id %v --out %s", authority, id, out)
			}
		}
		o.boot(h)
	}
}

func (o *operator) trusts(file string) func(*host) {
	return func(h *host) {
		for _, id := range h.ids {
			o.sh(fmt.Sprintf("cp %s %s/%v/ca.crt", file, h.credentials, id))
		}
		o.boot(h)
	}
}

func (o *operator) replaceAuthority() {
	if o.ownCA {
		o.expect(0, "", "authority init --request --dir new --replaces old")
		o.sh(signRevoker + "-in new/revoker.csr | cat - old/ca.crt > new/ca.crt")
	} else {
		o.expect(0, "", "authority init --dir new --replaces old")
	}
	o.step("replace: trust both", o.trusts("new/ca.crt"), o.theft("old"), o.theft("new"))
	o.step("replace: renew", nil, o.revoke("--renew --adopt --authority new"), o.theft("new"))
	if !o.ownCA {
		o.step("replace: enroll", o.enrolls("new"), o.theft("new"))
	}
	o.sh("awk '/BEGIN/ {n++} n != 2' new/ca.crt > last.crt")
	o.step("replace: trust only the new", o.trusts("last.crt"), o.theft("new"))
}

func TestRealAgentsOfTwoReleasesBearFaultsAtEachStepOfTheManual(t *testing.T) {
	if *beside == "" {
		t.Skip("it needs -procedures-beside")
	}
	for _, ownCA := range []bool{false, true} {
		t.Run(fmt.Sprint("own CA: ", ownCA), func(t *testing.T) {
			o, key := newOperator(t, ownCA), fernmoor.FormatKey(fernmoor.NewKey())
			o.found()
			for _, h := range o.honest {
				o.setsKeys(key)(h)
				o.boot(h)
			}
			o.mustBeOneFleet()
			var clients sync.WaitGroup
			var asked atomic.Int64
			asking, stop := context.WithCancel(t.Context())
			for i := range uint64(4) {
				clients.Go(func() { asked.Add(int64(o.keepAsking(asking, rand.New(rand.NewPCG(i, 0))))) })
			}
			defer func() {
				stop()
				clients.Wait()
				t.Log(asked.Load(), "lookups")
			}()

			key = o.rotate(key)
			o.step("move: give credentials", o.enrolls("old"))
			o.rotate(key)
			o.step("move: end the key", nil, o.revoke("--fleet-key --authority old"))
			o.sh("cp -r old copy")
			o.step("a stolen gateway", nil, o.theft("old"), o.theft("copy"))
			o.replaceAuthority()
			o.step("move: remove the key file", func(h *host) {
				h.keyFile = false
				o.boot(h)
			}, o.theft("new"))
		})
	}
}
