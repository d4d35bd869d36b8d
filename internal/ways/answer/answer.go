// Package answer holds the JSON forms of the directory's answers, which the
// HTTP API sends and the commands print.
package answer

import (
	"errors"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/ids"
)

// Outcome begins every answer but the status.
type Outcome struct {
	Status string `json:"status"`
	Reason string `json:"reason,omitempty"`
	Advice
}

// OutcomeOf names the end of a request: success if there is no error.
func OutcomeOf(err error, success string) Outcome {
	var retry *fernmoor.RetryError
	var spelling *ids.SpellingError
	switch {
	case err == nil:
		return Outcome{Status: success}
	case errors.Is(err, fernmoor.ErrNotFound):
		return Outcome{Status: "not_found"}
	case errors.As(err, &retry):
		return Outcome{Status: "retry", Reason: retry.Reason}
	case errors.As(err, &spelling):
		return Outcome{Status: "error", Reason: err.Error(), Advice: Advice{Suggestion: spelling.Suggestion}}
	}
	return Outcome{Status: "error", Reason: err.Error()}
}

// Failure returns the error of a lookup, unless the gateway did answer. A conflict is a retry that comes with that answer.
func Failure(err error) error {
	if errors.Is(err, fernmoor.ErrConflict) {
		return nil
	}
	return err
}

func lookupOutcome(typed string, err error) Outcome {
	outcome := OutcomeOf(err, "found")
	if errors.Is(err, fernmoor.ErrNotFound) {
		outcome.Advice = ForAbsent(typed)
	}
	return outcome
}

// Lookup returns the answer to a lookup of the id that was typed.
func Lookup(typed string, found fernmoor.Found, err error) any {
	if Failure(err) != nil {
		return miss(typed, found.Path, found.Caveats, err)
	}
	return struct {
		Outcome
		fernmoor.Found
	}{OutcomeOf(err, "found"), found}
}

// Condition returns the answer to a request for the status of the id that was typed.
func Condition(typed string, condition fernmoor.Condition, err error) any {
	if Failure(err) != nil {
		return miss(typed, nil, condition.Caveats, err)
	}
	return struct {
		Outcome
		fernmoor.Condition
	}{OutcomeOf(err, "found"), condition}
}

func miss(typed string, path []fernmoor.ID, caveats fernmoor.Caveats, err error) any {
	return struct {
		Outcome
		Path []fernmoor.ID `json:"path,omitempty"`
		fernmoor.Caveats
	}{lookupOutcome(typed, err), path, caveats}
}

// Page returns the answer to a range, given the prefix or the two ends that were typed.
func Page[Member fernmoor.Peer | fernmoor.Record](typed []string, page fernmoor.PageOf[Member], err error) any {
	outcome := OutcomeOf(err, "complete")
	if len(page.Gateways) == 0 {
		page.Gateways = []Member{}
		if err == nil && page.Next == nil {
			outcome.Advice = ForAbsent(typed...)
		}
	}
	if err != nil && page.Next == nil {
		// A null next would say that the range has ended.
		return struct {
			Outcome
			Gateways []Member `json:"gateways"`
			fernmoor.Caveats
		}{outcome, page.Gateways, page.Caveats}
	}
	return struct {
		Outcome
		fernmoor.PageOf[Member]
	}{outcome, page}
}

// Line returns the answer for one id of a batch.
func Line(typed string, result fernmoor.Result) any {
	return struct {
		ID fernmoor.ID `json:"id"`
		Outcome
		Gateway fernmoor.Record `json:"gateway,omitzero"`
		fernmoor.Caveats
	}{result.ID, lookupOutcome(typed, result.Err), result.Gateway, result.Caveats}
}

// LastEvent returns the event that ends a watch which has failed.
func LastEvent(err error) fernmoor.Event {
	return fernmoor.Event{Kind: "error", Time: time.Now().UTC().Truncate(time.Millisecond), Reason: OutcomeOf(err, "").Reason}
}
