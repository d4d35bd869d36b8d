package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// office is a folder in which an operator runs commands, and the agents that have been started from it.
type office struct {
	t      *testing.T
	dir    string
	agents []*process
}

func newOffice(t *testing.T) *office {
	t.Parallel()
	return &office{t: t, dir: t.TempDir()}
}

// try runs the program.
func (o *office) try(format string, args ...any) (code int, said string) {
	command := program(o.t, nil, strings.Fields(fmt.Sprintf(format, args...))...)
	command.Path, _ = filepath.Abs(command.Path)
	command.Dir = o.dir
	output, _ := command.CombinedOutput()
	return command.ProcessState.ExitCode(), string(output)
}

// expect runs the program, and wants an exit code and some text.
func (o *office) expect(code int, text, format string, args ...any) string {
	o.t.Helper()
	exited, said := o.try(format, args...)
	if exited != code || !strings.Contains(said, text) {
		o.t.Fatalf("%s: exit code %d: %s\nwant %d and %q", fmt.Sprintf(format, args...), exited, said, code, text)
	}
	return said
}

func (o *office) sh(script string) string {
	o.t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = o.dir
	output, err := command.CombinedOutput()
	if err != nil {
		o.t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

// start runs an agent that has those before it as its seeds.
func (o *office) start(credentials string, more ...string) *process {
	p := &process{dir: o.t.TempDir()}
	args := append([]string{"agent", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--data", p.path("data"), "--log-format", "json"}, more...)
	if credentials != "" {
		args = append(args, "--credentials", filepath.Join(o.dir, credentials))
	}
	for _, seed := range o.agents {
		args = append(args, "--seed", seed.Listen)
	}
	o.agents = append(o.agents, p.run(o.t, nil, args...))
	return p
}

// restart keeps an agent's address and data folder, and waits for its join.
func (o *office) restart(i int, more ...string) {
	old := o.agents[i]
	must(o.t, old.Process.Signal(syscall.SIGTERM))
	must(o.t, old.Wait())
	o.agents[i] = (&process{dir: old.dir}).run(o.t, nil, append(append(old.Args[1:], "--listen", old.Listen), more...)...)
	o.agents[i].await(o.t, "GET /readyz", "", "")
}

func (o *office) awaitFound(origin *process, id string, at *process) {
	o.t.Helper()
	at.await(o.t, "GET /readyz", "", "")
	origin.await(o.t, "GET /readyz", "", "")
	origin.await(o.t, "GET /v1/gateways/"+id, "", at.Listen)
}

// awaitShutOut wants an agent to say why, and another neither to find, list nor hold it.
func (o *office) awaitShutOut(origin *process, id string, outsider *process, code string) {
	o.t.Helper()
	outsider.await(o.t, "GET /v1/status", "", `"`+code+`"`)
	nodetest.Eventually(o.t, id+" is not found", func() bool {
		status, _ := send(plainClient, origin.request(o.t, "GET /v1/gateways/"+id, ""))
		return status == http.StatusNotFound
	})
	_, status := send(plainClient, origin.request(o.t, "GET /v1/status", ""))
	_, list := send(plainClient, origin.request(o.t, "GET /v1/gateways?prefix=0/0", ""))
	if list, _, _ = strings.Cut(list, `"silent"`); strings.Contains(status+list, `"address":"`+outsider.Listen) {
		o.t.Fatalf("%s is still in: %s %s", id, status, list)
	}
}

func TestOnlyAGatewayWithItsOwnCertificateIsLetIn(t *testing.T) {
	o := newOffice(t)
	o.sh(`printf 'id\n0101000000000001\n0101000000000002\n0101000000000003\n0101000000000004\n' > all.csv`)
	o.expect(0, "", "authority init --dir ca --network grid")
	o.expect(2, "exists", "authority init --dir ca")
	o.expect(0, "Enrolled 4", "enroll --authority ca --inventory all.csv --out all")
	o.sh("echo 0101000000000005 >> all.csv")
	o.expect(0, "Enrolled 1 in all, where 4 had", "enroll --authority ca --inventory all.csv --out all")
	o.expect(2, "has made for this gateway", "agent --credentials all --data data")
	for i := 1; i <= 4; i++ {
		o.start(fmt.Sprint("all/010100000000000", i))
	}
	const id = "0101000000000004"
	first, stolen := o.agents[0], o.agents[3]
	o.awaitFound(first, id, stolen)
	o.expect(2, "are for gateway "+id, "agent --credentials all/%s --id 7 --data data", id)
	o.expect(2, `are for the network "grid"`, "agent --credentials all/%s --network other --data data", id)

	o.expect(0, "", "authority init --dir other --network grid")
	o.expect(2, "exists", "enroll --authority other --inventory all.csv --out all")
	o.expect(0, "", "enroll --authority other --id 9 --out foreign")
	o.awaitShutOut(first, "9", o.start("foreign"), "untrusted_certificate")
	o.sh("cat ca/ca.crt >> foreign/ca.crt")
	o.agents = o.agents[:4]
	o.awaitShutOut(first, "9", o.start("foreign"), "untrusted_certificate")
	o.expect(2, "not in this agent's ca.crt", "revoke 9 --authority other --api %s", first.API)
	o.expect(2, "has issued nothing", "revoke 9 --authority ca --api %s", first.API)

	o.expect(0, "revoked: 1", "revoke %s --authority ca --api %s", id, first.API)
	o.awaitShutOut(o.agents[2], id, stolen, "revoked")
	o.awaitShutOut(o.agents[1], id, o.start("all/"+id), "revoked")
	o.expect(0, "", "enroll --request --network grid --id %s --out spare", id)
	o.expect(0, "", "enroll --authority ca --sign spare/gateway.csr --out spare")
	o.agents = o.agents[:3]
	o.awaitFound(first, id, o.start("spare"))

	// The disk has it, though the agent had no time to stop.
	must(t, first.Process.Kill())
	_ = first.Wait()
	(&process{}).run(t, nil, append(first.Args[1:], "--listen", "[::1]:0")...).await(t, "GET /v1/revocations", "", "signature")
}

func TestAUtilitysOwnCAIssuesTheCertificates(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	o := newOffice(t)
	o.expect(0, "", "authority init --request --ecdsa --dir revoker")
	o.expect(0, "", "enroll --request --id 1 --out 1")
	o.expect(0, "", "enroll --request --ecdsa --id 2 --out 2")
	o.sh(`openssl req -x509 -newkey rsa:3072 -nodes -keyout root.key -subj /CN=root -out root.crt
		openssl req -newkey rsa:2048 -nodes -keyout issuing.key -subj /CN=issuing -out issuing.csr
		echo basicConstraints=CA:true > ca.ext; echo extendedKeyUsage=clientAuth > leaf.ext
		openssl x509 -req -in issuing.csr -CA root.crt -CAkey root.key -CAcreateserial -extfile ca.ext -out issuing.crt
		openssl x509 -req -in revoker/revoker.csr -CA root.crt -CAkey root.key -CAcreateserial | cat - root.crt > revoker/ca.crt
		mkdir 3; openssl ecparam -name prime256v1 -genkey -out 3/gateway.key
		openssl req -new -key 3/gateway.key -subj '/OU=fernmoor/CN=fernmoor gateway 0000000000000003' -out 3/gateway.csr
		for id in 1 2 3; do
			openssl x509 -req -in $id/gateway.csr -CA issuing.crt -CAkey issuing.key -CAcreateserial -extfile leaf.ext -days 0 | cat - issuing.crt > $id/gateway.crt
			cp revoker/ca.crt $id
		done`)
	first, second, third := o.start("1"), o.start("2"), o.start("3")
	o.awaitFound(first, "2", second)
	o.awaitFound(second, "3", third)
	o.expect(2, "only revokes", "enroll --authority revoker --id 4 --out 4")
	o.expect(2, "--serial", "revoke 3 --authority revoker --api %s", first.API)
	o.expect(4, "still runs", "revoke 3 --serial 1234 --authority revoker --api %s", first.API)
	o.expect(0, "", "revoke 3 --%s --authority revoker --api %s", o.sh("openssl x509 -in 3/gateway.crt -noout -serial"), first.API)
	o.awaitShutOut(second, "3", third, "revoked")
}

func TestAFleetMovesFromItsKeyToCertificates(t *testing.T) {
	o := newOffice(t)
	key := filepath.Join(o.dir, "fleet.key")
	must(t, os.WriteFile(key, []byte(fernmoor.FormatKey(fernmoor.NewKey())), 0o600))
	o.expect(0, "", "authority init --dir ca")
	for id := range 3 {
		o.expect(0, "", "enroll --authority ca --id %d --out %[1]d", id)
		o.start("", "--id", fmt.Sprint(id), "--key-file", key)
	}
	o.awaitFound(o.agents[0], "2", o.agents[2])
	o.expect(2, "no certificate", "revoke 2 --authority ca --api %s", o.agents[0].API)
	for id := range 3 {
		if id == 2 {
			o.expect(2, "1 of 3 running gateways have no certificate", "revoke --fleet-key --authority ca --api %s", o.agents[0].API)
		}
		o.restart(id, "--credentials", filepath.Join(o.dir, fmt.Sprint(id)))
		o.expect(0, o.agents[id].Listen, "lookup %d --api %s", id, o.agents[(id+1)%3].API)
	}
	o.expect(2, "still admits", "revoke 2 --authority ca --api %s", o.agents[0].API)
	o.expect(0, "Only certificates", "revoke --fleet-key --authority ca --api %s", o.agents[0].API)
	o.expect(0, o.agents[2].Listen, "lookup 2 --api %s", o.agents[0].API)
	o.expect(0, "", "revoke 2 --authority ca --api %s", o.agents[0].API)
	o.awaitShutOut(o.agents[0], "2", o.agents[2], "revoked")
}

func TestTheAuthorityIsReplacedAndARevocationStands(t *testing.T) {
	o := newOffice(t)
	o.expect(0, "", "authority init --dir old")
	for id := range 4 {
		o.expect(0, "", "enroll --authority old --id %d --out %[1]d", id)
	}
	first, second := o.start("0"), o.start("1")
	o.awaitFound(first, "2", o.start("2"))
	o.expect(0, "", "revoke 3 --authority old --api %s", first.API)
	second.await(t, "GET /v1/revocations", "", `"version":1`)

	o.expect(0, "", "authority init --dir new --replaces old")
	o.sh("for id in 0 1 2 3; do cp new/ca.crt $id; done")
	for id := range 3 {
		o.restart(id)
	}
	o.expect(0, "anew: 1", "revoke --renew --authority new --api %s", o.agents[0].API)
	o.expect(0, "anew: 0", "revoke --renew --authority new --api %s", o.agents[0].API)
	o.awaitShutOut(o.agents[1], "3", o.start("3"), "revoked")
	for id := range 3 {
		o.expect(0, "", "enroll --authority new --id %d --out new%[1]d", id)
		o.restart(id, "--credentials", filepath.Join(o.dir, fmt.Sprint("new", id)))
	}
	o.sh("sed '/END/q' new/ca.crt > new0/ca.crt")
	o.restart(0)
	o.awaitFound(o.agents[0], "2", o.agents[2])
	o.agents[0].await(t, "GET /v1/revocations", "", `"version":2`)
}

func TestANamedTokenIsWithdrawnByItself(t *testing.T) {
	o := newOffice(t)
	for _, name := range []string{"crew", "scada"} {
		must(t, os.WriteFile(filepath.Join(o.dir, name), []byte(o.expect(0, "", "token %s --callers callers.txt", name)), 0o600))
	}
	o.expect(2, "twice", "token crew --callers callers.txt")
	o.expect(0, "", "authority init --dir ca")
	o.expect(0, "", "enroll --authority ca --id 1 --out 1")
	p := o.start("1", "--callers", filepath.Join(o.dir, "callers.txt"))
	o.expect(0, "", "outage --retired 0/0 --token-file crew --api %s", p.API)
	o.sh("grep -v ^crew callers.txt > rest; mv rest callers.txt")
	must(t, p.Process.Signal(syscall.SIGHUP))
	p.awaitLog(t, "reloaded the list of callers")
	o.expect(4, "token", "outage --retired 0/0 --token-file crew --api %s", p.API)
	o.expect(0, "", "outage --retired 0/0 --token-file scada --api %s", p.API)
	p.awaitLog(t, "a client is refused")
}
