package child

import "syscall"

// attributes has the kernel kill the child when the lab dies, however it dies.
//
// Strictly, the signal comes when the thread that forked ends. Go ends a thread
// only if a goroutine exits while locked to it, which nothing in the lab does.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// WarnOfPowerFailure sends SIGPWR.
func (p *Process) WarnOfPowerFailure() error { return p.Signal(syscall.SIGPWR) }
