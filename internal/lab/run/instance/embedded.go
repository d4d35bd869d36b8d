package instance

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/base/crew"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/authority"
	"fernmoor.example/fernmoor/internal/runtime/loops"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// EmbeddedFiles is how many open files an embedded gateway takes: its socket.
const EmbeddedFiles = 1

// Embedder launches gateways inside this process. Each is the agent's own
// runtime, with its own socket, state, budget and data folder, but no HTTP API.
type Embedder struct {
	Key wire.Key
	// Credentials is as in Spawner.
	Credentials string
}

// Launch implements Launcher.
func (e Embedder) Launch(_ context.Context, spec Spec) (Instance, error) {
	config := node.Config{
		ID: spec.ID, Keys: []wire.Key{e.Key}, Listen: spec.Address.String(),
		Round: spec.Budget.Round, Budget: spec.Budget.Datagrams, Leaves: spec.Leaves,
		DataDir: spec.DataDir, SkipLock: true, TakeSeat: loops.TakeSeat, Faults: spec.Conditions.faults(), Observer: spec.Observe,
	}
	if e.Credentials != "" {
		own, err := authority.ReadCredentials(filepath.Join(e.Credentials, spec.ID.String()))
		if err != nil {
			return nil, err
		}
		config.Keys, config.Credentials = nil, own
	}
	for _, seed := range spec.Seeds {
		config.Seeds = append(config.Seeds, seed.String())
	}
	started, err := node.Start(config)
	if err != nil {
		return nil, err
	}
	return &embedded{node: started, isLeaf: spec.Leaves.Leaf}, nil
}

type embedded struct {
	node   *node.Node
	isLeaf bool
	// thawed is set during a pause, and closed at its end.
	thawed atomic.Pointer[chan struct{}]
	killed atomic.Bool
}

var errPowerCut = errors.New("the gateway lost power")

// askers keep the stacks that the core has grown.
var askers = crew.New(nil)

func (e *embedded) Ask(attempt Attempt) {
	askers.Start(func() {
		ctx, cancel := context.WithDeadline(context.Background(), attempt.deadline())
		defer cancel()
		attempt.Done(e.await(ctx, attempt))
	})
}

// await shows a client what a process would: silence during a pause, and after a power cut.
func (e *embedded) await(ctx context.Context, ask Attempt) (search.Answer, error) {
	if thawed := e.thawed.Load(); thawed != nil {
		select {
		case <-*thawed:
		case <-ctx.Done():
			return search.Answer{}, ctx.Err()
		}
	}
	// As over HTTP, the time that the request took to leave the client is gone.
	inbox, timeout := node.NewInbox(), max(time.Until(ask.Due), time.Millisecond)
	if ask.IsRange {
		e.node.Range(search.RangeRequest{Range: ask.Range, Limit: record.PageLimit, Timeout: timeout, Streamed: ask.Streamed, MaxAge: ask.MaxAge}, inbox.Put)
	} else {
		e.node.Lookup(search.LookupRequest{ID: ask.Range.From, Timeout: timeout, MaxAge: ask.MaxAge}, inbox.Put)
	}
	for ctx.Err() == nil {
		for _, answer := range inbox.Take(ctx.Done()) {
			if e.killed.Load() {
				return search.Answer{}, errPowerCut
			}
			if answer.Outcome != search.Partial {
				return answer, nil
			}
			ask.Heard(answer)
		}
	}
	return search.Answer{}, ctx.Err()
}

// Vitals are for surveys.
func (e *embedded) Vitals() gateway.Vitals { return e.node.Vitals() }

func (e *embedded) Sent(context.Context) (Sent, error) {
	if e.isLeaf {
		status := e.node.Status()
		return Sent{status.Counters.SentDatagrams, status.Counters.SentBytes, status.Leaf.UsedBytes}, nil
	}
	counters := e.node.Vitals()
	return Sent{Datagrams: counters.SentDatagrams, Bytes: counters.SentBytes}, nil
}

func (e *embedded) Listening(context.Context) (bool, error) {
	host := e.node.Status().Host
	return host != nil && host.Listening, nil
}

func (e *embedded) Save(context.Context) error { return e.node.Save() }

func (e *embedded) SetConditions(_ context.Context, conditions Conditions) error {
	e.node.SetFaults(conditions.faults())
	return nil
}

func (e *embedded) Plant(_ context.Context, pointers []contact.Planted, replace bool) error {
	e.node.Plant(pointers, replace)
	return nil
}

func (e *embedded) Introduce(_ context.Context, pointers []wire.Pointer) error {
	e.node.Introduce(pointers)
	return nil
}

func (e *embedded) Readdress(_ context.Context, address netip.AddrPort) error {
	return e.node.Readdress(address)
}

func (e *embedded) Pause() error {
	e.thawed.CompareAndSwap(nil, new(make(chan struct{})))
	e.node.Pause()
	return nil
}

func (e *embedded) Resume() error {
	e.node.Resume()
	if thawed := e.thawed.Swap(nil); thawed != nil {
		close(*thawed)
	}
	return nil
}

func (e *embedded) LastGasp() error {
	if e.thawed.Load() == nil {
		e.node.LastGasp()
	}
	return nil
}

func (e *embedded) Stop(clean bool) error {
	stop := e.node.Kill
	if e.killed.Store(!clean); clean {
		stop = e.node.Close
	}
	return errors.Join(stop(), e.Resume())
}

func (e *embedded) PID() int { return 0 }
