package recorder

import (
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

const (
	// briefFetch is how long a list stays complete while the register is being fetched.
	briefFetch = 3 * time.Second
	// firstFetchTakes is how long after the start a request about retirements waits for them.
	firstFetchTakes = 5 * time.Second
)

type feedState struct {
	// compared tells the roster that the list last got from any other.
	compared rosterMark
	// rosterIDs is the size of the roster, which it has had since rosterGrewAt.
	rosterIDs    int
	rosterGrewAt base.Time
	// settled: it has had the fleet's roster and retirements in this run.
	settled bool
	// everFetched: it has had those retirements at some time, in this run or on its disk.
	everFetched bool
	// loadedAt is when the stored record was read, and levelAt when the register was last seen to lack nothing.
	loadedAt, levelAt base.Time
	// Requests have found it fetching from fetchBeganAt to fetchSeenAt.
	fetchBeganAt, fetchSeenAt base.Time
}

// rosterMark differs between two rosters of a run, since within a generation one only grows. The register's ids are expected too.
type rosterMark struct {
	generation uint64
	ids        int
	register   register.Summary
	leaves     uint32
}

// Feed is what the outage list must be told of the fleet. It shares nothing that changes, so another goroutine may apply it.
type Feed struct {
	// Trusted says that the roster and the retirements are the fleet's. With an old or empty disk, the list would have some who are retired, or lack some who no longer are.
	Trusted bool

	roster      gateway.Roster
	leaves      gateway.LeafList
	retirements register.Table
	// changed: they are not those of the last feed. lagging: the retirements are known to lack something.
	changed, lagging, tick bool
	// grown: the roster has gained an id in this run, last so long ago.
	grown    bool
	grownAgo time.Duration
}

// Feed returns one for a reader of the list, between ticks. It is nil while the gateway is paused or leaving.
func (r *Recorder) Feed(now base.Time) *Feed {
	r.now = now
	r.planTick()
	return r.nextFeed(false)
}

func (r *Recorder) nextFeed(tick bool) *Feed {
	f, s, core := &r.feed, r.Host.Situation(), r.Host.Core()
	if s.Paused || s.Leaving {
		return nil
	}
	feed := &Feed{roster: core.Roster(), leaves: core.LeafList(), retirements: core.Retirements(), tick: tick}
	if s.Doubted != nil {
		feed.roster, feed.retirements = s.Doubted.Roster, s.Doubted.Retirements
	}
	withheld, knowsWhom := r.foldersWithheld(s), core.RosterTrusted() && core.LeafListWhole()
	knowsWhom = knowsWhom || s.Inventoried
	feed.Trusted = core.RetirementsCaughtUp() && knowsWhom && !s.Loading && !withheld
	f.settled = f.settled || feed.Trusted
	f.everFetched = f.everFetched || core.HasFleetsRetirements()

	if r.foldersWithheld(s) {
		f.levelAt = base.LongAgo
	} else if !core.RetirementsFetching() {
		f.levelAt = r.now
	}
	feed.lagging = r.now-f.levelAt > briefFetch

	mark := rosterMark{feed.roster.Generation, feed.roster.Known.Len(), feed.retirements.Summary(), feed.leaves.Sum()}
	feed.changed, f.compared = mark != f.compared, mark
	feed.grown, feed.grownAgo = f.rosterGrewAt != 0, r.now-f.rosterGrewAt
	return feed
}

// foldersWithheld reports whether a folder in doubt, here or nearby, may have ids and retirements that the fleet lacks.
func (r *Recorder) foldersWithheld(s Situation) bool {
	return r.Host.Core().FolderWithheld(s.Remembers || r.feed.settled)
}

func (r *Recorder) noticeRoster() {
	f, core := &r.feed, r.Host.Core()
	if core != nil && core.Roster().Known.Len() != f.rosterIDs {
		f.rosterIDs, f.rosterGrewAt = core.Roster().Known.Len(), r.now
	}
}

// expected yields the roster's ids and the leaves', in order.
func (f *Feed) expected(ids skipplus.Range) iter.Seq[skipplus.ID] {
	if f.leaves.Empty() {
		return f.roster.Known.Within(ids)
	}
	all := slices.AppendSeq(slices.Collect(f.roster.Known.Within(ids)), f.leaves.Within(ids))
	slices.Sort(all)
	return slices.Values(slices.Compact(all))
}

// Apply tells a list. Now is the steady time at which the feed was made.
// If it is trusted, unsearched must have each watch that has been synced since the last that was.
func (f *Feed) Apply(l *ledger.Ledger, unsearched []*ledger.Watch, now time.Time) {
	roster := f.expected
	l.Tick(now)
	l.Follow(f.retirements, now)
	l.SetLagging(f.lagging)
	if f.grown {
		l.SetRosterGrown(now.Add(-f.grownAgo))
	}
	for _, w := range unsearched {
		w.Search(roster, now)
	}
	overdue := f.tick && l.Awaiting()
	if f.changed || overdue {
		l.Await(roster, f.Trusted, now)
	}
	if f.tick && f.Trusted {
		l.NoteRoster(roster, now)
	} else if f.tick {
		l.NoteRoster(nil, now)
	}
}

// Fetched is how much a gateway knows of the fleet's retirements.
type Fetched struct {
	// ThisRun says that it has had them since its start, and Ever that it has had them at any time.
	ThisRun, Ever bool
	// Level is ThisRun, unless it is fetching more.
	Level bool
	// Starting says that it has only just started, so that a request had better wait for them. Soon is the same, or for a fetch that has just begun.
	Starting, Soon bool
}

// Fetched returns that.
func (r *Recorder) Fetched(now base.Time) Fetched {
	core := r.Host.Core()
	neighbors, _ := core.TableSize()
	heard := core.RetirementsCaughtUp() || core.RetirementsCompared()
	heard = heard && !r.foldersWithheld(r.Host.Situation())
	ever := r.feed.everFetched || core.HasFleetsRetirements() || core.IsWholeFleet()
	alone := neighbors == 0 && core.IsWholeFleet()
	f := Fetched{ThisRun: heard && ever || alone, Ever: ever, Starting: now < r.feed.loadedAt+firstFetchTakes}
	fetching := core.RetirementsFetching()
	if !fetching || now-r.feed.fetchSeenAt > briefFetch {
		r.feed.fetchBeganAt = now
	}
	r.feed.fetchSeenAt = now
	f.Level = f.ThisRun && !fetching
	f.Soon = f.Starting || fetching && now-r.feed.fetchBeganAt < briefFetch
	return f
}
