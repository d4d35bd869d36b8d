// Package alike holds short texts that resemble one another in little memory.
// The profiles of a feeder's gateways mostly differ in a few letters, and a watch may hold those of a whole fleet.
package alike

import (
	"bytes"
	"math"
	"strings"
)

const (
	// leastCopy is the shortest run that is worth a step's three bytes.
	leastCopy = 5
	// longestRun is what a length of one byte can count.
	longestRun = math.MaxUint8
)

// Text never changes, so its copies share their memory. The zero value is empty.
type Text struct {
	// With no model, own is the text. Otherwise it is steps: a count, so many letters, and then the place and length of a run in the model.
	own   string
	model *string
}

// Of returns a text that shares nothing.
func Of(text []byte) Text { return Text{own: string(text)} }

// Like returns a text that shares what it can with this one, if that saves half.
func (t Text) Like(text []byte) Text {
	model := t.model
	if model == nil {
		model = new(t.own)
	}
	if steps := stepsTo(text, *model); 2*len(steps) < len(text) {
		return Text{string(steps), model}
	}
	return Of(text)
}

func stepsTo(text []byte, model string) (steps []byte) {
	for len(text) > 0 {
		letters, place, length := 0, 0, 0
		for ; letters < min(len(text), longestRun); letters++ {
			if place, length = runOf(text[letters:], model); length > 0 {
				break
			}
		}
		steps = append(append(append(steps, byte(letters)), text[:letters]...), byte(place), byte(length))
		text = text[letters+length:]
	}
	return steps
}

// runOf finds the beginning of a text in the model. The length is zero if that is not there.
func runOf(text []byte, model string) (place, length int) {
	if len(text) < leastCopy {
		return 0, 0
	}
	if place = strings.Index(model, string(text[:leastCopy])); place < 0 || place > longestRun {
		return 0, 0
	}
	for length < min(len(text), len(model)-place, longestRun) && text[length] == model[place+length] {
		length++
	}
	return place, length
}

// Bytes returns the text in memory of its own. Junk gives some text, and no panic.
func (t Text) Bytes() (text []byte) {
	if t.model == nil {
		return append(text, t.own...)
	}
	model := *t.model
	for rest := t.own; len(rest) > 0 && int(rest[0])+3 <= len(rest); {
		letters := int(rest[0])
		place, length := min(int(rest[letters+1]), len(model)), int(rest[letters+2])
		text = append(append(text, rest[1:1+letters]...), model[place:min(place+length, len(model))]...)
		rest = rest[letters+3:]
	}
	return text
}

// Equal reports whether two texts read the same.
func (t Text) Equal(other Text) bool { return t == other || bytes.Equal(t.Bytes(), other.Bytes()) }
