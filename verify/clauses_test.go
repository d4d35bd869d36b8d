//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func fourth(rec *record, _ *request) {
	rec.Lives = append(rec.Lives, &life{pointer: at(40), Exists: seconds(0, 200), Serves: seconds(5, 200)})
}

func TestDoctoredHeals(t *testing.T) {
	hasMarked := func(who int, second float64) doctor {
		return func(rec *record, _ *request) {
			rec.Requests = append(rec.Requests, request{
				Origin: who, From: 99, To: 99, During: seconds(second-1, second), Code: 404, Answer: answer{Status: notFound, Partitioned: true},
			})
		}
	}
	inHeal := sentAt(61, 62)
	mustJudge(t, []doctored{
		{"unmarked in the cut", "P8", []doctor{fourth, cutOff(10), denied, hasMarked(origin, 45)}},
		{"unmarked in the heal", "P8", []doctor{fourth, cutOff(10), denied, inHeal, hasMarked(origin, 45)}},
		{"a range, unmarked in the heal", "P8", []doctor{fourth, cutOff(10), lists(10, 30, 40), inHeal, hasMarked(origin, 45)}},
		{"marked in the heal", "", []doctor{fourth, cutOff(10), denied, marked, inHeal, hasMarked(origin, 45)}},
		{"before the first mark", "", []doctor{fourth, cutOff(10), denied, hasMarked(origin, 55)}},
		{"after a mark from before the cut", "", []doctor{fourth, cutOff(10), denied, hasMarked(origin, 30)}},
		{"after another's mark", "", []doctor{fourth, cutOff(10), denied, inHeal, hasMarked(bystander, 45)}},
		{"by a side of a third", "", []doctor{cutOff(10), denied, inHeal, hasMarked(origin, 45)}},
		{"after the target's own outage", "", []doctor{fourth, cutOff(10), denied, inHeal, suffers(target, paused, 50, 55), hasMarked(origin, 45)}},
	})
}

func TestDoctoredStarvation(t *testing.T) {
	crashed, feeder := lived(target, 0, 20), lists(10, 30)
	hiccuped := suffers(target, paused, 17, 18.4)
	shared := suffers(bystander, paused, 17, 18.4)
	mustJudge(t, []doctored{
		{"its feeder, within the stated wait", "", []doctor{crashed, hiccuped, feeder, insisted(20, 32.9)}},
		{"its feeder, for longer", "P9", []doctor{crashed, hiccuped, feeder, insisted(20, 33.1)}},
		{"its feeder, when another was short too", "", []doctor{crashed, hiccuped, shared, feeder, insisted(21, 49)}},
		{"its feeder, for longer than that", "P9", []doctor{crashed, hiccuped, shared, feeder, insisted(21, 51)}},
		{"its feeder, after the wait for that", "P9", []doctor{crashed, hiccuped, shared, feeder, insisted(40, 50.1)}},
		{"its feeder, when it had long recovered", "P9", []doctor{crashed, suffers(target, paused, 7, 8.4), feeder, insisted(21, 31.1)}},
		{"its feeder, while it still runs", "P9", []doctor{hiccuped, lists(10, 20, 30), insisted(19, 29.1)}},
		{"another gateway", "P9", []doctor{lived(bystander, 0, 20), suffers(bystander, paused, 17, 18.4), insisted(21, 31.1)}},
	})
}

// Gateway 10 asks for the feeder of 20 and 30, which die. In so small a fleet both are neighbors of 40, which is distant.
func TestDoctoredDeathsInARow(t *testing.T) {
	feeder := func(_ *record, r *request) { r.From, r.To, r.Limit = 20, 30, 256 }
	attempts := func(timeout float64, starts ...float64) doctor {
		return func(rec *record, r *request) {
			attempt := *r
			attempt.Timeout, rec.Requests = seconds(0, timeout).To, nil
			for _, start := range starts {
				attempt.During = seconds(start, start+timeout)
				rec.Requests = append(rec.Requests, attempt)
			}
		}
	}
	row := func(second float64, more ...doctor) []doctor {
		all := []doctor{fourth, distant(40), feeder, refused, lived(target, 0, 20), lived(bystander, 0, second), insisted(21, 33.6)}
		return slices.Concat(all, []doctor{attempts(3, 21, 24.2, 27.4, 30.6)}, more)
	}
	quicker := func(rec *record, _ *request) { rec.Distant[40] = 1500 * time.Millisecond }
	goodbye := func(rec *record, _ *request) { rec.Lives[bystander].Goodbye = left }
	returned := func(rec *record, _ *request) {
		rec.Lives = append(rec.Lives, &life{pointer: at(20), Exists: seconds(27, 200), Serves: seconds(28, 200)})
	}
	mustJudge(t, []doctored{
		{"the second just before the attempt in which the first may be denied", "", row(27.4)},
		{"the second within that attempt, which could list it", "P9", row(27.5)},
		{"both may be denied just before the time is up", "P9", row(22.6)},
		{"both just after", "", row(22.8)},
		{"asked just before the first", "P9", row(27.4, lived(target, 0, 21.1))},
		{"in one attempt", "P9", row(27.4, attempts(10, 21))},
		{"beside a quicker neighbor", "P9", row(27.4, quicker)},
		{"when the slow neighbor had died before", "P9", row(27.4, lived(3, 0, 25))},
		{"with no slow neighbor", "P9", row(27.4, distant(50))},
		{"the second said goodbye", "P9", row(27.4, goodbye)},
		{"the first was back before the second", "P9", row(27.4, returned)},
	})
	rec := honest()
	for _, doctor := range row(27.4) {
		doctor(rec, &rec.Requests[0])
	}
	if got := newCourt(rec).countOutranked(); got != 1 {
		t.Errorf("counted %d excused refusals, want 1", got)
	}
}

func TestDoctoredMixedLinks(t *testing.T) {
	mixed := func(rec *record, _ *request) { rec.Mixed = seconds(10, 200) }
	mustJudge(t, []doctored{
		{"one retry in the quiet", "", []doctor{mixed, refused, sentAt(91, 94)}},
		{"refused for 10 s in the quiet", "P4", []doctor{mixed, insisted(91, 101.1)}},
		{"denied", "P8", []doctor{mixed, denied, sentAt(91, 92)}},
	})
}

func TestStrangersHaveNoNeighborInTheFirstFleet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := &schedule{plan: newPlan(minGateways, random), random: random}
	others, strangers := s.drawOtherFleet(s.line)
	neighbors := skipPlus(slices.Concat(s.line, others), bitsOf)
	for _, i := range strangers {
		if slices.Min(neighbors[i]) < othersFrom {
			t.Errorf("%v has the neighbors %v", i, neighbors[i])
		}
	}
}
