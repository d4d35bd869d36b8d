package fernmoor_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func start(t *testing.T, config fernmoor.Config) *fernmoor.Gateway {
	config.Listen, config.Keys = "127.0.0.1:0", []fernmoor.Key{nodetest.Key(t)}
	g, err := fernmoor.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = g.Close() })
	return g
}

// settled asks until the answer is not a retry.
func settled[T any](t *testing.T, ask func() (T, error)) (answer T, err error) {
	t.Helper()
	nodetest.Eventually(t, "there is a sure answer", func() bool {
		answer, err = ask()
		return !errors.As(err, new(*fernmoor.RetryError))
	})
	return answer, err
}

func TestEmbeddedGateway(t *testing.T) {
	t.Parallel()
	fleet, ctx := nodetest.Fleet(t, 8, node.Config{}), t.Context()
	profile := fernmoor.Profile{Name: "bay 3", Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"recloser"}}
	g := start(t, fernmoor.Config{ID: 0x45, Seeds: nodetest.Seeds(fleet[0]), Profile: profile})
	<-g.Ready()

	want := fernmoor.Record{Peer: fernmoor.Peer{ID: 0x45, Address: g.ListenAddress()}, Profile: profile}
	found, err := settled(t, func() (fernmoor.Found, error) { return (*fernmoor.Gateway)(fleet[7]).Trace(ctx, 0x45) })
	if err != nil || !reflect.DeepEqual(found.Gateway, want) || len(found.Path) != found.Hops || found.Path[found.Hops-1] != 0x45 {
		t.Errorf("got %+v, %v", found, err)
	}
	if _, err := settled(t, func() (fernmoor.Found, error) { return g.Lookup(ctx, 0x46) }); !errors.Is(err, fernmoor.ErrNotFound) {
		t.Errorf("an absent id gave %v", err)
	}
	page, err := settled(t, func() (fernmoor.Page, error) { return g.Range(ctx, fernmoor.Range{From: 0x21, To: 0x70}, 3) })
	if err != nil || len(page.Gateways) != 3 || page.Gateways[2] != want.Peer || page.Next == nil || *page.Next <= 0x45 || *page.Next > 0x50 {
		t.Errorf("got %+v, %v", page, err)
	}
	var run uint64
	for _, origin := range []*fernmoor.Gateway{(*fernmoor.Gateway)(fleet[7]), g} {
		far, err := settled(t, func() (fernmoor.Condition, error) { return origin.StatusOf(ctx, 0x45) })
		if run = cmp.Or(run, far.Run); far.Run == 0 || far.Run != run {
			t.Errorf("its run is %d, and was %d", far.Run, run)
		}
		if own := g.Status(); err != nil || !reflect.DeepEqual(far.Gateway, want) || far.Version != own.Version || !slices.Equal(far.Keys, own.Keys) || !far.Joined {
			t.Errorf("got %+v, %v", far, err)
		}
	}
	if s := g.Status(); s.ID != 0x45 || !s.Joined || len(s.Neighbors) < 2 || s.Name != "bay 3" || s.Budget.RoundMs != 100 || s.Sent.Bytes == 0 {
		t.Errorf("got %+v", s)
	}
}

func TestBatchesAndRecords(t *testing.T) {
	t.Parallel()
	fleet, ctx := nodetest.Fleet(t, 40, node.Config{}), t.Context()
	g := start(t, fernmoor.Config{ID: 0x45, Seeds: nodetest.Seeds(fleet[0]), Profile: fernmoor.Profile{Tags: []string{"recloser"}}})
	<-g.Ready()
	origin, ids := (*fernmoor.Gateway)(fleet[20]), make([]fernmoor.ID, 0x300)
	for i := range ids {
		ids[i] = fernmoor.ID(i)
	}
	found, err := settled(t, func() (found []fernmoor.ID, unsure error) {
		count := 0
		for result, err := range origin.Lookups(ctx, fernmoor.Batch{IDs: ids}) {
			if count++; err != nil || result.Err != nil && !errors.Is(result.Err, fernmoor.ErrNotFound) {
				return nil, errors.Join(err, result.Err)
			} else if result.Err == nil && result.Gateway.ID == result.ID && result.Gateway.Tags == nil {
				found = append(found, result.ID)
			}
		}
		if count != len(ids) {
			t.Errorf("%d results for %d ids", count, len(ids))
		}
		return found, nil
	})
	if err != nil || len(found) != len(fleet)+1 || !slices.Contains(found, 0x45) {
		t.Errorf("found %v, %v", found, err)
	}

	for tag, want := range map[string]int{"": len(fleet) + 1, "recloser": 1, "Recloser": 0} {
		var records []fernmoor.Record
		for page, err := range fernmoor.Follow(fernmoor.Prefix(0, 0), func(rest fernmoor.Range) (fernmoor.PageOf[fernmoor.Record], error) {
			return settled(t, func() (fernmoor.PageOf[fernmoor.Record], error) { return origin.Records(ctx, rest, 16, tag) })
		}) {
			if records = append(records, page.Gateways...); err != nil {
				t.Fatal(err)
			}
		}
		if tagged := slices.ContainsFunc(records, func(r fernmoor.Record) bool { return len(r.Tags) == 1 }); len(records) != want || tagged != (want > 0) {
			t.Errorf("tag %q: got %+v", tag, records)
		}
	}
}

