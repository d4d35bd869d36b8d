package cost

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// setApart gives a process the first of the lab's cores, and the lab the rest until restore. With one core they share it.
func setApart(pid int) (restore func() error, err error) {
	var all, first unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	restore = func() error { return confine(os.Getpid(), &all) }
	if all.Count() == 1 {
		return restore, nil
	}
	core, rest := 0, all
	for !all.IsSet(core) {
		core++
	}
	first.Set(core)
	rest.Clear(core)
	return restore, errors.Join(confine(pid, &first), confine(os.Getpid(), &rest))
}

func confine(pid int, cores *unix.CPUSet) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if refusal := unix.SchedSetaffinity(thread.PID, cores); !errors.Is(refusal, unix.ESRCH) {
			err = errors.Join(err, refusal)
		}
	}
	return err
}
