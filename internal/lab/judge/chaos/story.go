package chaos

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Log asks for a run's story.
type Log struct {
	// Out is nil for no story.
	Out io.Writer
	// Brief ends the story at the gravest finding, and leaves out all requests and watches but the one at fault.
	Brief bool
}

// story tells a run in the words of its script.
type story struct {
	Log
	script *Script
	events []record.Event
}

func newStory(s *Script, log Log) *story { return &story{Log: log, script: s} }

func (s *story) hear(event record.Event) {
	if s.Out != nil {
		s.events = append(s.events, event)
	}
}

var hexID = regexp.MustCompile(`\b[0-9a-f]{16}\b`)

func (s *story) tell(player *sim.Player, found Findings) {
	if s.Out == nil {
		return
	}
	w := newWriter(s.script)
	for _, line := range w.setting() {
		fmt.Fprintln(s.Out, line)
	}
	offense := &report.Violation{TimeMS: scenario.Millis(player.Now())}
	if len(found) > 0 && found[0].violation != nil {
		offense = found[0].violation
	}
	for _, event := range s.events {
		at, text := w.event(event)
		if text != "" && (!s.Brief || scenario.Millis(at) <= offense.TimeMS && leadsTo(offense, event)) {
			fmt.Fprintf(s.Out, "%9.3f %s\n", at.Seconds(), text)
		}
	}
	if s.Brief {
		found = found[:min(1, len(found))]
	} else {
		for _, n := range player.World().Up() {
			fmt.Fprintf(s.Out, "%9.3f %s ends with %+v\n", player.Now().Seconds(), w.id(n.ID()), n.Status())
		}
	}
	for _, f := range found {
		fmt.Fprintln(s.Out, "FAILED:", hexID.ReplaceAllStringFunc(f.String(), func(text string) string {
			id, _ := skipplus.ParseID(text)
			return w.id(id)
		}))
	}
}

func leadsTo(offense *report.Violation, event record.Event) bool {
	switch e := event.(type) {
	case record.Request:
		return e.Row+1 == offense.Request
	case record.Watched:
		return e.Gateway.String() == offense.Watcher
	default:
		return true
	}
}

// event returns no text for what a story leaves out.
func (w writer) event(event record.Event) (at time.Duration, text string) {
	switch e := event.(type) {
	case record.Fault:
		return e.Begin, "FAULT " + w.fault(e.Index)
	case record.Join:
		return e.At, fmt.Sprintf("%s joined=%t", w.id(e.Gateway), !e.Withdrawn)
	case record.Neighbor:
		return e.At, fmt.Sprintf("%s %s %s", w.id(e.Gateway), [...]string{"adds", "removes", "evicts"}[e.Change], w.pointer(e.Peer))
	case record.Table:
		return e.At, fmt.Sprintf("%s has %s", w.id(e.Gateway), joined(e.Neighbors, w.pointer))
	case record.Watched:
		text = fmt.Sprintf("%s watch: %v", w.id(e.Gateway), e.News)
		if !slices.Contains([]record.News{record.Begun, record.Synced, record.Stale}, e.News) {
			text += " " + w.pointer(e.Peer)
		}
		return e.At, text + markText(e.Partitioned)
	case record.Request:
		last := e.Attempts[len(e.Attempts)-1]
		question := w.ask(ask{origins: []skipplus.ID{e.Origin}, isRange: e.IsRange, ids: e.Range})
		outcome := [...]string{"no answer", "retry", "found", "not found", "complete"}[last.Outcome]
		return last.Answered, fmt.Sprintf("request %d, %s (attempt %d, sent %.3f): %s %s",
			e.Row+1, question, len(e.Attempts), last.Sent.Seconds(), outcome+markText(last.Partitioned), joined(last.Gateways, w.pointer))
	default:
		return 0, ""
	}
}

func markText(partitioned bool) string {
	if partitioned {
		return " (partitioned)"
	}
	return ""
}
