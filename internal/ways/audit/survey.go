package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
)

// A page costs the asking gateway a few datagrams and settles every id in its
// stretch, absent ones too. A lookup costs a datagram or more for one id.
const (
	pageLimit    = fernmoor.DefaultLimit
	pagesAtOnce  = 2
	pagePasses   = 2
	minIDsToPage = 8
	// maxMembersPerID: a page that lists more gateways than this for each id it
	// settles burdens the fleet more than lookups would.
	maxMembersPerID = 16

	lookupsAtOnce = 64
	// budgetShare of the gateway's datagrams goes to lookups, which leaves room for its other clients.
	budgetShare = 0.25
)

// Directory is what an audit asks: a client of an agent.
type Directory interface {
	fernmoor.Pager
	Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error)
	Status(ctx context.Context) (fernmoor.Status, error)
}

// Outcome is what an audit learned of one id.
type Outcome string

// The outcomes.
const (
	Found     Outcome = "found"
	NotFound  Outcome = "not_found"
	Undecided Outcome = "undecided"
)

// Finding is an outcome, with the address if it is Found and the cause if it is Undecided.
type Finding struct {
	Outcome Outcome        `json:"status"`
	Address netip.AddrPort `json:"address,omitzero"`
	Note    string         `json:"note,omitempty"`
}

// survey is one audit in progress.
type survey struct {
	directory Directory
	progress  func(done, total int)
	ids       []fernmoor.ID

	mutex    sync.Mutex
	findings map[fernmoor.ID]Finding
	// sparse holds the ids that are left to lookups.
	sparse map[fernmoor.ID]bool
}

// Run asks the directory about every entry, and calls progress, from one
// goroutine at a time, as distinct ids are settled. If the context ends or the
// agent fails, it returns that error with a report in which the rest is undecided.
func Run(ctx context.Context, directory Directory, entries []Entry, progress func(done, total int)) (Report, error) {
	distinct := make(map[fernmoor.ID]bool, len(entries))
	for _, entry := range entries {
		distinct[entry.ID] = true
	}
	s := &survey{
		directory: directory, progress: progress, ids: slices.Sorted(maps.Keys(distinct)),
		findings: make(map[fernmoor.ID]Finding, len(distinct)), sparse: map[fernmoor.ID]bool{},
	}
	err := s.run(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	for _, id := range s.open() {
		s.findings[id] = undecided(err)
	}
	return newReport(entries, s.findings), err
}

func (s *survey) run(ctx context.Context) error {
	status, err := s.directory.Status(ctx)
	if err != nil {
		return err
	}
	if !status.Joined || len(status.Neighbors) == 0 {
		return &fernmoor.RetryError{Reason: "the agent's gateway is not in touch with the fleet: see 'fernmoor status'"}
	}
	// A stretch that was under repair has had time to settle by the second pass.
	for range pagePasses {
		dense := slices.DeleteFunc(s.open(), func(id fernmoor.ID) bool { return s.sparse[id] })
		if err := s.pageAll(ctx, dense); err != nil {
			return err
		}
	}
	return s.lookUpAll(ctx, s.open(), status.Budget)
}

// open returns the ids without a finding, in order. No request may be running.
func (s *survey) open() []fernmoor.ID {
	return slices.DeleteFunc(slices.Clone(s.ids), func(id fernmoor.ID) bool { return s.findings[id].Outcome != "" })
}

func (s *survey) pageAll(ctx context.Context, ids []fernmoor.ID) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pagesAtOnce)
	// A batch leaves room in its page for gateways that the inventory lacks.
	for batch := range slices.Chunk(ids, pageLimit*7/8) {
		group.Go(func() error { return s.page(groupCtx, batch) })
	}
	return group.Wait()
}

// page settles sorted ids by listing the stretch that they span, for as long as that pays.
func (s *survey) page(ctx context.Context, ids []fernmoor.ID) error {
	for len(ids) >= minIDsToPage {
		if err := ctx.Err(); err != nil {
			return err
		}
		page, err := s.directory.Range(ctx, fernmoor.Range{From: ids[0], To: ids[len(ids)-1]}, pageLimit)
		if isRetry(err) {
			s.settle(ids, page.Gateways, false)
			return nil
		}
		if err != nil {
			return err
		}
		covered := len(ids)
		if page.Next != nil {
			covered, _ = slices.BinarySearch(ids, *page.Next)
		}
		s.settle(ids[:covered], page.Gateways, true)
		ids = ids[covered:]
		if covered == 0 || covered*maxMembersPerID < len(page.Gateways) {
			s.leaveToLookups(ids)
			break
		}
	}
	return nil
}

// settle records which ids are among the members. Only a complete list shows that the others are absent.
func (s *survey) settle(ids []fernmoor.ID, members []fernmoor.Peer, complete bool) {
	addresses := make(map[fernmoor.ID]netip.AddrPort, len(members))
	for _, member := range members {
		addresses[member.ID] = member.Address
	}
	for _, id := range ids {
		if address, listed := addresses[id]; listed {
			s.record(id, Finding{Outcome: Found, Address: address})
		} else if complete {
			s.record(id, Finding{Outcome: NotFound})
		}
	}
}

func (s *survey) leaveToLookups(ids []fernmoor.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		s.sparse[id] = true
	}
}

func (s *survey) lookUpAll(ctx context.Context, ids []fernmoor.ID, budget fernmoor.Budget) error {
	gap := budget.RoundMs * float64(time.Millisecond) / (budgetShare * float64(max(budget.Datagrams, 1)))
	pace := time.NewTicker(max(time.Duration(gap), time.Microsecond))
	defer pace.Stop()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(lookupsAtOnce)
	for _, id := range ids {
		select {
		case <-pace.C:
			group.Go(func() error { return s.lookUp(groupCtx, id) })
		case <-groupCtx.Done():
			return cmp.Or(group.Wait(), ctx.Err())
		}
	}
	return group.Wait()
}

func (s *survey) lookUp(ctx context.Context, id fernmoor.ID) error {
	found, err := s.directory.Lookup(ctx, id)
	switch {
	case err == nil:
		s.record(id, Finding{Outcome: Found, Address: found.Gateway.Address})
	case errors.Is(err, fernmoor.ErrNotFound):
		s.record(id, Finding{Outcome: NotFound})
	case isRetry(err):
		s.record(id, undecided(err))
	default:
		return err
	}
	return nil
}

func (s *survey) record(id fernmoor.ID, finding Finding) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.findings[id] = finding
	s.progress(len(s.findings), len(s.ids))
}

func isRetry(err error) bool { return errors.As(err, new(*fernmoor.RetryError)) }

func undecided(cause error) Finding {
	var retry *fernmoor.RetryError
	if errors.As(cause, &retry) {
		return Finding{Outcome: Undecided, Note: retry.Reason}
	}
	return Finding{Outcome: Undecided, Note: fmt.Sprintf("the audit ended early: %v", cause)}
}
