package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// oldestWord is how long before an up its gateway may last have run. It allows for a network that holds datagrams back.
	oldestWord = 25 * time.Second
	// longestSearch is how long before a down the search behind it may have begun.
	longestSearch = 8500 * time.Millisecond
	// listCheckEvery is how often a watcher's list is held against the truth, besides at each synced.
	listCheckEvery = 5 * time.Second
)

// told is a record.Watched, with its writer's clock error.
type told struct {
	record.Watched
	clockError time.Duration
}

// watchWaits are the times that watchers took to learn of things.
type watchWaits struct{ crash, stop, start, sync waits }

// watchJudge follows the list of one gateway's client.
type watchJudge struct {
	*requestJudge
	waits   *watchWaits
	origin  int32
	ranges  []skipplus.Range
	stretch scenario.Stretch

	// last holds each gateway's last up or down.
	last map[int32]told
	// begunAt is when the watch began, and turnedAt when it last became synced or stale.
	begunAt, turnedAt time.Duration
	synced            bool
	// firstSyncedAt is forever until it has been.
	firstSyncedAt time.Duration
	// flawed: a wrong list has been reported, which is done once for a watch.
	flawed bool
}

// judgeWatches holds up to P1, down to P8, and the lists to P4.
func (j *requestJudge) judgeWatches(seen map[int32][]told) {
	if len(j.scenario.Watches) == 0 {
		return
	}
	j.report.Watches = &report.Watches{Watchers: len(j.scenario.Watches)}
	var all watchWaits
	for origin, id := range j.ids {
		w := watchJudge{requestJudge: j, waits: &all, origin: int32(origin), ranges: j.scenario.Watches[id], stretch: 1}
		for _, r := range w.ranges {
			w.stretch = max(w.stretch, j.links.Stretch(scenario.Request{Origin: id, IsRange: true, Range: r}))
		}
		if len(w.ranges) > 0 {
			w.follow(seen[w.origin])
		}
	}
	figures := j.report.Watches
	figures.Crash, figures.Stop, figures.Start, figures.Sync = delayOf(all.crash), delayOf(all.stop), delayOf(all.start), delayOf(all.sync)
}

func delayOf(all waits) report.Delay {
	slices.Sort(all)
	sorted := pool{all}
	return report.Delay{Count: len(all), P50MS: sorted.percentile(50), P99MS: sorted.percentile(99), MaxMS: sorted.percentile(100)}
}

func (w *watchJudge) follow(events []told) {
	slices.SortStableFunc(events, func(a, b told) int { return cmp.Compare(a.At, b.At) })
	w.begin(0)
	checkAt, clockError := listCheckEvery, time.Duration(0)
	checkUntil := func(until time.Duration) {
		for ; checkAt < min(until, w.end); checkAt += listCheckEvery {
			w.judgeList(checkAt, clockError, true) // only an event can owe a mark
		}
	}
	for _, e := range events {
		clockError = e.clockError
		checkUntil(e.At)
		w.take(e)
	}
	checkUntil(forever)
}

func (w *watchJudge) begin(at time.Duration) {
	w.last, w.begunAt, w.turnedAt, w.firstSyncedAt, w.synced, w.flawed = map[int32]told{}, at, at, forever, false, false
}

func (w *watchJudge) take(e told) {
	switch e.News {
	case record.Begun:
		w.begin(e.At)
	case record.Synced:
		if w.firstSyncedAt == forever {
			w.firstSyncedAt = e.At
			w.waits.sync.add(e.At - w.begunAt)
		}
		w.synced, w.turnedAt = true, e.At
		w.judgeList(e.At, e.clockError, e.Partitioned)
	case record.Stale:
		if w.synced {
			w.report.Watches.Stale++
			w.synced, w.turnedAt = false, e.At
		}
	default:
		w.takeChange(e)
	}
}

