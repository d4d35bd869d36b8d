package agent

import (
	"os"
	"os/signal"
	"syscall"
)

func notifyOfPowerFailure(failures chan<- os.Signal) { signal.Notify(failures, syscall.SIGPWR) }
