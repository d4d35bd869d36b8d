package answer

import (
	"errors"

	"fernmoor.example/fernmoor"
)

// AdvisedPicture is a picture, with any advice.
type AdvisedPicture struct {
	fernmoor.Picture
	Advice
}

// Picture returns the answer to a request for a picture, given the prefix or the two ends that were typed.
func Picture(typed []string, picture fernmoor.Picture) AdvisedPicture {
	advised := AdvisedPicture{Picture: picture}
	if picture.Up+picture.Suspect+picture.Dark == 0 {
		advised.Advice = ForAbsent(typed...)
	}
	return advised
}

// Failed is what the answer to a decision has besides its count, unless that is confirmed.
type Failed struct {
	Outcome
	// Taken says that the agent has taken the decision all the same.
	Taken bool `json:"taken"`
}

// Retired says how many dark gateways were taken out of the picture.
type Retired struct {
	*Failed
	Count int `json:"retired"`
}

// Unretired says how many retired gateways were put back.
type Unretired struct {
	*Failed
	Count int `json:"unretired"`
}

// FailureOf returns nil for a decision that has ended with no error.
func FailureOf(count int, err error) *Failed {
	if err == nil {
		return nil
	}
	retry, isRetry := errors.AsType[*fernmoor.RetryError](err)
	taken := isRetry && retry.Taken
	return &Failed{Outcome: OutcomeOf(err, ""), Taken: taken || count > 0}
}
