package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
)

const (
	// idsPerPage leaves room in a page for gateways that the inventory lacks.
	idsPerPage  = fernmoor.DefaultLimit * 7 / 8
	pagesAtOnce = 4
)

// errPartial ends the listing of a scope of which the inventory is the smaller part.
var errPartial = errors.New("the inventory does not cover this scope")

// Directory is what an audit asks: a client of an agent.
type Directory interface {
	fernmoor.Pager
	Lookups(ctx context.Context, batch fernmoor.Batch) iter.Seq2[fernmoor.Result, error]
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
	// Conflict has both addresses if two gateways use the id.
	Conflict []fernmoor.Peer `json:"conflict,omitempty"`
	Note     string          `json:"note,omitempty"`
}

// survey is one audit in progress. It lists what the inventory covers, which
// settles its ids and shows what it lacks, and asks for the rest as batches.
type survey struct {
	directory Directory
	progress  func(done, total int)
	ids       []fernmoor.ID

	mutex    sync.Mutex
	findings map[fernmoor.ID]Finding
	unlisted []fernmoor.Peer
	// caveat, if set, says why unlisted may fall short.
	caveat      string
	partitioned bool
}

// Run asks the directory about every entry, and calls progress, from one
// goroutine at a time, as distinct ids are settled. If the context ends or the
// agent fails, it returns that error with a report in which the rest is undecided.
func Run(ctx context.Context, directory Directory, inventory *Inventory, progress func(done, total int)) (Report, error) {
	distinct := make(map[fernmoor.ID]bool, len(inventory.Entries))
	for _, entry := range inventory.Entries {
		distinct[entry.ID] = true
	}
	s := &survey{
		directory: directory, progress: progress, ids: slices.Sorted(maps.Keys(distinct)),
		findings: make(map[fernmoor.ID]Finding, len(distinct)),
	}
	err := s.listWidest(ctx, inventory.scopes())
	if err == nil {
		err = s.lookUp(ctx, s.open())
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	for _, id := range s.open() {
		s.findings[id] = undecided(err)
	}
	report := newReport(inventory, s.findings)
	report.BadRows = mergeBadRows(report.BadRows, judgeMentions(ctx, directory, inventory.mentions, s.ids))
	report.Partitioned, report.Unlisted = s.partitioned, s.unlisted
	slices.SortFunc(report.Unlisted, func(a, b fernmoor.Peer) int { return cmp.Compare(a.ID, b.ID) })
	if s.caveat != "" {
		report.Notes = append(report.Notes, s.caveat)
	}
	return report, err
}

// open returns the ids without a finding, in order. No request may be running.
func (s *survey) open() []fernmoor.ID {
	return slices.DeleteFunc(slices.Clone(s.ids), func(id fernmoor.ID) bool { return s.findings[id].Outcome != "" })
}

// listWidest lists the first of the scopes that is not mostly gateways which the inventory lacks.
func (s *survey) listWidest(ctx context.Context, scopes [][]fernmoor.Range) error {
	if len(scopes) > 1 && s.isSample(ctx, scopes[len(scopes)-1]) {
		scopes = nil
	}
	for _, scope := range scopes {
		var retry *fernmoor.RetryError
		switch err := s.listScope(ctx, scope, func() bool { return true }); {
		case errors.Is(err, errPartial):
			s.unlisted, s.caveat = nil, "The file is part of the fleet, so live gateways that it lacks were sought only in its feeders."
		case errors.As(err, &retry):
			// Listing is slow where nothing is sure, and a batch copes with that.
			s.caveat = "The search for live gateways that the file lacks was not finished: " + retry.Reason + "."
			return nil
		default:
			return err
		}
	}
	s.caveat = "The file is a sample of the fleet, so live gateways that it lacks were not sought."
	return nil
}

// isSample lists the inventory's own feeders for as long as they are mostly strangers. If they have too many, so has any wider scope.
// Any other error is left for that listing to meet.
func (s *survey) isSample(ctx context.Context, feeders []fernmoor.Range) bool {
	err := s.listScope(ctx, feeders, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.unlisted) >= len(s.findings)
	})
	s.unlisted = nil
	return errors.Is(err, errPartial)
}

// listScope lists a scope, or as much of it as is begun while wanted holds.
func (s *survey) listScope(ctx context.Context, scope []fernmoor.Range, wanted func() bool) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pagesAtOnce)
	for _, prefix := range scope {
		for _, stretch := range tile(prefix, s.ids, idsPerPage) {
			if wanted() {
				group.Go(func() error { return s.list(groupCtx, stretch) })
			}
		}
	}
	return group.Wait()
}

