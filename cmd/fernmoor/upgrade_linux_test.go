package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/layout"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// systemctl stands in for systemd, and hangs up on its caller's process group at each request, as a closed terminal does.
// It kills the caller after the request that KILL_AFTER names.
// Each agent holds its unit's lock while it runs. The old one is this program too, in another network, with settings that lie apart from the upgrade's files.
const systemctl = `#!/bin/sh
cd "$(dirname "$0")"
[ -z "$HANG_UP" ] || kill -HUP -$PPID
[ "$*" != "$KILL_AFTER" ] || trap 'kill -KILL $PPID' EXIT
case $* in
enable*) rm -f "$2.disabled" ;;
disable*) : >"$2.disabled" ;;
is-enabled*) [ ! -e "$2.disabled" ] ;;
"stop fernmoor-upgrade-*") kill "$(cat guard.pid)" ;;
start*)
	exec 9>"$2.lock"
	flock -n 9 || exit 0
	if [ "$2" = fernmoor-next.service ]; then
		settings="agent.toml --beside"
	elif [ -e upgraded ]; then
		settings=agent.toml
	else
		settings=old/agent.toml
		[ ! -e switched ] || export $(grep -v '^#' switched)
	fi
	: >"$2.log"
	"$PROGRAM" agent --config $settings >>"$2.log" 2>&1 &
	echo $! >"$2.pid"
	exec 9>&-
	until grep -q msg=started "$2.log"; do
		flock -n "$2.lock" true && exit 1
		sleep 0.01
	done ;;
stop*)
	flock -n "$2.lock" true || kill "$(cat "$2.pid")"
	flock "$2.lock" true ;;
esac
`

// systemdRun stands in for a transient unit, which outlives its caller.
const systemdRun = `#!/bin/sh
cd "$(dirname "$0")"
while [ "${1#--}" != "$1" ]; do shift; done
HANG_UP= KILL_AFTER= "$@" >guard.log 2>&1 &
echo $! >guard.pid
`

// upgradable is a gateway's machine. Its process only has the folder and the address of the API.
type upgradable struct{ process }

func newUpgradable(t *testing.T, key fernmoor.Key, id int, host, seed string) *upgradable {
	u := &upgradable{process{dir: t.TempDir(), API: host + ":7471"}}
	u.writeKeys(t, key)
	settings := fmt.Sprintf("id = \"%x\"\nkey_file = %q\ndata = %q\nlisten = \"%s:7470\"\napi = %q\nseed = [\"%s:7470\"]\n", id, u.path("key"), u.path("data"), host, u.API, seed)
	must(t, os.Mkdir(u.path("old"), 0o700))
	u.write(t, "agent.toml", settings)
	u.write(t, "old/agent.toml", settings+`network = "old"`)
	must(t, os.Chmod(u.write(t, "systemctl", systemctl), 0o700))
	must(t, os.Chmod(u.write(t, "systemd-run", systemdRun), 0o700))
	t.Cleanup(func() {
		u.unit(t, "stop", "fernmoor")
		u.unit(t, "stop", "fernmoor-next")
	})
	u.unit(t, "start", "fernmoor")
	return u
}

func (u *upgradable) environment() []string {
	return []string{asProgram + "=1", "PROGRAM=" + os.Args[0], "PATH=" + u.dir + ":/usr/bin:/bin"}
}

func (u *upgradable) unit(t *testing.T, verb, name string) {
	command := exec.Command("/bin/sh", u.path("systemctl"), verb, name+".service")
	command.Env = u.environment()
	must(t, command.Run())
}

// expect runs a step until it gives the code and the words. Each try is hung up on.
func (u *upgradable) expect(t *testing.T, step string, code int, words string) {
	t.Helper()
	nodetest.Eventually(t, step+" says "+words, func() bool {
		command := program(t, append(u.environment(), "HANG_UP=1"), append([]string{"upgrade", "--config", u.path("agent.toml")}, strings.Fields(step)...)...)
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		said, _ := command.CombinedOutput()
		met := command.ProcessState.ExitCode() == code && strings.Contains(string(said), words)
		if !met && step != "check" { // Only the check may be repeated, while the fleets form.
			t.Fatalf("%s: %v, %s", step, command.ProcessState, said)
		}
		return met
	})
}

