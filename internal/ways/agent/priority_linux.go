package agent

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// niceness gives the agent three times the share of an ordinary program. It uses little, and one that gets no turn is taken for dead.
const niceness = -5

// claimPriority does nothing where it is not allowed, or if the agent was started with a niceness of its own.
func claimPriority() {
	const ordinary = 20 // The system call returns 20 less the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || priority != ordinary {
		return
	}
	// Each thread has its own, which new ones inherit. The second pass is for those that began during the first.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, niceness)
			}
		}
	}
}
