package check_test

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// machine returns the part of the writer that watches some gateways for some time.
func (h *history) machine(t *testing.T, gateways []int, since, until time.Duration) *record.Part {
	t.Helper()
	header, watched := record.Header{Writer: id(gateways[0]).String(), Since: since}, map[skipplus.ID]bool{}
	for _, gateway := range gateways {
		header.Gateways, watched[id(gateway)] = append(header.Gateways, id(gateway)), true
	}
	var events []record.Event
	for _, event := range h.events {
		var gateway skipplus.ID
		var at time.Duration
		switch e := event.(type) {
		case record.Table:
			gateway, at = e.Gateway, e.At
		case record.Join:
			gateway, at = e.Gateway, e.At
		case record.Request:
			gateway, at = e.Origin, e.At
		case record.Fault:
			gateway, at = h.Faults[e.Index].ID, e.Begin
		}
		if watched[gateway] && since <= at && at <= until {
			events = append(events, event)
		}
	}
	return part(t, header, events, until, until == h.Length)
}

func TestALostMachineLeavesAVerdictOnTheRest(t *testing.T) {
	west, east := span(0, 10), span(10, fleetSize)
	for _, s := range []story{
		{"only its record was lost", "", func(h *history) {
			h.lookup(60*sec, 20, 5, h.found(5, 2))
			h.lookup(60*sec, 5, 20, h.found(20, 2))
		}},
		{"it lost power", "", func(h *history) {
			h.settle(25*sec, east)
			h.lookup(60*sec, 20, 5, notFound)
		}},
		{"the rest repaired only in part", "P2", func(h *history) { h.settle(25*sec, span(10, 20)) }},
		{"the rest gave a wrong answer", "P1", func(h *history) { h.lookup(60*sec, 20, 25, h.found(26, 2)) }},
	} {
		t.Run(s.name, func(t *testing.T) {
			h := newHistory(fleetSize)
			s.tell(h)
			rest := h.machine(t, east, 0, h.Length)
			cut, missing := h.check(t, h.machine(t, west, 0, 20*sec), rest), h.check(t, rest)
			requireBroken(t, cut, s.breaks)
			requireBroken(t, missing, s.breaks)
			if !strings.Contains(cut.Summary(), "cut short at 20s") || !strings.Contains(missing.Summary(), "10 gateways are in no record") {
				t.Errorf("the loss is not noted:\n%s%s", cut.Summary(), missing.Summary())
			}
		})
	}
}

func TestAMachineThatComesBackIsJudgedAgain(t *testing.T) {
	for answerAt, breaks := range map[time.Duration]string{30 * sec: "", 80 * sec: "P4"} {
		h := newHistory(fleetSize)
		h.settle(25*sec, allBut(5))
		h.move(40*sec, scenario.OpStart, 5, 5)
		h.settle(42*sec, allBut())
		h.join(42*sec, 5)
		h.lookup(answerAt, 20, 5, notFound)
		h.lookup(30*sec, 5, 20, noAnswer)
		parts := []*record.Part{h.machine(t, []int{5}, 39*sec, h.Length), h.machine(t, []int{5}, 0, 20*sec), h.machine(t, allBut(5), 0, h.Length)}
		requireBroken(t, h.check(t, parts...), breaks)
	}
}

func TestARecordOfAnotherScenarioIsRefused(t *testing.T) {
	h := newHistory(fleetSize)
	_, err := check.Run(newHistory(3).Scenario, part(t, h.header, h.events, h.Length, true))
	if err == nil || !strings.Contains(err.Error(), "not of this scenario") {
		t.Errorf("got %v", err)
	}
}
