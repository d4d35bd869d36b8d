package client

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"fernmoor.example/fernmoor"
)

// This file decides when a roll is synced, and when it is stale.

// standing reports whether any agent vouches for its list, and whether all that do are cut off.
func (r *roll) standing() (vouched, partitioned bool) {
	partitioned = true
	for _, v := range r.views {
		if v.vouches() {
			vouched, partitioned = true, partitioned && v.partitioned
		}
	}
	return vouched, partitioned
}

// withdraw says stale if the caller's last synced no longer holds, and again whenever the cause is a new one.
func (r *roll) withdraw() {
	vouched, partitioned := r.standing()
	mark(&r.vouchedSince, vouched)
	synced := r.told.Kind == fernmoor.EventSynced
	if r.toldAt.IsZero() || vouched && (!synced || partitioned == r.told.Partitioned) {
		return
	}
	var causes []string
	for _, v := range r.views {
		switch {
		case v.vouches() && !partitioned:
			causes = append(causes, "an agent reaches most of the fleet again")
		case v.vouches():
			causes = append(causes, "an agent is cut off from most of the fleet")
		case v.synced:
			causes = append(causes, "an agent has stopped answering")
		case v.trouble != "":
			causes = append(causes, v.trouble)
		case !synced:
			return // Its first list is on the way.
		}
	}
	reason := strings.Join(slices.Compact(causes), "; ")
	if r.told.Kind == fernmoor.EventStale && wording(reason) == wording(r.told.Reason) {
		return
	}
	r.tell(fernmoor.Event{Kind: fernmoor.EventStale, Reason: reason})
	if r.told.Kind, r.told.Reason = fernmoor.EventStale, reason; synced {
		r.told.After = slices.MaxFunc(r.views, func(a, b view) int { return a.heardAt.Compare(b.heardAt) }).heardAt
	}
}

// wording leaves out the ports and times that make one cause read differently at each attempt.
func wording(reason string) string {
	return strings.Join(strings.FieldsFunc(reason, unicode.IsDigit), "")
}

// conclude says synced once an agent vouches, no doubt is open, and the others' lists have had their time to come.
func (r *roll) conclude() {
	r.withdraw()
	vouched, partitioned := r.standing()
	if !vouched || r.told.Kind == fernmoor.EventSynced {
		return
	}
	filling := func(v view) bool { return !v.vouches() && !v.lapsed }
	if slices.ContainsFunc(r.views, filling) && time.Since(r.vouchedSince) < r.patience {
		return
	}
	for _, d := range r.doubts {
		if d.foundAt.IsZero() {
			return
		}
	}
	r.told = fernmoor.Event{Kind: fernmoor.EventSynced, Partitioned: partitioned}
	r.tell(r.told)
}
