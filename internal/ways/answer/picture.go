package answer

import "fernmoor.example/fernmoor"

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

// Retired says how many dark gateways were taken out of the picture.
type Retired struct {
	Count int `json:"retired"`
}

// Unretired says how many retired gateways were put back.
type Unretired struct {
	Count int `json:"unretired"`
}
