//go:build linux

package main

import (
	"slices"
	"testing"
	"time"
)

func seconds(from, to float64) span {
	return span{time.Duration(from * float64(time.Second)), time.Duration(to * float64(time.Second))}
}

func at(i id) pointer { return pointer{i, slotAddress(int(i))} }

// honest is a clean record: gateways 10, 20 and 30, faults until 60 s, and one lookup of 20 from 10 at 50 s.
func honest() *record {
	rec := &record{Gateways: 4, End: 200 * time.Second, Phases: []phase{{Name: "churn", Faults: seconds(0, 60), Repaired: 65 * time.Second}}}
	for _, i := range []id{10, 20, 30} {
		rec.Lives = append(rec.Lives, &life{pointer: at(i), Exists: seconds(0, 200), Serves: seconds(5, 200)})
	}
	rec.Requests = []request{{From: 20, To: 20, During: seconds(50, 51), Code: 200, Answer: answer{Status: found, Gateway: at(20)}}}
	return rec
}

type doctor func(rec *record, r *request)

func denied(_ *record, r *request) { r.Code, r.Answer = 404, answer{Status: notFound} }

func refused(_ *record, r *request) {
	r.Code, r.RetryAfter, r.Answer = 503, "1", answer{Status: retry, Reason: "busy"}
}

func sentAt(from, to float64) doctor {
	return func(_ *record, r *request) { r.During = seconds(from, to) }
}

func waited(ms time.Duration) doctor {
	return func(_ *record, r *request) { r.Waited = ms * time.Millisecond }
}

func lists(ids ...id) doctor {
	return func(_ *record, r *request) {
		r.From, r.To, r.Limit, r.Answer = 0, 99, 256, answer{Status: complete}
		for _, i := range ids {
			r.Answer.Gateways = append(r.Answer.Gateways, at(i))
		}
	}
}

func next(i id) doctor { return func(_ *record, r *request) { r.Answer.Next = &i } }

const origin, target, bystander = 0, 1, 2

func suffers(who int, kind string, from, to float64) doctor {
	return func(rec *record, _ *request) {
		rec.Lives[who].Outages = []outage{{kind, seconds(from, to), seconds(from, to)}}
	}
}

func lived(who int, from, to float64) doctor {
	return func(rec *record, _ *request) {
		rec.Lives[who].Exists, rec.Lives[who].Serves = seconds(from, to), seconds(from, to)
	}
}

func merge(rec *record, _ *request) { rec.Phases[0].Merges = true }

func cutAt(from, to float64) doctor {
	return func(rec *record, _ *request) {
		rec.Splits = []split{{Stands: seconds(from, to), Sides: map[id]int{20: farSide}, Parts: map[id]int{10: 1, 20: 2, 30: 1}}}
	}
}

func distant(i id) doctor {
	return func(rec *record, _ *request) {
		rec.Distant, rec.Far = map[id]time.Duration{i: 3 * time.Second}, seconds(0, 200)
	}
}

func insisted(from, to float64) doctor {
	return func(rec *record, r *request) {
		rec.Vigils = []vigil{{*r, 10 * time.Second}}
		rec.Vigils[0].During = seconds(from, to)
	}
}

func tooManyHops(_ *record, r *request) { r.Answer.Hops = 7 }

func unanswered(_ *record, r *request) { r.Failure, r.Answer = "reset", answer{} }

type doctored struct {
	name, broken string
	doctors      []doctor
}