func (w *watchJudge) breakf(promise string, kind report.Kind, at time.Duration, format string, args ...any) {
	v := violationf(promise, kind, at, "the watch at %s %s", w.ids[w.origin], fmt.Sprintf(format, args...))
	v.Watcher = w.ids[w.origin].String()
	w.violate(v)
}

func (w *watchJudge) takeChange(e told) {
	gateway, inFleet := w.places[e.Peer.ID]
	before := w.last[gateway]
	switch {
	case !inFleet || !slices.ContainsFunc(w.ranges, func(r skipplus.Range) bool { return r.Contains(e.Peer.ID) }):
		w.breakf("P1", report.Wrong, e.At, "said %v of %s, which is no gateway of its ranges", e.News, e.Peer.ID)
		return
	case e.News == record.Up:
		w.judgeUp(e, gateway, before)
	case before.News != record.Up:
		w.breakf("P1", report.Wrong, e.At, "said %v of %s, which was not up", e.News, e.Peer.ID)
	case e.News == record.Suspect:
		if w.inReach(w.origin, e.Peer, span{e.At - livingFor, e.At}) {
			w.report.Watches.SuspectedAlive++
		}
		return
	default:
		w.judgeDown(e, gateway, before)
	}
	w.last[gateway] = e
}

func (w *watchJudge) judgeUp(e told, gateway int32, before told) {
	l, since := &w.lives[gateway], max(e.At-w.stretch.Of(oldestWord), w.begunAt)
	if before.News == record.Left || before.News == record.Silent {
		since = max(since, before.At-w.parts[0].DeadlineSlack)
	}
	if !l.mayHaveRunAt(e.Peer.Slot, span{since, e.At}.widened(e.clockError)) {
		w.breakf("P1", report.Wrong, e.At, "said up of %s at slot %d, where it had not run since %v", e.Peer.ID, e.Peer.Slot, since)
	}
	// A down that comes just after a start is about the run before.
	if start := l.bootAt(e.At).from; start > max(before.At, w.firstSyncedAt) || start > w.firstSyncedAt && before.News != record.Up && before.At-start < longestSearch {
		w.waits.start.add(e.At - start)
	}
}

// bootAt returns the last run that had begun by then.
func (l *life) bootAt(at time.Duration) boot {
	for _, b := range slices.Backward(l.boots) {
		if b.from <= at {
			return b
		}
	}
	return boot{span: instant(longAgo)}
}

// denial judges the absence of a gateway from the list as that from a complete range. It words the gateway's state too.
func (w *watchJudge) denial(gateway int32, during span, clockError time.Duration, marked bool) (promise, standing string) {
	r := &record.Request{Request: scenario.Request{Origin: w.ids[w.origin], IsRange: true, Range: skipplus.Range{From: w.ids[gateway], To: w.ids[gateway]}}}
	a := &record.Attempt{Sent: during.from, Answered: during.to, Reply: record.Reply{Partitioned: marked}}
	f := &finding{origin: w.origin, clockError: clockError}
	if promise = w.judgeDenial(r, a, f, gateway); promise == "" {
		return "", ""
	}
	return promise, w.standing(gateway, during.from, f)
}

func (w *watchJudge) judgeDown(e told, gateway int32, up told) {
	l, during := &w.lives[gateway], span{max(e.At-longestSearch, up.At-w.parts[0].DeadlineSlack), e.At}
	saidGoodbye := l.goodbyes.touch(span{min(l.bootAt(up.At).from, up.At-oldestWord), e.At}.widened(e.clockError))
	if e.News == record.Left && !saidGoodbye && !w.afterGarbage(e.At) {
		w.breakf("P1", report.Wrong, e.At, "said that %s had left, which it had not", e.Peer.ID)
	}
	if reason := w.unearned(w.origin, e.Peer.ID, during.widened(e.clockError), w.stretch); reason != "" && !saidGoodbye {
		w.breakf("P8", report.Denial, e.At, "said down of %s %s", e.Peer.ID, reason)
	} else if promise, standing := w.denial(gateway, during, e.clockError, e.Partitioned); promise != "" && !saidGoodbye {
		w.breakf(promise, report.Denial, e.At, "said down of %s, though it was %s", e.Peer.ID, standing)
	}
	if ended := l.bootAt(up.At).to; ended <= e.At && ended > up.At {
		[...]*waits{&w.waits.crash, &w.waits.stop}[oneIf(l.goodbyes.touch(instant(ended)))].add(e.At - ended)
	}
}

