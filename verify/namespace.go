//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
)

const (
	isolatedVariable = "VERIFY_ISOLATED"

	gatewayDevice = "gateways"
	routerDevice  = "router"
)

// wiring makes all of 10.0.0.0/16 local, yet sends every datagram between two such addresses out through a
// virtual cable. Only what the router sends back through that cable is delivered.
const wiring = `link set lo up
link add gateways mtu 65535 arp off type veth peer name router mtu 65535 arp off
link set gateways up
link set router up
route add local 10.0.0.0/16 dev lo
route add 10.0.0.0/16 dev gateways table 100
rule add pref 100 lookup local
rule del pref 0
rule add pref 10 iif lo to 10.0.0.0/16 lookup 100
`

func isolated() bool { return os.Getenv(isolatedVariable) != "" && os.Getpid() == 1 }

// rerunIsolated runs this command again as the first process of new network and process namespaces. Nothing
// that it sends can leave them, and the kernel ends every agent when it ends, however that happens.
func rerunIsolated() (int, error) {
	runtime.LockOSThread() // The death signal follows the thread that started the child.
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env = append(os.Environ(), isolatedVariable+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	// In the caller's process group, the kernel would wake every paused agent if the caller's shell ended.
	attr := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if os.Geteuid() != 0 {
		attr.Cloneflags |= syscall.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	cmd.SysProcAttr = attr
	err := runPassingInterrupts(cmd)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return exit.ExitCode(), nil
	}
	if err != nil {
		return 0, fmt.Errorf("running in new namespaces, which needs root or user namespaces: %w", err)
	}
	return 0, nil
}

// runPassingInterrupts passes the first interrupt on, so that the check can still judge what it has played. A second ends it at once.
func runPassingInterrupts(cmd *exec.Cmd) error {
	if err := cmd.Start(); err != nil {
		return err
	}
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	go func() {
		<-interrupts
		signal.Stop(interrupts)
		fmt.Fprintln(os.Stderr, "verify: ending after this phase; interrupt again to end with no verdict")
		_ = cmd.Process.Signal(os.Interrupt) // It may have ended.
	}()
	return cmd.Wait()
}

func wireNamespace() error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(wiring)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("wiring the namespace with ip: %w: %s", err, output)
	}
	return os.WriteFile("/proc/sys/net/ipv4/conf/"+gatewayDevice+"/accept_local", []byte("1"), 0)
}
