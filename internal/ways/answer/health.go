package answer

import "fernmoor.example/fernmoor"

// HealthReport is the last line of the answer to a request for health.
type HealthReport struct {
	Outcome
	fernmoor.Health
}

// Health returns the answer to a request for the health of a range.
func Health(report fernmoor.Health, err error) HealthReport {
	return HealthReport{OutcomeOf(err, "complete"), report}
}

// Progress returns a line that comes before it.
func Progress(answered int) any {
	return struct {
		Outcome
		Answered int `json:"answered"`
	}{Outcome{Status: "working"}, answered}
}