func TestDoctoredRecords(t *testing.T) {
	mustJudge(t, []doctored{
		{"honest", "", nil},
		{"another gateway", "P1", []doctor{func(_ *record, r *request) { r.Answer.Gateway = at(30) }}},
		{"another address", "P1", []doctor{func(_ *record, r *request) { r.Answer.Gateway.Address = at(30).Address }}},
		{"found after its death", "P1", []doctor{lived(target, 0, 49.9)}},
		{"died during the request", "", []doctor{lived(target, 0, 50.1)}},
		{"found while frozen", "P1", []doctor{suffers(target, paused, 40, 55)}},
		{"found while revoked", "P1", []doctor{suffers(target, revoked, 40, 55)}},
		{"found over a slow link", "", []doctor{suffers(target, slow, 40, 55)}},
		{"late", "P1 late", []doctor{sentAt(50, 53.3)}},
		{"late by the kernel's clock", "P1 late", []doctor{sentAt(50, 54), waited(3300)}},
		{"only read late", "", []doctor{sentAt(50, 54), waited(3010)}},
		{"late from a paused origin", "", []doctor{sentAt(50, 58), suffers(origin, paused, 40, 56)}},
		{"late from a cut origin", "P1 late", []doctor{refused, sentAt(50, 58), suffers(origin, deaf, 40, 56)}},
		{"unanswered", "P1", []doctor{unanswered}},
		{"unanswered by a killed origin", "", []doctor{unanswered, lived(origin, 0, 50.5)}},
		{"listed after its death", "P1", []doctor{lists(10, 20, 30), lived(target, 0, 40)}},
		{"listed while frozen", "P1", []doctor{lists(10, 20, 30), suffers(target, paused, 40, 55)}},
		{"never repaired", "P2", []doctor{func(rec *record, _ *request) { rec.Phases[0].Repaired = never }}},
		{"repaired late", "P2", []doctor{func(rec *record, _ *request) { rec.Phases[0].Repaired = 151 * time.Second }}},
		{"too many hops", "P3", []doctor{sentAt(95, 96), tooManyHops}},
		{"too many hops just after a repair", "P3", []doctor{sentAt(66, 67), tooManyHops}},
		{"many hops during a repair", "", []doctor{sentAt(63, 64), tooManyHops}},
		{"range refused during faults", "", []doctor{lists(), refused}},
		{"range refused for 10 s after 30 s of quiet", "P4", []doctor{lists(), refused, insisted(90.1, 100.2)}},
		{"refused during faults", "", []doctor{refused, sentAt(89, 90)}},
		{"refused after 30 s of quiet", "P4", []doctor{refused, sentAt(90.1, 91)}},
		{"flood", "P5", []doctor{func(rec *record, _ *request) { rec.Lives[0].Sent = bursts(50, 33, 50) }}},
		{"loop", "P6", []doctor{func(_ *record, r *request) { r.Answer.Path = []id{30, 10, 30, 20} }}},
		{"denied", "P8", []doctor{denied}},
		{"denied when dead", "", []doctor{denied, lived(target, 0, 40)}},
		{"denied before its acknowledgement", "", []doctor{denied, lived(target, 50.5, 200)}},
		{"denied just after its acknowledgement", "P8", []doctor{denied, lived(target, 49.99, 200)}},
		{"denied while another was paused", "P8", []doctor{denied, suffers(bystander, paused, 40, 55)}},
		{"denied while another had a lossy link", "P8", []doctor{denied, suffers(bystander, lossy, 40, 55)}},
	})
}

func TestDoctoredTrouble(t *testing.T) {
	mustJudge(t, []doctored{
		{"denied in a fade", "P8", []doctor{denied, suffers(target, fade, 49, 50.4)}},
		{"denied after a longer silence", "", []doctor{denied, suffers(target, fade, 47, 48.6)}},
		{"denied behind a block", "P8", []doctor{denied, suffers(target, blocked, 40, 55)}},
		{"denied by an origin on a lossy link", "P8", []doctor{denied, suffers(origin, lossiest, 40, 55)}},
		{"denied in a long round trip's first minute", "", []doctor{denied, suffers(target, lengthened, -9, 21)}},
		{"denied after that minute", "P8", []doctor{denied, suffers(target, lengthened, -11, 19)}},
		{"a distant target refused in too short a time", "", []doctor{refused, sentAt(91, 94), distant(20)}},
		{"refused beside a distant gateway", "P4", []doctor{refused, sentAt(91, 94), distant(30)}},
		{"a conflict that is none", "API", []doctor{func(_ *record, r *request) { r.Answer.Conflict = []pointer{at(20), at(20)} }}},
		{"flood across a restart", "P5", []doctor{func(rec *record, _ *request) {
			rec.Lives[bystander].Sent = bursts(1, 17, 50)
			rec.Lives = append(rec.Lives, &life{pointer: at(30), Sent: bursts(1, 17, 50)})
		}}},
		{"refused for 10 s in the quiet", "P4", []doctor{insisted(91, 101.1)}},
		{"refused for 10 s in a storm", "P9", []doctor{insisted(40, 50.1)}},
		{"refused for 10 s in a merge", "", []doctor{merge, insisted(40, 50.1)}},
		{"refused for 10 s before its phase's cut", "P9", []doctor{merge, cutAt(55, 60), insisted(40, 50.1)}},
		{"denied before its phase's cut", "P8", []doctor{merge, cutAt(55, 60), denied}},
		{"looped, and was refused", "P6", []doctor{refused, func(_ *record, r *request) { r.Answer.Path = []id{30, 10, 30} }}},
		{"refused for 10 s beside trouble", "P9", []doctor{insisted(40, 50.1), suffers(bystander, severed, 30, 55)}},
		{"refused for less beside trouble", "", []doctor{insisted(40, 49.9)}},
		{"refused for 10 s after one crash", "P9", []doctor{denied, insisted(40, 50.1), lived(target, 0, 39)}},
		{"refused for 10 s in its own trouble", "", []doctor{insisted(40, 50.1), suffers(target, severed, 30, 45)}},
		{"refused for 10 s in the origin's trouble", "", []doctor{insisted(40, 50.1), suffers(origin, severed, 30, 45)}},
		{"feeder refused for 10 s in a member's trouble", "P9", []doctor{lists(10, 20, 30), insisted(40, 50.1), suffers(target, severed, 30, 45)}},
	})
}

