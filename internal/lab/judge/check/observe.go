package check

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Judged is a request, and its place in the measure over all answers.
type Judged struct {
	scenario.Request
	// Kind is its place in report.Answers.Kinds, or -1 if the measure leaves it out.
	Kind   int
	Wait   time.Duration
	GaveUp bool
}
