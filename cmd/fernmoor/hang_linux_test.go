package main

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// hangOn has the agent reload a file, and wait for it. A lease makes another process's open wait, as a hung mount does.
// Release fails if the kernel has ended the lease, which it does after 45 s.
func (p *process) hangOn(t *testing.T, name string) (release func() error) {
	file, err := os.Open(p.path(name))
	must(t, err)
	t.Cleanup(func() { _ = file.Close() })
	lease := func(command, kind int) (int, error) { return unix.FcntlInt(file.Fd(), command, kind) }
	nodetest.Eventually(t, "the file is leased", func() bool {
		_, err := lease(unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	})
	must(t, p.Process.Signal(syscall.SIGHUP))
	nodetest.Eventually(t, "the agent waits for the file", func() bool {
		kind, _ := lease(unix.F_GETLEASE, 0)
		return kind != unix.F_WRLCK
	})
	return func() error {
		_, err := lease(unix.F_SETLEASE, unix.F_UNLCK)
		return err
	}
}

func TestAKeyFileThatHangsDoesNotHoldUpAStop(t *testing.T) {
	t.Parallel()
	p := newProcess(t, fernmoor.NewKey()).start(t, 1, nil)
	release := p.hangOn(t, "key")
	must(t, p.Process.Signal(syscall.SIGTERM))
	p.awaitLog(t, `"msg":"stopping"`)
	if err := release(); err != nil || p.hasLogged("reloaded") {
		t.Errorf("it stopped only once it could read the file (%v)", err)
	}
}

func TestASlowInventoryDoesNotHoldUpAWithdrawal(t *testing.T) {
	o, p := newOffice(t), newProcess(t, fernmoor.NewKey())
	lost := o.newToken("laptop")
	p.start(t, 1, nil, "--callers", filepath.Join(o.dir, "callers.txt"), "--inventory", p.write(t, "ids.csv", "id\n0000000000000001\n"))
	release := p.hangOn(t, "ids.csv")
	o.sh(": > callers.txt")
	p.awaitStatusAs(t, lost, http.StatusUnauthorized, false)
	if err := release(); err != nil {
		t.Errorf("the token ended only once the inventory could be read (%v)", err)
	}
}

func (p *process) hasLogged(text string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return bytes.Contains(p.log.Bytes(), []byte(text))
}