// killAfter runs a step that is killed after a request to systemd, and waits for what it has left behind.
func (u *upgradable) killAfter(t *testing.T, step, request string) {
	t.Helper()
	command := program(t, append(u.environment(), "KILL_AFTER="+request), append([]string{"upgrade", "--config", u.path("agent.toml")}, strings.Fields(step)...)...)
	if said, _ := command.CombinedOutput(); command.ProcessState.Exited() {
		t.Fatalf("%s was not killed after %s: %s", step, request, said)
	}
	guard, err := os.ReadFile(u.path("guard.pid"))
	must(t, err)
	nodetest.Eventually(t, "the guard has ended", func() bool {
		running, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(guard)) + "/cmdline") // A zombie's is empty.
		return len(running) == 0
	})
}

func TestAnAgentServesAfterAStepIsKilled(t *testing.T) {
	t.Parallel()
	block, claim, err := layout.ClaimLoopback()
	must(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	host := block.Block.Addr().Next().String()
	u := newUpgradable(t, fernmoor.NewKey(), 1, host, host)
	u.unit(t, "start", "fernmoor-next")
	for _, cut := range []struct{ step, after, port string }{
		{"switch --force", "stop fernmoor.service", "7480"},
		{"back --force", "stop fernmoor-next.service", "7470"},
		{"switch --force", "stop fernmoor-next.service", "7480"},
		{"finish", "stop fernmoor-next.service", "7480"},
		{"finish", "disable fernmoor-next.service", "7470"},
		{"hand-over", "stop fernmoor.service", "7470"},
	} {
		if cut.step == "finish" {
			u.write(t, "upgraded", "")
		}
		u.killAfter(t, cut.step, cut.after)
		if _, status := send(plainClient, u.request(t, "GET /v1/status", "")); !strings.Contains(status, `"address":"`+host+":"+cut.port+`"`) {
			t.Errorf("%+v: %s", cut, status)
		}
	}
}

func TestAnUpgradeWaitsForTheFleetAndOutlastsItsTerminal(t *testing.T) {
	t.Parallel()
	block, claim, err := layout.ClaimLoopback()
	must(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	key, host := fernmoor.NewKey(), block.Block.Addr()
	var fleet []*upgradable
	for id := 1; id <= 3; id++ {
		host = host.Next()
		fleet = append(fleet, newUpgradable(t, key, id, host.String(), block.Block.Addr().Next().String()))
	}
	first := fleet[0]
	servesFrom := func(port string) {
		t.Helper()
		first.await(t, "GET /v1/gateways/3", "", `"address":"`+host.String()+":"+port+`"`)
	}

	first.unit(t, "start", "fernmoor-next")
	fleet[1].unit(t, "start", "fernmoor-next")
	first.expect(t, "check", 3, "Without the new agent:\n  0000000000000003\n")
	first.expect(t, "switch", 4, "nothing was changed, because gateway 0000000000000003 is missing from the new fleet")
	servesFrom("7470")

	fleet[2].unit(t, "start", "fernmoor-next")
	first.expect(t, "switch", 0, "")
	servesFrom("7480")
	first.expect(t, "back", 0, "")
	servesFrom("7470")

	// This is what a switch leaves that is killed with its guard once it has stopped the agents.
	first.expect(t, "switch", 0, "")
	first.unit(t, "stop", "fernmoor")
	first.unit(t, "stop", "fernmoor-next")
	for _, u := range fleet {
		u.expect(t, "switch", 0, "")
	}
	servesFrom("7480")

	for i, u := range fleet {
		u.expect(t, "may-finish", 0, "")
		u.write(t, "upgraded", "")
		u.expect(t, "finish", 0, "")
		if i == 0 {
			first.expect(t, "check", 0, "Not finished:\n  0000000000000002  0000000000000003\n")
		}
	}
	servesFrom("7470")
	first.expect(t, "check", 0, "all have finished")
	first.expect(t, "switch", 0, "")
	first.expect(t, "back", 4, "install the earlier package first")
}
