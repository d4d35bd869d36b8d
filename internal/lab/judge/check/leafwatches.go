package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// longestCheck is how long before a down the check behind it may have begun.
	longestCheck = 10 * time.Second
	// newsTakes is how long a synced list may lag the hosts.
	// It holds a host's silence, or the time for which a list may be in doubt.
	newsTakes = 35 * time.Second
)

// leafWatch follows the leaves in the list of one gateway's client.
type leafWatch struct {
	*leafJudge
	origin int32
	ranges []skipplus.Range
	// up has the leaves whose last up or down was an up.
	up map[int32]bool
	// begunAt is when the watch began. With marked, it was last synced with the mark, or has since had a marked down.
	begunAt                time.Duration
	synced, marked, flawed bool
}

// judgeWatchedLeaves holds up to L1 with a lease for its age, down to L2, and the lists to L2 and L3.
func (j *leafJudge) judgeWatchedLeaves() {
	if j == nil {
		return
	}
	for origin, id := range j.ids {
		w := leafWatch{leafJudge: j, origin: int32(origin), ranges: j.scenario.Watches[id], up: map[int32]bool{}}
		if len(w.ranges) > 0 {
			w.follow(j.watched[id])
		}
	}
}

func (w *leafWatch) follow(events []record.Watched) {
	slices.SortStableFunc(events, func(a, b record.Watched) int { return cmp.Compare(a.At, b.At) })
	checkAt := listCheckEvery
	checkUntil := func(until time.Duration) {
		for ; checkAt < min(until, w.end); checkAt += listCheckEvery {
			w.judgeList(checkAt)
		}
	}
	for _, e := range events {
		checkUntil(e.At)
		w.take(e)
	}
	checkUntil(forever)
}

func (w *leafWatch) breakf(promise string, kind report.Kind, at time.Duration, format string, args ...any) {
	v := violationf(promise, kind, at, "the watch at %s %s", w.ids[w.origin], fmt.Sprintf(format, args...))
	v.Watcher = w.ids[w.origin].String()
	w.violate(v)
}

func (w *leafWatch) take(e record.Watched) {
	leaf := w.places[e.Peer.ID]
	switch {
	case e.News == record.Begun:
		w.up, w.begunAt, w.synced, w.flawed = map[int32]bool{}, e.At, false, false
	case e.News == record.Synced:
		w.synced, w.marked = true, e.Partitioned
		w.judgeList(e.At)
	case e.News == record.Stale:
		w.synced = false
	case !w.isLeaf(e.Peer.ID):
	case e.News == record.Up:
		w.up[leaf] = true
		since := instant(e.At).since(w.settings.Keepalive + deniedAfterKeepalive)
		if !w.lives[leaf].mayHaveRun(since) {
			w.breakf("L1", report.Wrong, e.At, "said up of the leaf %s, which had not run since %v", e.Peer.ID,
				since.from)
		}
	case !w.up[leaf]:
		w.breakf("L1", report.Wrong, e.At, "said %v of the leaf %s, which was not up", e.News, e.Peer.ID)
	case e.News != record.Suspect:
		w.up[leaf], w.marked = false, w.marked || e.Partitioned
		w.judgeDown(e, leaf)
	}
}

func (w *leafWatch) judgeDown(e record.Watched, leaf int32) {
	l, during := &w.lives[leaf], instant(e.At).since(longestCheck)
	if e.News == record.Left && !l.goodbyes.touch(span{longAgo, e.At}) {
		w.breakf("L1", report.Wrong, e.At, "said that the leaf %s had left, which it had not", e.Peer.ID)
	}
	if !e.Partitioned && l.findable(during) && w.excuseUnmarked(w.origin, leaf, during) == "" {
		w.breakf("L2", report.Denial, e.At, "said down of the leaf %s, which ran", e.Peer.ID)
	}
}

// judgeList wants a synced list to be true of each leaf that has not changed for as long as news may take.
func (w *leafWatch) judgeList(at time.Duration) {
	recent := span{max(at-newsTakes, w.begunAt), at}
	if w.flawed || !w.synced || !w.lives[w.origin].awake.cover(recent) {
		return
	}
	for _, r := range w.ranges {
		for _, leaf := range w.leavesIn(r) {
			if !w.flawed {
				w.judgeListed(leaf, recent)
			}
		}
	}
}

func (w *leafWatch) judgeListed(leaf int32, recent span) {
	switch {
	case w.up[leaf]:
		w.flawed = w.deniableAt(leaf, recent) < recent.to-newsTakes && w.mayAsk(w.origin, recent)
		if w.flawed {
			w.breakf("L3", report.Late, recent.to, "was synced with the leaf %s, which had long been dead",
				w.ids[leaf])
		}
	case !w.lives[leaf].findable(recent):
	case !w.marked && w.excuseUnmarked(w.origin, leaf, recent) == "":
		w.flawed = true
		w.breakf("L2", report.Denial, recent.to, "was synced with no mark, and without the leaf %s, which ran",
			w.ids[leaf])
	case w.mayAsk(w.origin, recent) && w.callable(w.origin, leaf, recent):
		w.flawed = true
		w.breakf("L4", report.Denial, recent.to, "was synced without the leaf %s, though a site was in order",
			w.ids[leaf])
	}
}
