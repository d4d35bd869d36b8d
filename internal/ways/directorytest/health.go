package directorytest

import (
	"context"
	"slices"

	"fernmoor.example/fernmoor"
)

// Health says of every member what Self says, and cannot list what is under repair.
func (f *Fake) Health(_ context.Context, r fernmoor.Range, _ func(int)) (fernmoor.Health, error) {
	report := fernmoor.Health{Warnings: []fernmoor.Group{}, Unanswered: []fernmoor.ID{}, Silent: []fernmoor.ID{}, Unlisted: []fernmoor.Stretch{}, Partitioned: f.Partitioned}
	var ids []fernmoor.ID
	for _, member := range f.Members {
		if r.Contains(member.ID) && f.unsure(fernmoor.Range{From: member.ID, To: member.ID}) == nil {
			ids = append(ids, member.ID)
		}
	}
	for _, repairing := range f.Repairing {
		if from, to := max(r.From, repairing.From), min(r.To, repairing.To); from <= to {
			report.Unlisted = append(report.Unlisted, fernmoor.Stretch{From: from, To: to})
		}
	}
	for _, warning := range f.Self.Warnings {
		report.Warnings = append(report.Warnings, fernmoor.Group{Value: warning.Code, Count: len(ids), IDs: ids})
	}
	for _, group := range f.OthersWarn {
		if slices.ContainsFunc(group.IDs, r.Contains) {
			report.Warnings = append(report.Warnings, group)
		}
	}
	report.Answered = len(ids)
	report.Versions, report.Keys = []fernmoor.Group{{Value: f.Self.Version, Count: len(ids)}}, []fernmoor.Group{{Value: "0badcafe", Count: len(ids)}}
	return report, report.Err()
}
