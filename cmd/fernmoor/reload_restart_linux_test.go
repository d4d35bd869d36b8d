package main

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestAReloadAdvisesNoRestartThatWouldFail(t *testing.T) {
	t.Parallel()
	p := newProcess(t, fernmoor.NewKey())
	p.start(t, 1, nil, "--config", p.write(t, "agent.toml", ""))
	p.write(t, "all.txt", "1\n")
	for text, why := range map[string]string{
		`inventory = "lost.txt"`:                            "lost.txt",
		`dns = "127.0.0.1"`:                                 "missing port",
		`dns = "0.0.0.0:5300"`:                              "--dns-allow",
		`token_file = "lost.token"`:                         "lost.token",
		"tls_cert = \"lost.crt\"\ntls_key = \"lost.key\"":   "lost.crt",
		"allow_faults = true\nfaults = \"lost.json\"":       "lost.json",
		"inventory = \"all.txt\"\ninventory_column = \"x\"": "all.txt",
	} {
		p.write(t, "agent.toml", text)
		reload(t, reloadRefused, p)
		nodetest.Eventually(t, "the status names "+why, func() bool { return strings.Contains(p.status(t).Reload.Error, why) })
	}
	p.write(t, "agent.toml", `inventory = "all.txt"`)
	reload(t, reloadTaken, p)
	p.says(t, "status", 0, `needs a restart +inventory`)
}

func TestAReloadDoesNotNeedTheNamesOfTheStart(t *testing.T) {
	t.Parallel()
	if exec.CommandContext(t.Context(), "unshare", "--mount", "true").Run() != nil {
		t.Skip("it needs a mount namespace")
	}
	p := newProcess(t, fernmoor.NewKey())
	hosts, resolver := p.write(t, "hosts", "127.0.0.1 outer.invalid\n"), p.write(t, "nsswitch.conf", "hosts: files\n")
	config := p.write(t, "agent.toml", `advertise = "outer.invalid:7470"`)
	p.Cmd = program(t, nil, "agent", "--id", "1", "--key-file", p.path("key"), "--data", p.path("data"), "--config", config,
		"--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--log-format", "json")
	const mounts = `mount --bind "$1" /etc/hosts; mount --bind "$2" /etc/nsswitch.conf; shift 2; exec "$@"`
	p.Args = append([]string{"unshare", "--mount", "sh", "-ec", mounts, "sh", hosts, resolver}, p.Args...)
	p.Path, _ = exec.LookPath("unshare")
	p.Stderr = p
	must(t, p.Start())
	p.follow(t)

	must(t, os.WriteFile(hosts, nil, 0o644))
	time.Sleep(6 * time.Second) // Go keeps that file for 5 s.
	p.write(t, "agent.toml", "advertise = \"outer.invalid:7470\"\nname = \"Mill Road\"")
	must(t, p.Process.Signal(syscall.SIGHUP))
	p.await(t, "GET /v1/status", "", "Mill Road")
}

func TestAHangupDoesNotEndTheForwarder(t *testing.T) {
	t.Parallel()
	p := &process{dir: t.TempDir()}
	p.Cmd = program(t, nil, "forward", "--to", "http://127.0.0.1:1/", "--state", p.path("place"), "--api", "127.0.0.1:1")
	p.Stderr = p
	must(t, p.Start())
	p.awaitLog(t, "level=")
	must(t, p.Process.Signal(syscall.SIGHUP))
	p.awaitLog(t, "needs no reload")
	must(t, p.Process.Signal(syscall.SIGTERM))
	must(t, p.Wait())
}
