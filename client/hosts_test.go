package client

import (
	"errors"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// isolateHost leaves an agent able to find only its own gateway, and slowly a leaf.
func (s *site) isolateHost(own, leaf fernmoor.ID) {
	s.isolate(own)
	s.Members, s.Self.Host = append(s.Members, peer(leaf)), &directory.HostStatus{Leases: 1}
	s.Repairing, s.pagesHang, s.delay = []fernmoor.Range{{To: own - 1}, {From: leaf + 1, To: ^fernmoor.ID(0)}}, false, longestRoundTrip
}

func TestTheLeafOfAnIsolatedHostIsNotDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newSite(t)
		host.isolateHost(5, 6)
		client := clientOf(t, newSite(t, 1), host)
		if _, err := client.Lookup(t.Context(), 6); err != nil {
			t.Errorf("its lookup: %v", err)
		}
		if page, err := client.Range(t.Context(), fernmoor.Range{From: 6, To: 6}, 0); err != nil || !slices.Contains(page.Gateways, peer(6)) {
			t.Errorf("its range: %+v, %v", page, err)
		}
		dark := []directory.Dark{{Gateway: directory.Member{Record: directory.Record{Peer: peer(6)}}}}
		vouching := []record{{agent: client.agents[0], Outage: directory.Outage{Dark: dark, Complete: true}}}
		if reached, _ := client.settle(t.Context(), client.disputed(t.Context(), dark, vouching), false); len(reached) != 1 {
			t.Error("it counts as dark")
		}
		if _, err := client.Lookup(t.Context(), 2); !errors.Is(err, fernmoor.ErrNotFound) {
			t.Errorf("another id: %v", err)
		}
	})
}

// An agent has a dead leaf as up until its lease has lapsed.
func TestALeafsDeathIsNotDatedByTheListThatStillHadIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newSite(t, 1, 2, 3)
		v := watchThrough(t, a)
		v.expect(time.Second, listed)
		up := a.Event(fernmoor.EventUp, peer(4))
		up.Leaves, up.Time = []fernmoor.ID{4}, time.Now()
		a.Changes <- up
		v.expect(time.Second, "up 4")
		died := time.Now()
		wait(2 * time.Minute)
		other := a.Event(fernmoor.EventUp, peer(2))
		other.Time = time.Now()
		a.Changes <- other
		synctest.Wait()
		a.stop()
		a.off.Store(false)
		wait(10 * time.Second)
		v.mu.Lock()
		defer v.mu.Unlock()
		if after := v.lastDown.After; after.IsZero() || after.After(died) {
			t.Errorf("it died at %v, and is said to have run at %v", died, after)
		}
	})
}

// sidesWithALeaf each find the id 2 behind NAT, with some name and run.
func sidesWithALeaf(t *testing.T, names [2]string, runs [2]uint64) []*site {
	sides := []*site{newSite(t), newSite(t)}
	for i, s := range sides {
		s.Members, s.Marks.Translated = []fernmoor.Peer{{ID: 2, Address: netip.AddrPort{}}}, []fernmoor.ID{2}
		s.Profiles[2], s.Run = fernmoor.Profile{Name: names[i]}, runs[i]
	}
	return sides
}

func TestTwinLeavesBehindNATAreAConflictAcrossAPartition(t *testing.T) {
	names := [2]string{"north", "south"}
	synctest.Test(t, func(t *testing.T) {
		for _, kind := range []string{"lookup", "status"} {
			if caveats, err := endings[kind](t.Context(), clientOf(t, sidesWithALeaf(t, names, [2]uint64{1, 2})...)); !errors.Is(err, fernmoor.ErrConflict) {
				t.Errorf("%s: got %+v, %v", kind, caveats, err)
			}
			if caveats, err := endings[kind](t.Context(), clientOf(t, sidesWithALeaf(t, names, [2]uint64{1, 1})...)); err != nil {
				t.Errorf("%s of one run that is being renamed: got %+v, %v", kind, caveats, err)
			}
		}
	})
}

func TestAWatchShowsTwinLeavesBehindNAT(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sides := sidesWithALeaf(t, [2]string{"north", "north"}, [2]uint64{1, 2})
		v := watchThrough(t, sides...)
		v.expect(time.Second, "up 2, synced")
		sides[1].Profiles[2] = fernmoor.Profile{Name: "south"}
		twin := sides[1].Event(fernmoor.EventUp, sides[1].Members[0])
		twin.Gateway.Boot++
		sides[1].Changes <- twin
		if v.expect(time.Minute, "up 2"); len(v.last.Conflict) != 2 {
			t.Errorf("got %+v", v.last)
		}
	})
}

func TestNeitherAListNorEqualProfilesHideTwinLeaves(t *testing.T) {
	for kind, second := range map[string]string{"range": "south", "lookup": "north"} {
		synctest.Test(t, func(t *testing.T) {
			var shown error
			if _, err := endings[kind](t.Context(), clientOf(t, sidesWithALeaf(t, [2]string{"north", second}, [2]uint64{1, 2})...)); err == nil {
				shown = errors.New(kind + ": one of them is found, with no conflict")
			}
			knownbug.Always(t, "s-twin-leaves-across-a-partition", shown)
		})
	}
}

func TestAFleetsStatusIsListedByAnAgentThatTakesNoAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newSite(t, 1, 2)
		a.before = func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("max_age") {
				w.Header().Set("Content-Type", "application/json")
				w.WriteHeader(http.StatusBadRequest)
				_, _ = io.WriteString(w, `{"status": "error", "reason": "max_age is no parameter"}`)
			}
			return r.URL.Query().Has("max_age")
		}
		if all := clientOf(t, a, newSite(t, 3)).takeCensus(t.Context(), fernmoor.Prefix(0, 0)); all.err != nil || len(all.ids) != 3 {
			t.Errorf("it has %v, with %v", all.ids, all.err)
		}
	})
}

func TestAFleetsStatusThroughTwoAgentsCallsNoLeaf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, calls := newSite(t, 1, 2), atomic.Bool{}
		a.before = func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/gateways" && !r.URL.Query().Has("max_age") {
				calls.Store(true)
			}
			return false
		}
		_, _ = clientOf(t, a, newSite(t, 1, 2)).Health(t.Context(), fernmoor.Prefix(0, 0), nil)
		if calls.Load() {
			t.Error("it lists the fleet with no max_age")
		}
	})
}
