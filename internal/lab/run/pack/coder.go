package pack

import (
	"encoding/binary"
	"errors"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

var errMalformed = errors.New("a column ends early")

// coder moves values into named columns or, if reading, out of them. So one
// description of each event serves both ways, and they cannot drift apart.
type coder struct {
	codebook

	reading bool
	columns map[string][]byte
	err     error
}

// number codes a value as its distance from a guess. Good guesses are what makes a column compress.
func number[T ~int | ~int32 | ~int64 | ~uint8 | ~uint64](c *coder, column string, value *T, guess T) {
	if !c.reading {
		c.columns[column] = binary.AppendVarint(c.columns[column], int64(*value-guess))
		return
	}
	distance, size := binary.Varint(c.columns[column])
	if size <= 0 {
		c.err = errMalformed
		return
	}
	*value, c.columns[column] = guess+T(distance), c.columns[column][size:]
}

func (c *coder) flag(column string, value *bool) {
	bit := 0
	if *value {
		bit = 1
	}
	number(c, column, &bit, 0)
	*value = bit == 1
}

// time relies on a record's times being whole microseconds.
func (c *coder) time(column string, value *time.Duration, guess time.Duration) {
	micros := value.Microseconds()
	number(c, column, &micros, guess.Microseconds())
	*value = time.Duration(micros) * time.Microsecond
}

func (c *coder) text(column string, value *string) {
	content := []byte(*value)
	list(c, column+" length", &content, func(b, _ *byte) { number(c, column, b, 0) })
	*value = string(content)
}

func (c *coder) id(column string, value *skipplus.ID, guess skipplus.ID) {
	short := c.shorten(scenario.Pointer{ID: *value})
	number(c, column, &short.ID, c.shorten(scenario.Pointer{ID: guess}).ID)
	*value = c.restore(short).ID
}

func (c *coder) pointer(column string, value *scenario.Pointer, guess skipplus.ID) {
	short := c.shorten(*value)
	number(c, column, &short.ID, c.shorten(scenario.Pointer{ID: guess}).ID)
	number(c, "slot", &short.Slot, 0)
	*value = c.restore(short)
}

func (c *coder) pointers(column string, values *[]scenario.Pointer, guess skipplus.ID) {
	list(c, column+" count", values, func(p, _ *scenario.Pointer) {
		c.pointer(column, p, guess)
		guess = p.ID
	})
}

// list codes a length, and has code do each item. The item before the first is a zero one.
func list[T any](c *coder, column string, items *[]T, code func(item, previous *T)) {
	length := len(*items)
	number(c, column, &length, 0)
	var previous T
	for i := 0; i < length && c.err == nil; i++ {
		if c.reading {
			var zero T
			*items = append(*items, zero)
		}
		code(&(*items)[i], &previous)
		previous = (*items)[i]
	}
}
