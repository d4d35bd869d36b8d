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

// Tags returns the answer to a request for the counts by a tag.
func Tags(counts fernmoor.TagCounts, err error) any {
	return struct {
		Outcome
		fernmoor.TagCounts
	}{OutcomeOf(err, "complete"), counts}
}

// Progress returns a line that comes before either.
func Progress(answered int, gateways ...fernmoor.GatewaySetup) any {
	return struct {
		Outcome
		Answered int                     `json:"answered"`
		Gateways []fernmoor.GatewaySetup `json:"gateways,omitempty"`
	}{Outcome{Status: "working"}, answered, gateways}
}
