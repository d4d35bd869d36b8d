//go:build linux

package main

import (
	"fmt"
	"time"
)

// The default budget.
const (
	round            = 100 * time.Millisecond
	roundDatagrams   = 32
	roundBytes       = 10_000
	maxDatagramBytes = 1200

	// sendLag is how long a datagram may take from the agent's meter to the kernel's time stamp.
	sendLag   = 10 * time.Millisecond
	phaseStep = time.Millisecond
)

// overBudget describes how one process's datagrams break the budget, or returns "".
func overBudget(sent []datagram) (time.Duration, string) {
	if at, detail := overAnyWindow(sent); detail != "" {
		return at, detail
	}
	return overFixedRounds(sent)
}

func overAnyWindow(sent []datagram) (time.Duration, string) {
	first, bytes := 0, 0
	for last, d := range sent {
		for bytes += d.Bytes; d.At-sent[first].At >= round-sendLag; first++ {
			bytes -= sent[first].Bytes
		}
		if d.Bytes > maxDatagramBytes {
			return d.At, fmt.Sprintf("sent a datagram of %d bytes", d.Bytes)
		}
		if count := last - first + 1; count > roundDatagrams || bytes > roundBytes {
			return d.At, fmt.Sprintf("sent %d datagrams and %d bytes in %v", count, bytes, d.At-sent[first].At)
		}
	}
	return 0, ""
}

// overFixedRounds catches a slight but lasting excess, which the allowance for lag hides in any one window.
// An outsider cannot know when rounds begin, so it tries every phase.
func overFixedRounds(sent []datagram) (time.Duration, string) {
	most := 0
	for phase := time.Duration(0); phase < round; phase += phaseStep {
		if most = max(most, fitting(sent, phase)); most == len(sent) {
			return 0, ""
		}
	}
	return sent[most].At, "sent more than fits any series of fixed rounds"
}

// fitting puts each datagram into the earliest round that can have metered it, and returns how many had room.
func fitting(sent []datagram, phase time.Duration) int {
	roundOf := func(t time.Duration) int { return int((t + 2*round - phase) / round) }
	var current, datagrams, bytes int
	for n, d := range sent {
		earliest := roundOf(d.At - sendLag)
		if datagrams == roundDatagrams || bytes+d.Bytes > roundBytes {
			earliest = max(earliest, current+1)
		}
		if earliest > roundOf(d.At) {
			return n
		}
		if earliest > current {
			current, datagrams, bytes = earliest, 0, 0
		}
		datagrams, bytes = datagrams+1, bytes+d.Bytes
	}
	return len(sent)
}

// busiest returns the most datagrams and the most bytes in any window.
func busiest(sent []datagram, window time.Duration) (datagrams, bytes int) {
	first, sum := 0, 0
	for last, d := range sent {
		for sum += d.Bytes; d.At-sent[first].At >= window; first++ {
			sum -= sent[first].Bytes
		}
		datagrams, bytes = max(datagrams, last-first+1), max(bytes, sum)
	}
	return datagrams, bytes
}
