package client

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode"

	"fernmoor.example/fernmoor/directory"
)

// This file decides when a roll is synced, and when it is stale.

const (
	// missedFor is how long a synced list stands while an agent is missing, which lets its restart go unnoticed.
	missedFor = 10 * time.Second
	// nameAfter is how long a list that is not synced waits before it names an agent in trouble.
	nameAfter = 2 * time.Second
	// An agent's list stands in for its stream for listLasts, and is renewed after listEvery.
	listLasts, listEvery = 6 * time.Second, 3 * time.Second
	// mayLag is how far a synced list may be out of date.
	mayLag = 30 * time.Second
)

// missing reports whether an agent may reach gateways that the caller does not know of.
func (v *view) missing() bool {
	return !v.vouches() && !v.lapsed && (time.Since(v.listedAt) > listLasts || len(v.extra) > 0)
}

// toList returns the agents to ask for a list now. Their results go to listed.
func (r *roll) toList() (agents []int) {
	for i := range r.views {
		v := &r.views[i]
		if !r.vouchedSince.IsZero() && v.trouble != "" && !v.lapsed && !v.listing && !v.restarting() && time.Now().After(v.listAt) {
			agents, v.listing = append(agents, i), true
		}
	}
	return agents
}

func (r *roll) listed(l list) {
	v := &r.views[l.from]
	if v.listing, v.listAt = false, time.Now().Add(listEvery); !l.whole {
		return
	}
	v.listedAt, v.extra = time.Now(), map[directory.Peer]bool{}
	for _, peer := range l.peers {
		if m := r.members[peer.ID]; m == nil || m.told == nil || m.told.Gateway.Peer != peer {
			v.extra[peer] = true
		}
	}
	r.conclude()
}

// absentees names the agents that have been missing for too long.
func (r *roll) absentees() (causes []string) {
	for i := range r.views {
		v := &r.views[i]
		overdue := time.Since(v.accountedAt) > missedFor
		if r.told.Kind != directory.EventSynced {
			waited := time.Since(r.vouchedSince)
			overdue = waited > r.patience || waited > nameAfter && v.trouble != ""
		}
		if !v.missing() {
			v.accountedAt = time.Now()
		} else if overdue {
			causes = append(causes, unheard(r.agents[i].base.Host, cmp.Or(v.trouble, "its list is on the way")))
		}
	}
	return causes
}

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
	synced := r.told.Kind == directory.EventSynced
	causes := r.absentees()
	if len(causes) == 0 && r.overdue && synced {
		causes = []string{"no agent vouches for a gateway, and lookups of it settle nothing"}
	}
	if !vouched || synced && partitioned != r.told.Partitioned {
		causes = r.upsets(partitioned)
	}
	reason := strings.Join(slices.Compact(causes), "; ")
	if r.toldAt.IsZero() || len(causes) == 0 || r.told.Kind == directory.EventStale && wording(reason) == wording(r.told.Reason) {
		return
	}
	r.tell(directory.Event{Kind: directory.EventStale, Reason: reason})
	r.told.Kind, r.told.Reason = directory.EventStale, reason
}

// upsets says why no agent vouches for the list as the caller has it. There is nothing to say while a first list is on the way.
func (r *roll) upsets(partitioned bool) (causes []string) {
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
		case r.told.Kind != directory.EventSynced:
			return nil
		}
	}
	return causes
}

// wording leaves out the ports and times that make one cause read differently at each attempt.
func wording(reason string) string {
	return strings.Join(strings.FieldsFunc(reason, unicode.IsDigit), "")
}

// conclude says synced once an agent vouches, no doubt is open, and no other is missing.
func (r *roll) conclude() {
	r.withdraw()
	vouched, partitioned := r.standing()
	if !vouched || r.told.Kind == directory.EventSynced {
		return
	}
	if r.overdue || slices.ContainsFunc(r.views, func(v view) bool { return v.missing() }) {
		return
	}
	for _, d := range r.doubts {
		if d.foundAt.IsZero() {
			return
		}
	}
	r.told = directory.Event{Kind: directory.EventSynced, Partitioned: partitioned}
	r.tell(r.told)
}
