package main

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// A lease makes another process's open wait, as a hung mount does.
func TestAKeyFileThatHangsDoesNotHoldUpAStop(t *testing.T) {
	t.Parallel()
	p := newProcess(t, fernmoor.NewKey()).start(t, 1, nil)
	file, err := os.Open(p.path("key"))
	must(t, err)
	defer file.Close()
	lease := func(command, kind int) (int, error) { return unix.FcntlInt(file.Fd(), command, kind) }
	nodetest.Eventually(t, "the key file is leased", func() bool {
		_, err := lease(unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	})
	must(t, p.Process.Signal(syscall.SIGHUP))
	nodetest.Eventually(t, "the agent waits for the key file", func() bool {
		kind, _ := lease(unix.F_GETLEASE, 0)
		return kind != unix.F_WRLCK
	})
	must(t, p.Process.Signal(syscall.SIGTERM))
	p.awaitLog(t, `"msg":"stopping"`)
	// The kernel ends a lease that has kept somebody waiting for 45 s.
	if _, err := lease(unix.F_SETLEASE, unix.F_UNLCK); err != nil || p.hasLogged("reloaded") {
		t.Errorf("it stopped only once it could read the file (%v)", err)
	}
}

func (p *process) hasLogged(text string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return bytes.Contains(p.log.Bytes(), []byte(text))
}