func TestLoneGatewaySaysRetryAndWhy(t *testing.T) {
	t.Parallel()
	g := start(t, fernmoor.Config{ID: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	var retry *fernmoor.RetryError
	if _, err := g.Lookup(ctx, 2); !errors.As(err, &retry) || retry.Reason == "" || retry.After <= 0 {
		t.Errorf("got %v", err)
	}
	nodetest.Eventually(t, "it explains that it is isolated", func() bool {
		w := g.Status().Warnings
		return len(w) == 1 && w[0].Code == "isolated" && w[0].Explanation != "" && w[0].NextStep != ""
	})
}

func TestCanceledAndInvalidRequests(t *testing.T) {
	g := start(t, fernmoor.Config{ID: 1})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := g.Lookup(ctx, 2); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	_, backwards := g.Range(t.Context(), fernmoor.Range{From: 2, To: 1}, 0)
	_, tooLong := g.Range(t.Context(), fernmoor.Range{}, fernmoor.MaxLimit+1)
	for _, err := range []error{backwards, tooLong, g.SetKeys(nil)} {
		if !errors.Is(err, fernmoor.ErrInvalid) {
			t.Errorf("got %v", err)
		}
	}
}

// oneAPage has a gateway at every id, and fails from id 4 on.
type oneAPage struct{}

func (oneAPage) Range(_ context.Context, r fernmoor.Range, _ int) (fernmoor.Page, error) {
	page, next := fernmoor.Page{Gateways: []fernmoor.Peer{{ID: r.From}}}, r.From+1
	if r.From >= 4 {
		return page, &fernmoor.RetryError{}
	}
	if next <= r.To {
		page.Next = &next
	}
	return page, nil
}

func TestMembersYieldsOnlyCompletePages(t *testing.T) {
	for to, wantErrors := range map[fernmoor.ID]int{3: 0, 9: 1} {
		var ids []fernmoor.ID
		failures := 0
		for peer, err := range fernmoor.Members(t.Context(), oneAPage{}, fernmoor.Range{From: 1, To: to}) {
			if err != nil {
				failures++
			} else {
				ids = append(ids, peer.ID)
			}
		}
		if !slices.Equal(ids, []fernmoor.ID{1, 2, 3}) || failures != wantErrors {
			t.Errorf("up to %d: got %v and %d errors", to, ids, failures)
		}
	}
}

// nosyHandler asks the gateway for its status whenever that logs.
type nosyHandler struct {
	slog.Handler

	gateway *atomic.Pointer[fernmoor.Gateway]
	asked   chan fernmoor.Status
}

func (h nosyHandler) Handle(context.Context, slog.Record) error {
	if gateway := h.gateway.Load(); gateway != nil {
		h.asked <- gateway.Status()
	}
	return nil
}

func TestALogHandlerMayCallItsGateway(t *testing.T) {
	t.Parallel()
	handler := nosyHandler{slog.NewTextHandler(io.Discard, nil), new(atomic.Pointer[fernmoor.Gateway]), make(chan fernmoor.Status, 100)}
	gateway, err := fernmoor.Start(fernmoor.Config{ID: 1, Keys: []fernmoor.Key{fernmoor.NewKey()}, Listen: "127.0.0.1:0", Logger: slog.New(handler)})
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()
	handler.gateway.Store(gateway)
	gateway.LastGasp()
	if status := <-handler.asked; status.ID != 1 {
		t.Errorf("got %+v", status)
	}
}
