package answer

import (
	"strings"

	"fernmoor.example/fernmoor"
)

// Question is an id or a range that a person typed. The spelling is kept, since advice depends on it.
type Question struct {
	// ID, Prefix, or From and To are set, as the API's parameters of those names take them.
	ID     string `json:"id,omitempty"`
	Prefix string `json:"prefix,omitempty"`
	From   string `json:"from,omitempty"`
	To     string `json:"to,omitempty"`
	// Range is what they mean.
	Range fernmoor.Span `json:"range"`
}

// Typed returns the id, the prefix or the two ends.
func (q Question) Typed() []string {
	if q.From != "" {
		return []string{q.From, q.To}
	}
	return []string{q.ID + q.Prefix}
}

// ParseQuestion reads what is an id if it can be one, and otherwise a range.
func ParseQuestion(text string) (Question, error) {
	words := strings.Fields(text)
	text = strings.Join(words, " ")
	id, err := fernmoor.ParseID(text)
	if err == nil || len(words)%2 == 1 && !strings.Contains(text, "/") || text == "" {
		return Question{ID: text, Range: fernmoor.Span{From: id, To: id}}, err
	}
	return rangeQuestion(words)
}

// ParseArguments is ParseQuestion for a command's arguments. Two are the ends of a range, though their digits might make one id.
func ParseArguments(args []string) (Question, error) {
	if len(args) == 2 {
		return rangeQuestion(args)
	}
	return ParseQuestion(strings.Join(args, " "))
}

func rangeQuestion(words []string) (Question, error) {
	typed, r, err := ParseRange(words)
	if len(typed) == 1 {
		return Question{Prefix: typed[0], Range: fernmoor.Span(r)}, err
	}
	return Question{From: typed[0], To: typed[1], Range: fernmoor.Span(r)}, err
}

// ParseRange puts together what a shell has split: ids written in groups, and spaces around a slash.
// It also returns the prefix or the two ends as they were typed.
func ParseRange(words []string) (typed []string, r fernmoor.Range, err error) {
	if whole := strings.Join(words, " "); strings.Contains(whole, "/") || len(words)%2 == 1 {
		r, err = fernmoor.ParsePrefix(whole)
		return []string{whole}, r, err
	}
	typed = []string{strings.Join(words[:len(words)/2], " "), strings.Join(words[len(words)/2:], " ")}
	r, err = fernmoor.ParseRange(typed[0], typed[1])
	return typed, r, err
}
