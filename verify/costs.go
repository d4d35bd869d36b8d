//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const (
	costsPhase = "costs"
	// The tags of the requests that time a verdict and a damaged feeder.
	deathTag, survivorsTag = "death", "survivors"
)

// usage is the kernel's count for all the devices of one kind. With no Network they are MQTT clients.
type usage struct {
	leafTerms
	During       span
	Count, Bytes int
}

func (t leafTerms) name() string {
	text := fmt.Sprintf("%s at %v", cmp.Or(t.Network, "MQTT"), t.Keepalive)
	if t.PlanMB > 0 {
		text += fmt.Sprintf(" with %d MB", t.PlanMB)
	}
	return text
}

// meter records what some leaves and MQTT clients use meanwhile.
func (s *schedule) meter(leaves []id, clients []mqttClient, meanwhile func()) {
	kinds := map[leafTerms][]int{}
	for _, i := range leaves {
		kinds[s.terms[i]] = append(kinds[s.terms[i]], s.fieldSlot(i))
	}
	for _, client := range clients {
		terms := leafTerms{Keepalive: client.keepalive}
		kinds[terms] = append(kinds[terms], client.slot)
	}
	before, err := bytesUsed()
	s.must(err)
	began := s.now()
	meanwhile()
	after, err := bytesUsed()
	s.must(err)
	for terms, slots := range kinds {
		u := usage{leafTerms: terms, During: span{began, s.now()}, Count: len(slots)}
		for _, slot := range slots {
			u.Bytes += after[slotIP(slot)] - before[slotIP(slot)]
		}
		s.locked(func() { s.rec.Usages = append(s.rec.Usages, u) })
	}
}

// measureCosts counts the bytes of idle leaves that two centers watch, and then times their deaths.
// MQTT clients have the same links, NAT and keep-alives.
func (s *schedule) measureCosts() {
	const storms = 3
	centers := s.draft(s.random).scattered(2)
	defer s.makeCenters(centers...)()
	clients, endBroker := s.startMQTT()
	defer endBroker()
	time.Sleep(quietTime)
	s.meter(s.leaves, clients, func() { time.Sleep(s.idleTime) })
	s.later(0, func() { s.timeWills(clients) })
	for range storms {
		d := s.leafDraft()
		s.strike(d.scattered(len(d.left) / 4))()
		s.awaitLists("after all have returned", nil, centers...)
		time.Sleep(usualKeepalive + calledAfterReturn + time.Duration(s.random.Int64N(int64(usualKeepalive))))
	}
}

// printCosts gives the bytes that were metered, and the waits for verdicts and survivors.
func printCosts(w io.Writer, c *court) {
	usages := slices.Clone(c.Usages)
	slices.SortStableFunc(usages, func(a, b usage) int { return cmp.Compare(a.name(), b.name()) })
	for _, u := range usages {
		monthly := float64(u.Bytes) / float64(u.Count) / megabyte * float64(month) / float64(u.During.To-u.During.From)
		fmt.Fprintf(w, "%v: %.2f MB a month each, for %d over %v\n", u.name(), monthly, u.Count, u.During)
	}
	waits := c.leafWaits()
	for _, name := range slices.Sorted(maps.Keys(waits)) {
		all := slices.Sorted(slices.Values(waits[name]))
		at := func(percent int) float64 { return all[min(len(all)*percent/100, len(all)-1)].Seconds() }
		fmt.Fprintf(w, "%s: median %.2f s, p99 %.2f s, longest %.2f s, of %d\n", name, at(50), at(99), at(100), len(all))
	}
}

func (c *court) leafWaits() map[string][]time.Duration {
	waits := map[string][]time.Duration{}
	if len(c.Wills) > 0 {
		waits[fmt.Sprintf("last will of MQTT at %v", usualKeepalive)] = c.Wills
	}
	for i := range c.Requests {
		switch r := &c.Requests[i]; {
		case r.Tag == survivorsTag:
			waits["all survivors of a damaged feeder"] = append(waits["all survivors of a damaged feeder"], c.survivorsWait(r))
		case r.Tag == deathTag && r.Answer.Status == notFound:
			for _, l := range slices.Backward(c.lives[r.From]) {
				if l.Serves.To <= r.During.To {
					name := fmt.Sprintf("denial on %s, %s", l.Network, cmp.Or(l.Goodbye, silence))
					waits[name] = append(waits[name], r.During.To-l.Serves.To)
					break
				}
			}
		}
	}
	return waits
}

// survivorsWait is the time until a stream had given all that were well. If one is missing, that is the whole stream's.
func (c *court) survivorsWait(r *request) (wait time.Duration) {
	for _, i := range c.line {
		if !r.asked().holds(i) || !c.sound(i, r.During) {
			continue
		}
		at := r.During.To
		if n := slices.IndexFunc(r.Lines, func(l line) bool { return l.ID == i && l.State == up }); n >= 0 {
			at = r.Lines[n].At
		}
		wait = max(wait, at-r.During.From)
	}
	return wait
}