func TestDoctoredDenialsAndPages(t *testing.T) {
	mustJudge(t, []doctored{
		{"denied on its own slow link", "P8", []doctor{denied, suffers(target, slow, 40, 55)}},
		{"denied by an origin that was just cut off", "P8", []doctor{denied, suffers(origin, severed, 20, 50)}},
		{"denied while starved", "P8", []doctor{denied, suffers(target, paused, 49, 50.4)}},
		{"denied by an origin that just woke", "P8", []doctor{denied, suffers(origin, paused, 20, 50)}},
		{"denied just after its own pause", "", []doctor{denied, suffers(target, paused, 10, 21)}},
		{"denied after its own pause and the repair", "P8", []doctor{denied, sentAt(66, 67), suffers(target, paused, 40, 55)}},
		{"denied long after its own pause", "P8", []doctor{denied, suffers(target, paused, 10, 19)}},
		{"denied during a merge", "", []doctor{denied, merge, sentAt(64, 64.5)}},
		{"denied after a merge", "P8", []doctor{denied, merge, sentAt(66, 67)}},
		{"not found without fresh word", "P8", []doctor{denied, lived(target, 0, 40), suffers(origin, severed, 45, 55)}},
		{"not found before joining", "P8", []doctor{denied, lived(target, 0, 40), func(rec *record, _ *request) { rec.Lives[origin].UnjoinedAt = time.Minute }}},
		{"whole range", "", []doctor{lists(10, 20, 30)}},
		{"range with a hole", "P8", []doctor{lists(10, 30)}},
		{"range with a hole after 30 s of quiet", "P4", []doctor{lists(10, 30), sentAt(91, 92)}},
		{"short page", "", []doctor{lists(10), next(20)}},
		{"page that skips", "P8", []doctor{lists(10), next(21)}},
		{"page that goes nowhere", "API", []doctor{lists(), next(0)}},
		{"unsorted range", "API", []doctor{lists(10, 30, 20)}},
		{"retry without Retry-After", "API", []doctor{refused, func(_ *record, r *request) { r.RetryAfter = "" }}},
	})
}

func mustJudge(t *testing.T, cases []doctored) {
	for _, c := range cases {
		rec := honest()
		for _, doctor := range c.doctors {
			doctor(rec, &rec.Requests[0])
		}
		got := judge(rec)
		if c.broken == "" && len(got) > 0 || c.broken != "" && (len(got) != 1 || got[0].Promise != c.broken) {
			t.Errorf("%s: want %q broken, got %v", c.name, c.broken, got)
		}
	}
}

// bursts sends the same burst at the start of each round, on a phase that the judge is not told.
func bursts(rounds, datagrams, bytes int) (sent []datagram) {
	for r := range rounds {
		for d := range datagrams {
			sent = append(sent, datagram{time.Duration(r)*round + 37*time.Millisecond + time.Duration(d)*time.Microsecond, bytes})
		}
	}
	return sent
}

func TestBudget(t *testing.T) {
	var steady []datagram
	for d := range 1000 {
		steady = append(steady, datagram{time.Duration(d) * round / 34, 50})
	}
	for _, c := range []struct {
		name string
		sent []datagram
		over bool
	}{
		{"full rounds", bursts(50, 32, 312), false},
		{"one datagram too many", bursts(1, 33, 50), true},
		{"too many bytes", bursts(1, 9, 1200), true},
		{"a slight, steady excess", steady, true},
		{"one large datagram", bursts(1, 1, 1201), true},
	} {
		if _, detail := overBudget(c.sent); (detail != "") != c.over {
			t.Errorf("%s: want over budget %t, got %q", c.name, c.over, detail)
		}
	}
}

func TestSurveySeesEveryDifference(t *testing.T) {
	var ids []id
	var live []pointer
	for i := id(1); i <= 40; i++ {
		ids, live = append(ids, i), append(live, at(i))
	}
	oracle := skipPlus(ids, bitsOf)
	for name, doctor := range map[string]func(*status){
		"":           func(*status) {},
		"missing":    func(s *status) { s.Neighbors = s.Neighbors[1:] },
		"extra":      func(s *status) { s.Neighbors = append(s.Neighbors, at(99)) },
		"twice":      func(s *status) { s.Neighbors = append(s.Neighbors, s.Neighbors[0]) },
		"moved":      func(s *status) { s.Neighbors[0].Address = at(99).Address },
		"temporary":  func(s *status) { s.Temporary = 1 },
		"unjoined":   func(s *status) { s.Joined = false },
		"wrong bits": func(s *status) { s.Bits++ },
	} {
		statuses := make([]status, len(ids))
		for n, i := range ids {
			statuses[n] = status{pointer: at(i), Bits: id(bitsOf(i)), Joined: true, Stable: true}
			for _, neighbor := range oracle[i] {
				statuses[n].Neighbors = append(statuses[n].Neighbors, at(neighbor))
			}
		}
		doctor(&statuses[7])
		found := compare(live, statuses)
		if got := slices.Concat(found.wrong, found.unsettled); len(got) != min(len(name), 1) {
			t.Errorf("%q: got %v", name, got)
		}
	}
}

func TestARunThatWasCutShortDoesNotPass(t *testing.T) {
	if whole, short := verdict(&record{}), verdict(&record{Unplayed: []string{"merge"}}); whole != 0 || short != exitFailed {
		t.Errorf("a whole run exits %d, and one that was cut short %d", whole, short)
	}
}
