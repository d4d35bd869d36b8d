package directorytest

import (
	"context"
	"iter"

	"fernmoor.example/fernmoor"
)

// Stream yields the members, and then the silent. Those stay waiting if the range touches a stretch under repair.
func (f *Fake) Stream(_ context.Context, request fernmoor.StreamRequest) iter.Seq2[fernmoor.Line, error] {
	f.Pages.Add(1)
	var lines []fernmoor.Line
	for i, _ := f.search(request.Range.From); i < len(f.Members) && f.Members[i].ID <= request.Range.To; i++ {
		id := f.Members[i].ID
		line := fernmoor.Line{State: fernmoor.StateUp, Gateway: fernmoor.Record{Peer: f.Members[i]}}
		line.AddressMarks = f.Marks.MarksWithin(fernmoor.Range{From: id, To: id})
		if line.Conflict = f.caveats(fernmoor.Range{From: id, To: id}).Conflict; request.Profiles || len(request.Tags) > 0 {
			line.Gateway.Profile = f.Profiles[id]
		}
		lines = append(lines, line)
	}
	caveats, err := f.caveats(request.Range), f.unsure(request.Range)
	for _, state := range []fernmoor.State{fernmoor.StateWaiting, fernmoor.StateDown} {
		for _, peer := range caveats.Silent {
			if state == fernmoor.StateWaiting || err == nil {
				lines = append(lines, fernmoor.Line{State: state, Gateway: fernmoor.Record{Peer: peer}, Caveats: fernmoor.Caveats{Partitioned: caveats.Partitioned}})
			}
		}
	}
	last := fernmoor.Line{Next: request.Range.From, Caveats: fernmoor.Caveats{Unconfirmed: f.Unconfirmed}}
	if caveats.Silent = nil; err == nil {
		last = fernmoor.Line{State: fernmoor.StateComplete, Caveats: caveats}
	}
	return request.Filter(func(yield func(fernmoor.Line, error) bool) {
		for _, line := range lines {
			if !yield(line, nil) {
				return
			}
		}
		yield(last, err)
	})
}
