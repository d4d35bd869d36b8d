package cost

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cores are all that the lab may use, and those of them that are the center's.
type cores struct{ all, center unix.CPUSet }

// divideCores confines the lab to all but so many of its cores, until restore. If that would leave it none, it shares them.
func divideCores(count int) (c cores, err error) {
	if err := unix.SchedGetaffinity(0, &c.all); err != nil {
		return c, err
	}
	rest := c.all
	for core := 0; c.center.Count() < count && rest.Count() > 0; core++ {
		if rest.IsSet(core) {
			c.center.Set(core)
			rest.Clear(core)
		}
	}
	if rest.Count() == 0 {
		return c, nil
	}
	return c, confine(os.Getpid(), &rest)
}

func (c *cores) give(pid int) error { return confine(pid, &c.center) }
func (c *cores) restore() error     { return confine(os.Getpid(), &c.all) }

func confine(pid int, cores *unix.CPUSet) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if refusal := unix.SchedSetaffinity(thread.PID, cores); !errors.Is(refusal, unix.ESRCH) {
			err = errors.Join(err, refusal)
		}
	}
	return err
}