func (w *watchJudge) afterGarbage(at time.Duration) bool {
	recent := lately(instant(at), w.stretch)
	return slices.ContainsFunc(w.upheavals, func(u upheaval) bool { return u.garbage && w.epochs[u.epoch].burst.touches(recent) })
}

// judgeList wants a synced list to be true of every gateway that has not changed for 30 s, or since the watch began.
func (w *watchJudge) judgeList(at, clockError time.Duration, marked bool) {
	recent := lately(instant(at), w.stretch)
	during := span{max(recent.from, w.begunAt), at}
	if w.flawed || !w.lives[w.origin].awake.cover(during.widened(clockError)) {
		return
	}
	if !w.synced {
		w.judgeStale(at)
		return
	}
	for _, r := range w.ranges {
		for gateway, end := w.within(r); gateway < end && !w.flawed; gateway++ {
			if last := w.last[gateway]; last.News != record.Up {
				if promise, standing := w.denial(gateway, during, clockError, marked); promise != "" {
					w.flawed = true
					w.breakf(promise, report.Denial, at, "was synced without %s, %s", w.ids[gateway], standing)
				}
			} else if flaw := w.outdated(gateway, last, recent.widened(clockError)); flaw != "" && !w.hindered(gateway, recent) {
				w.flawed = true
				w.breakf("P4", report.Late, at, "was synced with %s, %s", w.ids[gateway], flaw)
			}
		}
	}
}

// outdated says what a gateway's last up has long been wrong about.
func (w *watchJudge) outdated(gateway int32, up told, recent span) string {
	switch l := &w.lives[gateway]; {
	case w.atHome(gateway, up.Peer.Slot) || up.At > recent.from:
		return ""
	case !l.mayHaveRunAt(up.Peer.Slot, recent):
		return fmt.Sprintf("which had not run at slot %d for %v", up.Peer.Slot, recent.to-recent.from)
	case l.awake.cover(recent) && l.bootAt(recent.from).from > up.At+up.clockError:
		return fmt.Sprintf("and had missed its restart at %v", l.bootAt(recent.from).from)
	}
	return ""
}

// hindered reports whether news of a gateway, or the search that must follow it, had an excuse.
func (w *watchJudge) hindered(gateway int32, recent span) bool {
	from, to := &w.lives[w.origin], &w.lives[gateway]
	return from.badLink.touch(recent) || to.badLink.touch(recent) || from.adrift.touch(recent) || to.adrift.touch(recent) ||
		w.partitioned(w.origin, gateway, recent) || w.inUpheaval(w.origin, recent, w.stretch) ||
		slices.ContainsFunc(from.blocks, func(k *cut) bool { return k.touches(recent) })
}

// judgeStale wants a watch of up to a page to be synced once nothing has troubled it, or any member, for twice P4's time.
func (w *watchJudge) judgeStale(at time.Duration) {
	l, long := &w.lives[w.origin], lately(instant(at), 2*w.stretch)
	if w.turnedAt > long.from || l.troubled.touch(long) || l.alone.touch(long) || w.hindered(w.origin, long) {
		return
	}
	members := map[int32]bool{}
	for _, r := range w.ranges {
		for gateway, end := w.within(r); gateway < end && len(members) <= record.PageLimit; gateway++ {
			members[gateway] = w.lives[gateway].troubled.touch(long)
		}
	}
	if len(members) <= record.PageLimit && !slices.Contains(slices.Collect(maps.Values(members)), true) {
		w.flawed = true
		w.breakf("P4", report.Refusal, at, "had not been synced since %v, with nothing to trouble it", w.turnedAt)
	}
}
