package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Limits of a scenario.
const (
	MaxLength = 30 * 24 * time.Hour
	MaxSlots  = 1 << 24
)

// fields converts and checks the fields of one row or object. It keeps the
// first error, so that callers read straight through and look once at the end.
type fields struct {
	scenario *Scenario
	inFleet  map[skipplus.ID]bool
	err      error
}

func (f *fields) failf(name, format string, args ...any) {
	if f.err == nil {
		f.err = fmt.Errorf("%s: %s", name, fmt.Sprintf(format, args...))
	}
}

func (f *fields) id(name, text string) skipplus.ID {
	id, err := skipplus.ParseID(text)
	if err != nil {
		f.failf(name, "%v", err)
	}
	return id
}

func (f *fields) gateway(name, text string) skipplus.ID {
	id := f.id(name, text)
	if !f.inFleet[id] {
		f.failf(name, "gateway %s is not in %s", id, fleetFile)
	}
	return id
}

func (f *fields) group(name, group string) string {
	if _, ok := f.scenario.Groups[group]; !ok && group != GroupAll {
		f.failf(name, "group %.40q is not in %s", group, groupsFile)
	}
	return group
}

func (f *fields) number(name, text string) float64 {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		f.failf(name, "%.40q is not a number", text)
	}
	return value
}

// optional reads a cell that holds a number or nothing.
func (f *fields) optional(name, text string) *float64 {
	if text == "" {
		return nil
	}
	return new(f.number(name, text))
}

func (f *fields) upTo(name string, value, most float64) float64 {
	if inside := value >= 0 && value <= most; !inside {
		f.failf(name, "%v is not between 0 and %.0f", value, most)
	}
	return value
}

func (f *fields) whole(name string, value float64, most int) int {
	if f.upTo(name, value, float64(most)) != float64(int(value)) {
		f.failf(name, "%v is not a whole number", value)
	}
	return int(value)
}

func (f *fields) slot(name string, value float64) Slot {
	if value >= float64(f.scenario.Slots) {
		f.failf(name, "there is no slot %v: addr_slots is %d", value, f.scenario.Slots)
	}
	return Slot(f.whole(name, value, MaxSlots))
}

func (f *fields) millis(name string, value float64) time.Duration {
	f.upTo(name, value, Millis(MaxLength))
	return time.Duration(value * float64(time.Millisecond)).Round(time.Microsecond)
}

// moment reads the t_ms of a file that is in time order.
func (f *fields) moment(value float64, previous time.Duration) time.Duration {
	at := f.millis("t_ms", value)
	switch {
	case at < previous:
		f.failf("t_ms", "%v comes after %v: sort the file by time", value, Millis(previous))
	case at > f.scenario.Length:
		f.failf("t_ms", "%v is past the end: length_s is %v", value, f.scenario.Length.Seconds())
	}
	return at
}

func oneOf[Word ~string](f *fields, name string, word Word, allowed ...Word) Word {
	if !slices.Contains(allowed, word) {
		f.failf(name, "%.40q is not one of %v", word, allowed)
	}
	return word
}

// words spells a flag's false and true.
type words [2]string

func (w words) of(flag bool) string {
	if flag {
		return w[1]
	}
	return w[0]
}

func (f *fields) flag(name, text string, w words) bool {
	return text != w[0] && oneOf(f, name, text, w[0], w[1]) == w[1]
}

// required returns the value of a JSON number that must be present.
func (f *fields) required(name string, value *float64) float64 {
	if value == nil {
		f.failf(name, "is missing")
		return 0
	}
	return *value
}

// Millis returns a time in milliseconds, the unit of scenario files and reports.
func Millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
