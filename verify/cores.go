//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// idleTicks returns how long the cores that the check may use have been idle, and how long they have run in all.
func idleTicks(stat string, usable *unix.CPUSet) (idle, all int) {
	for line := range strings.Lines(stat) {
		var core, user, nice, system, rest, disk, irq, softIRQ, stolen int
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &rest, &disk, &irq, &softIRQ, &stolen)
		if err == nil && !strings.HasPrefix(line, "cpu ") && usable.IsSet(core) {
			idle, all = idle+rest+disk, all+user+nice+system+rest+disk+irq+softIRQ+stolen
		}
	}
	return idle, all
}

// watchCores returns the times when those cores were all but fully used, so that the agents had to wait for them.
func (c clock) watchCores(ctx context.Context) (full []span, err error) {
	const step, leastIdlePercent = 250 * time.Millisecond, 5
	var usable unix.CPUSet
	if err := unix.SchedGetaffinity(0, &usable); err != nil {
		return nil, err
	}
	for last, lastIdle, lastAll := c.now(), 0, 0; ctx.Err() == nil; time.Sleep(step) {
		stat, err := os.ReadFile("/proc/stat")
		if err != nil {
			return nil, err
		}
		now := c.now()
		idle, all := idleTicks(string(stat), &usable)
		if 100*(idle-lastIdle) < leastIdlePercent*(all-lastAll) {
			full = append(full, span{last, now})
		}
		last, lastIdle, lastAll = now, idle, all
	}
	return full, nil
}

// loaded returns the times when the machine kept the agents or their network waiting.
func (r *record) loaded() []span {
	return slices.Concat(r.CoresFull, r.RouterLate, slices.DeleteFunc(slices.Clone(r.Stalls), func(s span) bool { return s.To-s.From < round }))
}

// inDoubt tells whether a violation rests on timing, and the machine was loaded around its start. That excuses nothing.
// It only helps to tell a fault of the product from a machine that is too small.
func (r *record) inDoubt(v violation) bool {
	timed := slices.Contains([]string{"P1 late", "P2", "P4", "P8", "P9", "watch", "last gasp", "two agents", "command", "cut off", "history", "outage list"}, v.Promise)
	return timed && slices.ContainsFunc(r.loaded(), span{v.At - requestTimeout, v.At + requestTimeout}.overlaps)
}
