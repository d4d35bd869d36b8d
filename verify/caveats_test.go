//go:build linux

package main

import (
	"testing"
	"time"
)

func marked(_ *record, r *request) { r.Answer.Partitioned = true }

func gasped(rec *record, _ *request) {
	rec.Lives[target].Goodbye, rec.Lives[target].Heard = power, true
}

// cutOff parts one gateway from the others, from 40 s to 60 s.
func cutOff(i id) doctor {
	return func(rec *record, _ *request) {
		rec.Phases[0].Merges, rec.Splits = true, []split{{Stands: seconds(40, 60), Sides: map[id]int{i: farSide}, Parts: map[id]int{i: 1}}}
	}
}

func TestDoctoredPartitions(t *testing.T) {
	founding := func(rec *record, _ *request) { rec.Phases[0].Founds = true }
	restarted := func(rec *record, _ *request) {
		rec.Lives[origin].CutOff, rec.Lives[origin].Exists.From = true, 42*time.Second
	}
	mustJudge(t, []doctored{
		{"denied across it", "", []doctor{denied, cutOff(20)}},
		{"found across it", "P1", []doctor{cutOff(20)}},
		{"denied on the same side", "P8", []doctor{denied, cutOff(30)}},
		{"denied on the same side after the heal", "", []doctor{denied, cutOff(30), sentAt(61, 62)}},
		{"no mark after a restart", "cut off", []doctor{denied, cutOff(10), restarted}},
		{"the mark after a restart", "", []doctor{denied, marked, cutOff(10), restarted}},
		{"the mark in a calm fleet", "cut off", []doctor{denied, marked, lived(target, 0, 40), sentAt(91, 92)}},
		{"denied in a cold start", "P8", []doctor{denied, founding}},
		{"denied in a cold start, with the mark", "", []doctor{denied, marked, founding}},
	})
}

func TestDoctoredSilence(t *testing.T) {
	names := func(silent ...pointer) doctor { return func(_ *record, r *request) { r.Answer.Silent = silent } }
	died := lived(target, 0, 40)
	sent := func(second float64) doctor {
		return func(rec *record, _ *request) { rec.Lives[target].Sent = []datagram{{seconds(second, second).From, 50}} }
	}
	mustJudge(t, []doctored{
		{"the dead", "", []doctor{died, lists(10, 30), names(at(20))}},
		{"the dead, with no address", "", []doctor{died, lists(10, 30), names(pointer{ID: 20})}},
		{"another's address", "silent", []doctor{died, lists(10, 30), names(pointer{20, at(30).Address})}},
		{"a stranger", "silent", []doctor{lists(10, 20, 30), names(at(25))}},
		{"twice", "silent", []doctor{died, lists(10, 30), names(at(20), at(20))}},
		{"one that is listed", "silent", []doctor{lists(10, 20, 30), names(at(20))}},
		{"one not asked about", "silent", []doctor{died, denied, names(at(30))}},
		{"the living, past the page", "silent", []doctor{lists(10), next(20), names(at(30))}},
		{"a prompt last gasp", "", []doctor{died, denied, gasped, sent(40.05)}},
		{"a late last gasp", "last gasp", []doctor{died, denied, gasped, sent(40.11)}},
	})
}

func TestDoctoredCommands(t *testing.T) {
	exits := func(code int) doctor {
		return func(rec *record, r *request) {
			r.Code = code
			rec.Commands, rec.Requests = []command{{*r, bystander}}, nil
		}
	}
	atTimeout := func(_ *record, r *request) { r.During.To = r.During.From + commandTimeout - time.Millisecond }
	mustJudge(t, []doctored{
		{"found", "", []doctor{exits(0)}},
		{"found after its death", "P1", []doctor{lived(target, 0, 40), exits(0)}},
		{"denied by both", "P8", []doctor{denied, exits(1)}},
		{"denied though the second reaches it", "P8", []doctor{denied, marked, cutOff(10), exits(3)}},
		{"omitted though the second reaches it", "P8", []doctor{lists(10, 30), cutOff(10), exits(0)}},
		{"denied as the second is frozen", "", []doctor{denied, marked, cutOff(10), suffers(bystander, paused, 45, 55), exits(3)}},
		{"denied as the second took too long", "", []doctor{denied, marked, sentAt(45, 45), atTimeout, cutOff(10), exits(3)}},
		{"marked, but sure by its exit code", "API", []doctor{denied, marked, cutOff(20), exits(1)}},
		{"refused as the first is frozen", "two agents", []doctor{refused, suffers(origin, paused, 45, 55), exits(3)}},
		{"refused in a storm", "two agents", []doctor{refused, exits(3)}},
		{"refused in a merge", "", []doctor{merge, refused, exits(3)}},
		{"late", "P1 late", []doctor{sentAt(45, 56), exits(0)}},
	})
}
