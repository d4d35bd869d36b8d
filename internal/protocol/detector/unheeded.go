package detector

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// An accuser has had time to take in an answer after heededIn, on all but the slowest links. The answer is remembered for answerKept.
	heededIn, answerKept = 2 * time.Second, 8 * time.Second
	maxAnswers           = 64
)

// answers are the accusations that this gateway has lately refuted. Slow links get the living accused too, but that ends with the first answer.
type answers []answer

type answer struct {
	accusation
	at base.Time
}

// add keeps the time of the first answer.
func (s *answers) add(a accusation, now base.Time) {
	s.expire(now)
	if len(*s) < maxAnswers && !slices.ContainsFunc(*s, func(old answer) bool { return old.accusation == a }) {
		*s = append(*s, answer{a, now})
	}
}

// unheeded reports whether an accusation was refuted so long ago that it should have ended.
func (s answers) unheeded(a accusation, now base.Time) bool {
	return slices.ContainsFunc(s, func(old answer) bool {
		return old.accusation == a && now-old.at >= heededIn && now-old.at <= answerKept
	})
}

func (s *answers) expire(now base.Time) {
	if *s = slices.DeleteFunc(*s, func(old answer) bool { return old.at > now || now-old.at > answerKept }); len(*s) == 0 {
		*s = nil
	}
}
