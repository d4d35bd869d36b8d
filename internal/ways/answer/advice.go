package answer

import (
	"cmp"
	"fmt"
	"strings"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/ids"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Advice goes with an answer to a question that may not be the one that was meant.
type Advice struct {
	// Hint says in plain words what was asked.
	Hint string `json:"hint,omitempty"`
	// Suggestion is what to ask instead: a prefix, or two ids with a space between them.
	Suggestion string `json:"suggestion,omitempty"`
}

// ForAbsent returns the advice for a negative answer to an id, a prefix or the
// two ends of a range, as they were typed. There is some only if an id was short:
// it gained zeros on the left, but people write the first digits of a feeder so.
func ForAbsent(typed ...string) Advice {
	var asked []string
	var meant []skipplus.Range
	prefix, short := "", false
	for _, text := range typed {
		idText, length, hasLength := strings.Cut(text, "/")
		id, err := skipplus.ParseID(idText)
		if err != nil {
			return Advice{}
		}
		var beginning skipplus.Range
		beginning, prefix = ids.Beginning(idText)
		short = short || prefix != "" && id != 0
		meant, asked = append(meant, beginning), append(asked, id.String())
		if hasLength {
			asked[len(asked)-1] += "/" + strings.TrimSpace(length)
		}
	}
	if !short {
		return Advice{}
	}
	advice := Advice{Hint: fmt.Sprintf("A short id gains zeros on the left, so this asked for %s.", strings.Join(asked, " to "))}
	if len(typed) == 1 {
		advice.Suggestion = prefix
	} else if meant[0].From <= meant[1].To {
		advice.Suggestion = fmt.Sprintf("%s %s", meant[0].From, meant[1].To)
	}
	return advice
}

// Event is an event of a watch, with any advice.
type Event struct {
	fernmoor.Event
	// Witnessed comes with a down, and is false if that has After.
	Witnessed *bool `json:"witnessed,omitempty"`
	Advice
}

// Advised returns a function that adds the advice for some typed ranges to a watch's first list, if that is empty.
func Advised(typed ...[]string) func(fernmoor.Event) Event {
	var advice Advice
	for _, one := range typed {
		advice = cmp.Or(advice, ForAbsent(one...))
	}
	return func(event fernmoor.Event) Event {
		advised := Event{Event: event}
		if event.Kind == fernmoor.EventDown {
			advised.Witnessed = new(event.After.IsZero())
		}
		if event.Kind == fernmoor.EventSynced {
			advised.Advice = advice
		}
		if event.Kind == fernmoor.EventSynced || event.Kind == fernmoor.EventUp {
			advice = Advice{}
		}
		return advised
	}
}
