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

const notableTheftPercent = 20

// ticks is how long some cores have been idle, been kept waiting by the host of a virtual machine, and run in all.
type ticks struct{ idle, stolen, all int }

func readTicks(stat string, usable *unix.CPUSet) (sum ticks) {
	for line := range strings.Lines(stat) {
		var core, user, nice, system, rest, disk, irq, softIRQ, stolen int
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &rest, &disk, &irq, &softIRQ, &stolen)
		if err == nil && !strings.HasPrefix(line, "cpu ") && usable.IsSet(core) {
			sum = ticks{sum.idle + rest + disk, sum.stolen + stolen, sum.all + user + nice + system + rest + disk + irq + softIRQ + stolen}
		}
	}
	return sum
}

// watchCores returns the times when the cores that the check may use were all but full, so that the agents had to wait
// for them, and the times when the host took a large part of them.
func (c clock) watchCores(ctx context.Context) (full, stolen []span, err error) {
	const step, leastIdlePercent = 250 * time.Millisecond, 5
	var usable unix.CPUSet
	if err := unix.SchedGetaffinity(0, &usable); err != nil {
		return nil, nil, err
	}
	for last, before := c.now(), (ticks{}); ctx.Err() == nil; time.Sleep(step) {
		stat, err := os.ReadFile("/proc/stat")
		if err != nil {
			return nil, nil, err
		}
		now, after := c.now(), readTicks(string(stat), &usable)
		if all := after.all - before.all; before.all > 0 {
			if 100*(after.idle-before.idle) < leastIdlePercent*all {
				full = append(full, span{last, now})
			}
			if 100*(after.stolen-before.stolen) > notableTheftPercent*all {
				stolen = append(stolen, span{last, now})
			}
		}
		last, before = now, after
	}
	return full, stolen, nil
}

// loaded returns the times when the machine kept the agents or their network waiting.
func (r *record) loaded() []span {
	return slices.Concat(r.CoresFull, r.RouterLate, slices.DeleteFunc(slices.Clone(r.Stalls), func(s span) bool { return s.To-s.From < round }))
}

// inDoubt tells whether a violation rests on timing, and the machine was loaded around its start. That excuses nothing.
// It only helps to tell a fault of the product from a machine that is too small.
func (r *record) inDoubt(v violation) bool {
	timed := slices.Contains([]string{"P1 late", "P2", "P4", "P8", "P9", "L3", "L4", "watch", "last gasp", "two agents", "command", "cut off", "history", "forwarder", "outage list"}, v.Promise)
	return timed && slices.ContainsFunc(r.loaded(), span{v.At - requestTimeout, v.At + requestTimeout}.overlaps)
}
