package chaos

import (
	"cmp"
	"errors"
	"slices"
)

// Gravity ranks what a run got wrong, gravest first.
type Gravity int

// The gravities. Breakage is anything but an answer: a repair that does not end, a flood, a panic.
const (
	WrongAnswer Gravity = iota
	FalseDenial
	Breakage
	Refusal
	Gravities
)

func (g Gravity) String() string {
	return [...]string{"wrong answer", "false denial", "breakage", "refusal"}[g]
}

// finding is an error of a known gravity.
type finding struct {
	error

	gravity Gravity
}

// GravityOf returns the gravest thing in the error of a run.
func GravityOf(err error) Gravity {
	if first, ok := errors.AsType[finding](err); ok {
		return first.gravity
	}
	return Breakage
}

// gravestFirst joins errors, in an order that lets GravityOf and a reader stop at the first.
func gravestFirst(errs ...error) error {
	var findings []error
	for _, err := range errs {
		if err != nil {
			findings = append(findings, finding{err, GravityOf(err)})
		}
	}
	slices.SortStableFunc(findings, func(a, b error) int { return cmp.Compare(GravityOf(a), GravityOf(b)) })
	return errors.Join(findings...)
}
