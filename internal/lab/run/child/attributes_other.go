//go:build !linux

package child

import "syscall"

// attributes lets the simulator build here. Real runs need Linux.
func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// WarnOfPowerFailure needs Linux's SIGPWR.
func (*Process) WarnOfPowerFailure() error { return syscall.ENOTSUP }
