package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/forward"
)

// outageSystem takes the feeds of several centers. It has the kinds of event that have come for each outage, and from whom.
type outageSystem struct {
	mu      sync.Mutex
	outages map[string]map[string]bool
}

func (s *outageSystem) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var m forward.Message
	body, _ := io.ReadAll(r.Body)
	if json.Unmarshal(body, &m) == nil {
		s.note(m.Kind, m.Outage, r.URL.Path)
	}
}

func (s *outageSystem) note(kind fernmoor.EventKind, outage, from string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if outage == "" && kind != fernmoor.EventDown {
		return
	}
	if s.outages[outage] == nil {
		s.outages[outage] = map[string]bool{}
	}
	s.outages[outage][string(kind)+from] = true
}

// has returns, in order, the outages that have had all of some events.
func (s *outageSystem) has(events ...string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.outages)), func(outage string) bool {
		return slices.ContainsFunc(events, func(event string) bool { return !s.outages[outage][event] })
	})
}

func TestTwoCentersSendOnlyTheLongOutagesAndUnderTheSameIDs(t *testing.T) {
	t.Parallel()
	const delay, victimID = 6 * time.Second, 0x35
	fleet, system := nodetest.Fleet(t, 6, node.Config{}), &outageSystem{outages: map[string]map[string]bool{}}
	hook := httptest.NewServer(system)
	t.Cleanup(hook.Close)
	start := func(id fernmoor.ID, flags ...string) *process {
		return newProcess(t, nodetest.Key(t)).start(t, id, nil, append(flags, "--seed", fleet[0].Address().String())...)
	}
	victim, centers := start(victimID), []*process{start(1, "--picture", "0/0"), start(0xff, "--picture", "0/0")}
	awaitDark := func(count int, centers ...*process) {
		for _, center := range centers {
			nodetest.Eventually(t, fmt.Sprint(count, " are dark"), func() bool {
				outage := center.outage(t)
				return outage.Complete && len(outage.Dark) == count
			})
		}
	}
	var forwarders []*service
	for i, center := range centers {
		center.await(t, "GET /v1/find?text="+victim.Listen, "", `"state":"up"`)
		forwarders = append(forwarders, startService(t, func() *exec.Cmd {
			to := fmt.Sprint(hook.URL, "/", i)
			return program(t, nil, "forward", "--api", center.API, "--to", to, "--state", center.path("place"), "--down-after", delay.String())
		}))
	}
	awaitDark(0, centers...)
	freeze := func(p *process, meanwhile func()) {
		must(t, p.Process.Signal(unix.SIGSTOP))
		meanwhile()
		must(t, p.Process.Signal(unix.SIGCONT))
	}

	// Only one center sees a blink. Both see the outages that follow in the same run, as a watch does.
	var blink string
	var long []string
	noteLong := func() {
		id := centers[0].outage(t).Dark[0].Outage
		long = append(long, id)
		nodetest.Eventually(t, "the down comes while it lasts", func() bool { return slices.Contains(system.has("down/0"), id) })
	}
	freeze(centers[1], func() {
		freeze(victim, func() {
			awaitDark(1, centers[0])
			blink = centers[0].outage(t).Dark[0].Outage
		})
		awaitDark(0, centers[0])
	})
	awaitDark(0, centers...)
	watched := watchOutages(t, centers[1])
	centers[1].await(t, "GET /v1/find?text="+victim.Listen, "", `"state":"up"`)

	// One forwarder crashes while it holds the down. The other is away until the outage is over.
	forwarders[1].crash(t, func() {
		freeze(victim, func() {
			awaitDark(1, centers...)
			forwarders[0].crash(t, func() {})
			noteLong()
			time.Sleep(time.Second + time.Until(centers[1].outage(t).Dark[0].Time.Add(delay)))
		})
		awaitDark(0, centers...)
	})

	must(t, fleet[3].Close())
	awaitDark(1, centers...)
	fleet[3] = nodetest.Start(t, node.Config{ID: fleet[3].Status().ID, Seeds: nodetest.Seeds(fleet[0])})
	awaitDark(0, centers...)

	must(t, victim.Process.Kill())
	awaitDark(1, centers...)
	noteLong()
	nodetest.Eventually(t, "both have sent both", func() bool {
		sent := system.has("down/0", "down/1")
		return slices.Contains(sent, long[0]) && slices.Contains(sent, long[1])
	})
	ended := system.has("up/0", "up/1")
	if !slices.Contains(ended, long[0]) || slices.Contains(ended, long[1]) || !slices.Contains(watched.has("down", "up"), long[0]) {
		t.Errorf("of %v, the feeds have ended %v. The watch has %v", long, ended, watched.has("down", "up"))
	}
	mustHaveNoOtherID(t, victimID, slices.Concat(system.has(), watched.has()), append(long, blink))
	system.mustHaveNoShortOutage(t, centers, delay)
}

// mustHaveNoOtherID demands that a gateway's outages have distinct ids, and have come under no others.
func mustHaveNoOtherID(t *testing.T, gateway fernmoor.ID, came, own []string) {
	isAnother := func(id string) bool { return strings.HasPrefix(id, gateway.String()) && !slices.Contains(own, id) }
	distinct := slices.Compact(slices.Sorted(slices.Values(own)))
	if slices.ContainsFunc(came, isAnother) || len(distinct) < len(own) {
		t.Errorf("its outages are %v, and the feeds and the watch have %v", own, came)
	}
}

func (s *outageSystem) mustHaveNoShortOutage(t *testing.T, centers []*process, delay time.Duration) {
	for i, center := range centers {
		sent := s.has(fmt.Sprint("down/", i))
		for _, id := range shortOutages(t, center, delay) {
			if slices.Contains(sent, id) {
				t.Errorf("center %d has sent the short outage %s", i, id)
			}
		}
	}
}

// shortOutages returns the ids of those that a center has stored as surely no longer than a delay. A busy machine may make any long.
func shortOutages(t *testing.T, center *process, delay time.Duration) (ids []string) {
	agent, err := client.New(client.Config{Address: center.API})
	must(t, err)
	defer agent.Close()
	began := map[string]time.Time{}
	for event, err := range agent.History(t.Context(), fernmoor.HistoryRequest{}) {
		must(t, err)
		if event.Kind == fernmoor.EventDown {
			began[event.Outage] = cmp.Or(event.After, event.Time)
		} else if event.Kind == fernmoor.EventUp && event.Noted.Sub(began[event.Outage]) <= delay {
			ids = append(ids, event.Outage)
		}
	}
	return ids
}

// watchOutages returns once the watch has its list.
func watchOutages(t *testing.T, center *process) *outageSystem {
	agent, err := client.New(client.Config{Address: center.API})
	must(t, err)
	t.Cleanup(agent.Close)
	seen, listed := &outageSystem{outages: map[string]map[string]bool{}}, make(chan struct{})
	once := sync.OnceFunc(func() { close(listed) })
	go func() {
		defer once()
		for event, err := range agent.Watch(t.Context(), fernmoor.Prefix(0, 0)) {
			if err != nil {
				return // The test then lacks its events, unless it is over.
			}
			seen.note(event.Kind, event.Outage, "")
			if event.Kind == fernmoor.EventSynced {
				once()
			}
		}
	}()
	<-listed
	return seen
}
