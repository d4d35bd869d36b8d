package cost

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"
)

// Window is what some agents spent and answered in a stretch of time.
type Window struct {
	Usage
	AgentSeconds float64
	Datagrams    uint64
	// Answered counts definite answers, and Refused the rest.
	Answered, Refused int
}

// PerSecond returns a total of the window for each agent and second.
func (w Window) PerSecond(total float64) float64 { return total / w.AgentSeconds }

// MicrosPerSecond is the mean agent's CPU time.
func (w Window) MicrosPerSecond() float64 { return w.PerSecond(float64(w.CPU.Microseconds())) }

// MicrosPerAnswer is the CPU time for each definite answer.
func (w Window) MicrosPerAnswer() float64 { return float64(w.CPU.Microseconds()) / float64(w.Answered) }

// window measures all agents during some work, which counts the rest. It may start agents, but not stop any.
func (a *agents) window(ctx context.Context, work func(*Window) error) (w Window, err error) {
	datagramsBefore, sentErr := a.datagrams(ctx)
	before, usageErr := a.usage()
	if err := errors.Join(sentErr, usageErr); err != nil {
		return w, err
	}
	err = work(&w)
	w.Usage, usageErr = a.usage()
	w.Datagrams, sentErr = a.datagrams(ctx)
	w.CPU, w.Wakeups, w.Datagrams = w.CPU-before.CPU, w.Wakeups-before.Wakeups, w.Datagrams-datagramsBefore
	return w, errors.Join(err, usageErr, sentErr)
}

func (a *agents) datagrams(ctx context.Context) (total uint64, err error) {
	for _, agent := range a.running {
		sent, err := agent.Sent(ctx)
		if err != nil {
			return 0, err
		}
		total += sent.Datagrams
	}
	return total, nil
}

// Usage is what some processes have taken of their machine.
type Usage struct {
	CPU time.Duration
	// Wakeups counts the times that any thread was given a processor.
	Wakeups           uint64
	MostResidentBytes uint64
}

func (a *agents) usage() (u Usage, err error) {
	for _, agent := range a.running {
		err = errors.Join(err, u.add(agent.PID()))
	}
	return u, err
}

// add reads the scheduler's own accounts, since a calm agent uses only a few of the 10 ms ticks that other sources count.
func (u *Usage) add(pid int) error {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return err
	}
	for _, thread := range threads {
		spent, err := thread.Schedstat()
		if err != nil {
			return err
		}
		u.CPU, u.Wakeups = u.CPU+time.Duration(spent.RunningNanoseconds), u.Wakeups+spent.RunTimeslices
	}
	status, err := threads[0].NewStatus()
	u.MostResidentBytes = max(u.MostResidentBytes, status.VmHWM)
	return err
}