func (s *survey) list(ctx context.Context, stretch fernmoor.Range) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// Several run at once, so their pages stay short.
	for page, err := range fernmoor.Follow(stretch, func(rest fernmoor.Range) (fernmoor.Page, error) { return s.directory.Range(ctx, rest, 0) }) {
		if narrower, limited := allowedOf(stretch, err); limited {
			return s.listAllowed(ctx, narrower)
		}
		covered := stretch
		if page.Next != nil && err == nil {
			covered.To, stretch.From = *page.Next-1, *page.Next
		}
		if err := cmp.Or(s.settle(covered, page, err == nil), err); err != nil {
			return err
		}
	}
	return nil
}

// allowedOf returns the part of a stretch that the token is for, if it was refused for being wider. That may be empty.
func allowedOf(stretch fernmoor.Range, err error) (part fernmoor.Range, limited bool) {
	var refusal interface{ Within() fernmoor.Range }
	if !errors.As(err, &refusal) {
		return stretch, false
	}
	part = fernmoor.Range{From: max(stretch.From, refusal.Within().From), To: min(stretch.To, refusal.Within().To)}
	return part, part != stretch
}

func (s *survey) listAllowed(ctx context.Context, part fernmoor.Range) error {
	s.mutex.Lock()
	s.caveat = cmp.Or(s.caveat, "Live gateways that the file lacks were sought only within the token's prefix.")
	s.mutex.Unlock()
	if part.From > part.To {
		return nil
	}
	return s.list(ctx, part)
}

// settle records which ids are on a page. Only a complete one shows that the others are absent.
func (s *survey) settle(covered fernmoor.Range, page fernmoor.Page, complete bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range page.Gateways {
		if _, listed := slices.BinarySearch(s.ids, member.ID); listed {
			s.record(fernmoor.Result{ID: member.ID, Gateway: fernmoor.Record{Peer: member}, Caveats: page.Caveats})
		} else {
			s.unlisted = append(s.unlisted, member)
		}
	}
	for _, id := range within(s.ids, covered) {
		if complete && s.findings[id].Outcome == "" {
			s.record(fernmoor.Result{ID: id, Err: fernmoor.ErrNotFound, Caveats: page.Caveats})
		}
	}
	if len(s.unlisted) > max(len(s.ids), fernmoor.DefaultLimit) {
		return errPartial
	}
	return nil
}

func (s *survey) lookUp(ctx context.Context, ids []fernmoor.ID) error {
	for part := range slices.Chunk(ids, fernmoor.MaxBatch) {
		for result, err := range s.directory.Lookups(ctx, fernmoor.Batch{IDs: part}) {
			if err != nil {
				return err
			}
			s.record(result)
		}
	}
	return nil
}

func (s *survey) record(result fernmoor.Result) {
	s.partitioned = s.partitioned || result.Partitioned
	s.findings[result.ID] = findingOf(result)
	s.progress(len(s.findings), len(s.ids))
}

func placeOf(twin fernmoor.Peer) string {
	if !twin.Address.IsValid() {
		return "behind NAT"
	}
	return "at " + twin.Address.String()
}

func findingOf(result fernmoor.Result) Finding {
	switch {
	case result.Err == nil, errors.Is(result.Err, fernmoor.ErrConflict):
		finding := Finding{Outcome: Found, Address: result.Gateway.Address, Conflict: about(result.ID, result.Conflict)}
		if both := finding.Conflict; len(both) > 1 {
			finding.Note = fmt.Sprintf("conflict: two gateways use this id, %s and %s", placeOf(both[0]), placeOf(both[1]))
		}
		return finding
	case !errors.Is(result.Err, fernmoor.ErrNotFound):
		return undecided(result.Err)
	case result.Partitioned:
		return Finding{Outcome: Undecided, Note: "not reachable from the agent, which is itself cut off, or a leaf that its hosts are unsure of"}
	}
	if silent := about(result.ID, result.Silent); len(silent) > 0 {
		if !silent[0].Address.IsValid() {
			return Finding{Outcome: NotFound, Note: "it has lately gone silent"}
		}
		return Finding{Outcome: NotFound, Note: "it has lately gone silent at " + silent[0].Address.String()}
	}
	return Finding{Outcome: NotFound}
}

func about(id fernmoor.ID, peers []fernmoor.Peer) (named []fernmoor.Peer) {
	for _, peer := range peers {
		if peer.ID == id {
			named = append(named, peer)
		}
	}
	return named
}

func undecided(cause error) Finding {
	var retry *fernmoor.RetryError
	if errors.As(cause, &retry) {
		return Finding{Outcome: Undecided, Note: retry.Reason}
	}
	return Finding{Outcome: Undecided, Note: fmt.Sprintf("the audit ended early: %v", cause)}
}
