//go:build !linux

package agent

import "os"

// notifyOfPowerFailure does nothing, since SIGPWR is not portable.
func notifyOfPowerFailure(chan<- os.Signal) {}
