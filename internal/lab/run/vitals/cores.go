package vitals

import (
	"time"

	"github.com/prometheus/procfs"
)

// ticksPerSecond is the unit of a process's times in /proc.
const ticksPerSecond = 100

// counters are a machine's since it started. Times are in seconds of a core.
type counters struct {
	all, busy, stolen, onDisk float64
	computing, inKernel       float64
	sent, dropped             float64
}

// readCores leaves the figures at zero on a system without /proc.
func (m *Monitor) readCores(workers []int) {
	last, err := readCounters(workers)
	for then := time.Now(); err == nil && m.awaitNext(time.Second, m.start); then = time.Now() {
		var now counters
		if now, err = readCounters(workers); err != nil || now.all <= last.all {
			continue
		}
		// A machine that stalled has several seconds to account for.
		seconds := time.Since(then).Round(time.Second)
		for at := then.Add(time.Second / 2); at.Before(then.Add(seconds)); at = at.Add(time.Second) {
			m.update(at, func(s *Second) { s.note(last, now, seconds) })
		}
		last = now
	}
}

func (s *Second) note(last, now counters, between time.Duration) {
	// A worker that has ended counts for nothing, so a difference can be negative.
	percent := func(spent float64) int { return int(100*max(spent, 0)/(now.all-last.all) + 0.5) }
	s.Busy, s.Stolen, s.OnDisk = percent(now.busy-last.busy), percent(now.stolen-last.stolen), percent(now.onDisk-last.onDisk)
	s.Computing, s.InKernel = percent(now.computing-last.computing), percent(now.inKernel-last.inKernel)
	s.Sent, s.Dropped = int((now.sent-last.sent)/between.Seconds()), int((now.dropped-last.dropped)/between.Seconds())
}

func readCounters(workers []int) (c counters, err error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return c, err
	}
	stat, err := system.Stat()
	if err != nil {
		return c, err
	}
	cores := stat.CPUTotal
	c.busy, c.stolen, c.onDisk = cores.User+cores.Nice+cores.System+cores.IRQ+cores.SoftIRQ, cores.Steal, cores.Iowait
	c.all = c.busy + c.stolen + c.onDisk + cores.Idle
	for _, pid := range workers {
		c.addWorker(system, pid)
	}
	c.addDatagrams(system)
	return c, nil
}

func (c *counters) addWorker(system procfs.FS, pid int) {
	process, err := system.Proc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		c.computing += float64(stat.UTime) / ticksPerSecond
		c.inKernel += float64(stat.STime) / ticksPerSecond
	}
}

func (c *counters) addDatagrams(system procfs.FS) {
	self, err := system.Self()
	if err != nil {
		return
	}
	if network, err := self.Snmp(); err == nil && network.Udp.OutDatagrams != nil && network.Udp.RcvbufErrors != nil {
		c.sent, c.dropped = *network.Udp.OutDatagrams, *network.Udp.RcvbufErrors
	}
}
