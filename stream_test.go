package fernmoor_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

// trippedFeeder returns a gateway of eight, and the one that has just lost power.
func trippedFeeder(t *testing.T, config node.Config) (g *fernmoor.Gateway, dead fernmoor.Peer) {
	t.Parallel()
	config.Profile = profile.Profile{Name: "bay", Tags: []string{"recloser", "north"}}
	fleet := nodetest.Fleet(t, 8, config)
	g, dead = (*fernmoor.Gateway)(fleet[0]), fernmoor.Peer{ID: fleet[4].Status().ID, Address: fleet[4].Address()}
	_, err := settled(t, func() (fernmoor.Page, error) { return g.Range(t.Context(), fernmoor.Prefix(0, 0), 0) })
	if err = errors.Join(err, fleet[4].Kill()); err != nil {
		t.Fatal(err)
	}
	return g, dead
}

func TestAStreamNamesTheSurvivorsAndThenTheDead(t *testing.T) {
	g, dead := trippedFeeder(t, node.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var states []string
	for line, err := range g.Stream(ctx, fernmoor.StreamRequest{Range: fernmoor.Prefix(0, 0), Tags: []string{"north", "recloser"}}) {
		if err != nil || (line.Gateway.Name == "bay") != (line.State == fernmoor.StateUp) || line.Gateway.ID == dead.ID && line.Gateway.Peer != dead {
			t.Errorf("got %+v, %v", line, err)
		}
		if line.State != fernmoor.StateWaiting || line.Gateway.ID == dead.ID {
			states = append(states, string(line.State))
		}
	}
	slices.Sort(states[:max(len(states)-2, 0)])
	if got := strings.Join(states, " "); got != "up up up up up up up waiting down complete" {
		t.Errorf("got %s", got)
	}
}

func TestAFeederWithProfilesIsWholeOrARetry(t *testing.T) {
	// On a narrow link, profiles are looked up.
	for _, kbit := range []int{0, 256} {
		t.Run(fmt.Sprint(kbit), func(t *testing.T) {
			g, dead := trippedFeeder(t, node.Config{LinkKbit: kbit})
			mostBefore := 0
			page, err := settled(t, func() (fernmoor.PageOf[fernmoor.Record], error) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				page, err := g.Records(ctx, fernmoor.Prefix(0, 0), 0, "recloser")
				if err != nil {
					mostBefore = max(mostBefore, len(page.Gateways))
				}
				return page, err
			})
			if err != nil || mostBefore != 7 || len(page.Gateways) != 7 || page.Next != nil || !slices.Equal(page.Silent, []fernmoor.Peer{dead}) {
				t.Errorf("got %+v, %v, after retries with up to %d", page, err, mostBefore)
			}
		})
	}
}

func TestAReaderThatStallsOrLeavesCostsNothingLasting(t *testing.T) {
	g, _ := trippedFeeder(t, node.Config{})
	idle := func() bool { return (*node.Node)(g).Counters().Waiting == 0 }
	request := fernmoor.StreamRequest{Range: fernmoor.Prefix(0, 0)}
	for _, err := range g.Stream(t.Context(), request) {
		if err != nil || idle() {
			t.Error("the stream did not wait for the dead", err)
		}
		break
	}
	if !idle() {
		t.Error("a reader that left has left its request")
	}
	for _, err := range g.Stream(t.Context(), request) {
		if err != nil && !errors.As(err, new(*fernmoor.RetryError)) {
			t.Error(err)
		}
		nodetest.Eventually(t, "the request ends without its reader", idle)
	}
}

func TestATagLeavesNobodyWaiting(t *testing.T) {
	lines := func(yield func(fernmoor.Line, error) bool) {
		for i, state := range []fernmoor.State{"waiting", "waiting", "up", "up", "up", "complete"} {
			line := fernmoor.Line{State: state}
			if line.Gateway.ID = fernmoor.ID(i % 3); i == 4 {
				line.Gateway.Tags = []string{"a", "b"}
			} else {
				line.Gateway.Tags = []string{"a"}
			}
			yield(line, nil)
		}
	}
	var got []string
	for line, err := range (fernmoor.StreamRequest{Tags: []string{"a", "b"}}).Filter(lines) {
		if err == nil {
			got = append(got, fmt.Sprint(line.State, uint64(line.Gateway.ID)))
		}
	}
	if !slices.Equal(got, []string{"waiting0", "waiting1", "untagged0", "up1", "complete2"}) {
		t.Errorf("got %s", got)
	}
}

func TestAWatchWithTagsFollowsOnlyThoseThatHaveThem(t *testing.T) {
	events := func(yield func(fernmoor.Event, error) bool) {
		for word := range strings.FieldsSeq("up:1:ab up:2:a synced:0: suspect:2: down:2: suspect:1: up:1:b down:1: up:2:ab down:2:") {
			parts := strings.Split(word, ":")
			event := fernmoor.Event{Kind: fernmoor.EventKind(parts[0])}
			event.Gateway.ID, event.Gateway.Tags = fernmoor.ID(parts[1][0]-'0'), strings.Split(parts[2], "")
			yield(event, nil)
		}
	}
	var got []string
	for event, err := range fernmoor.Tagged([]string{"a", "b"}, events) {
		if err == nil && event.Kind != fernmoor.EventHeartbeat {
			got = append(got, fmt.Sprint(event.Kind, uint64(event.Gateway.ID)))
		}
	}
	if !slices.Equal(got, []string{"up1", "synced0", "suspect1", "untagged1", "up2", "down2"}) {
		t.Errorf("got %s", got)
	}
}

func TestADenialSaysHowLongItsGatewayHasBeenSilent(t *testing.T) {
	g, dead := trippedFeeder(t, node.Config{})
	diedAt := time.Now().Add(-time.Second)
	found, err := settled(t, func() (fernmoor.Found, error) { return g.Lookup(t.Context(), dead.ID) })
	if !errors.Is(err, fernmoor.ErrNotFound) || found.SilentMs == 0 || found.SilentMs > time.Since(diedAt).Milliseconds() {
		t.Errorf("got %+v, %v", found, err)
	}
}

func TestAPageOfRecordsThatFailsHasNoNext(t *testing.T) {
	g, _ := trippedFeeder(t, node.Config{})
	late, release := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer release()
	canceled, cancel := context.WithCancel(t.Context())
	time.AfterFunc(200*time.Millisecond, cancel)
	for _, ctx := range []context.Context{late, canceled} {
		// On a busy machine the verdict may come first.
		if page, err := g.Records(ctx, fernmoor.Prefix(0, 0), 0); page.Next != nil || err == nil && len(page.Gateways) != 7 {
			t.Errorf("got %+v, %v", page, err)
		}
	}
}
