package client

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/directory"
)

// Two agents that find one id at two addresses may have found twins. They may also have found one gateway,
// which has two addresses or has moved between their replies. This file tells which.

// behindOtherNAT stands for the address of a second leaf that has none. It is not valid either, but keeps the two apart.
var behindOtherNAT = netip.AddrPortFrom(netip.Addr{}, 1)

// placeOf returns where another agent has found the id of an answer. Of two leaves behind NAT, only their profiles can show that they may be two.
func placeOf(other, shown directory.Record) directory.Peer {
	if other.Peer == shown.Peer && !other.Address.IsValid() && !directory.SameProfile(other.Profile, shown.Profile) {
		other.Address = behindOtherNAT
	}
	return other.Peer
}

// askDirectory is ask for what an agent must put to the fleet. Its answer has a conflict only for twins.
func askDirectory[Value any](ctx context.Context, c *Client, q question[Value]) (Value, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeFor(ctx))
	defer cancel()
	// twinned has the ids that are settled: true for twins, which a single agent's word shows too.
	twinned, merge := map[directory.ID]bool{}, q.merge
	q.merge = func(replies []reply[Value]) Value {
		for _, r := range replies {
			for _, peer := range q.caveats(&r.value).Conflict {
				twinned[peer.ID] = true
			}
		}
		return merge(replies)
	}
	for {
		value, err := ask(ctx, c, q)
		caveats := q.caveats(&value)
		open := slices.DeleteFunc(slices.Clone(caveats.Conflict), func(p directory.Peer) bool { _, settled := twinned[p.ID]; return settled })
		if err != nil || len(open) == 0 {
			caveats.Conflict = keepTwins(caveats.Conflict, twinned)
			return value, silenceAsRetry(err)
		}
		allTwins := true
		for i, finding := range c.tellTwins(ctx, open) {
			if finding.retry != nil {
				return *new(Value), finding.retry
			}
			twinned[open[2*i].ID], allTwins = finding.twins, allTwins && finding.twins
		}
		// Otherwise it asks again, since one that has moved may be given at its old address.
		if allTwins {
			return value, nil
		}
	}
}

func keepTwins(conflict []directory.Peer, twinned map[directory.ID]bool) (kept []directory.Peer) {
	for _, peer := range conflict {
		if twinned[peer.ID] {
			kept = append(kept, peer)
		}
	}
	return kept
}

// finding says whether two addresses are those of twins, unless it has a retry.
type finding struct {
	twins bool
	retry error
}

// tellTwins returns a finding for each pair of a conflict.
func (c *Client) tellTwins(ctx context.Context, conflict []directory.Peer) []finding {
	findings := make([]finding, len(conflict)/2)
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i := range findings {
		asking.Go(func() error {
			findings[i] = c.compareRuns(ctx, conflict[2*i], conflict[2*i+1])
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	return findings
}

// compareRuns has each agent ask the gateway that it finds which run it is.
func (c *Client) compareRuns(ctx context.Context, a, b directory.Peer) finding {
	q := conditionOf(a.ID)
	q.thorough = true
	condition, err := ask(ctx, c, q)
	if twins := len(condition.Conflict) > 0; twins || err == nil || errors.Is(err, directory.ErrNotFound) {
		return finding{twins: twins}
	}
	cause := err.Error()
	if retry, refused := errors.AsType[*directory.RetryError](err); refused {
		cause = retry.Reason
	}
	reason := fmt.Sprintf("%s was found at both %s and %s, and it is not known whether those are twins: %s", a.ID, a.Address, b.Address, cause)
	return finding{retry: &directory.RetryError{Reason: reason, After: maxBackoff}}
}

// conditionOf is the question for a gateway's status. One run that answers at two addresses is no conflict.
func conditionOf(id directory.ID) question[directory.Condition] {
	q := aboutGateway(id, "/status", url.Values{},
		func(c *directory.Condition) (directory.Record, *directory.Caveats) { return c.Gateway, &c.Caveats })
	merge := q.merge
	q.merge = func(replies []reply[directory.Condition]) directory.Condition {
		first := replies[0]
		others := slices.DeleteFunc(slices.Clone(replies[1:]), func(r reply[directory.Condition]) bool {
			return r.value.Run != 0 && r.value.Run == first.value.Run && len(r.value.Conflict) == 0
		})
		return merge(slices.Insert(others, 0, first))
	}
	return q
}

// lookupsOfAll is lookups for several agents. Its results have a conflict only for twins.
func (c *Client) lookupsOfAll(ctx context.Context, b directory.Batch, yield func(directory.Result, error) bool) {
	var contested []directory.Result
	var pairs []directory.Peer
	var ending error
	for result, err := range c.lookups(ctx, b) {
		if ending = err; errors.Is(result.Err, directory.ErrConflict) && len(result.Conflict) >= 2 {
			contested, pairs = append(contested, result), append(pairs, result.Conflict[:2]...)
		} else if err == nil && !yield(result, nil) {
			return
		}
	}
	again := b
	again.IDs = nil
	for i, finding := range c.tellTwins(ctx, pairs) {
		result := contested[i]
		if finding.retry != nil {
			result = directory.Result{ID: result.ID, Err: finding.retry}
		}
		if finding.retry == nil && !finding.twins {
			again.IDs = append(again.IDs, result.ID)
		} else if !yield(result, nil) {
			return
		}
	}
	if len(again.IDs) > 0 {
		for result, err := range c.lookups(ctx, again) {
			if errors.Is(result.Err, directory.ErrConflict) {
				result.Err, result.Conflict = nil, nil
			}
			if !yield(result, err) || err != nil {
				return
			}
		}
	}
	if ending != nil {
		yield(directory.Result{}, ending)
	}
}
