package peer

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	ms         = time.Millisecond
	fieldTrip  = 90 * ms
	controlGap = 100 * ms
	began      = time.Hour
)

// trial is one challenge, with an observer that does for it what the detector does. Times count from the first try.
type trial struct {
	watch Watch
	loss  float64
	// roundTrip is the peer's. The observer's other peers are on field links.
	roundTrip base.Time
	// silent and cut say when the peer answers nothing, and when the observer's own link carries nothing.
	silent, cut    func(at base.Time) bool
	flooded, storm bool
	// each, if set, runs before every step.
	each func(w *Watch, c *Conditions)

	presumedAt base.Time
}

func between(from, to base.Time) func(base.Time) bool {
	return func(at base.Time) bool { return from <= at && at < to }
}

var always, never = between(0, base.Never), between(0, 0)

// run returns the state in which the challenge ends, and when.
func (t *trial) run() (State, base.Time) {
	self, link, w := base.Self{Random: *rand.New(rand.NewPCG(1, 2))}, NewOwnLink(0), &t.watch
	link.Measured(began, fieldTrip)
	c := Conditions{Link: &link, Loss: t.loss, Typical: fieldTrip, Usual: 140 * ms, Suspects: 1, Flooded: t.flooded, Storm: t.storm}
	echoAt := base.Never
	for at := base.Time(0); at < 2*time.Minute; at += 10 * ms {
		self.Now, c.Now = began+at, began+at
		if sent := at - fieldTrip; sent >= 2*controlGap && sent%controlGap == 0 && !t.cut(sent) && !t.cut(at) {
			link.Echoed(began+sent, 400*ms)
		}
		if t.each != nil {
			t.each(w, &c)
		}
		if at >= echoAt {
			return Alive, at
		}
		if w.Probing() && t.judge(&c) {
			return w.state, at
		}
		if w.probeAt <= c.Now {
			c.Trial(w).Try(&self, 0)
			if !t.silent(at+t.roundTrip/2) && !t.cut(at) && !t.cut(at+t.roundTrip) {
				echoAt = min(echoAt, at+t.roundTrip)
			}
		}
	}
	return w.state, base.Never
}

func (t *trial) judge(c *Conditions) (over bool) {
	w := &t.watch
	event, _ := c.Trial(w).Judge()
	w.Apply(event)
	if event == Lingered {
		t.presumedAt = c.Now - began
	}
	if w.Doubted() && !w.Accused() && c.Trial(w).CallAt() <= c.Now {
		c.Trial(w).Called(fieldTrip)
	}
	return w.state >= Dead
}

// adopt takes in another's verdict as the challenge begins.
func (t *trial) adopt(waited base.Time) {
	other := calm(t.watch)
	other.Adopt(wire.SpanOf(waited))
	t.watch = *other.w
}

var steady = said{steady: true, steadyWays: true}

func field(silent, cut func(base.Time) bool) trial {
	return trial{watch: Watch{roundTrip: fieldTrip}, roundTrip: fieldTrip, silent: silent, cut: cut}
}

func TestHowAChallengeEnds(t *testing.T) {
	heardUntil := func(end base.Time) func(*Watch, *Conditions) {
		return func(w *Watch, c *Conditions) {
			if at := c.Now - began; at < end && at%(500*ms) == 0 {
				w.excuse(c.Now)
			}
		}
	}
	for name, test := range map[string]struct {
		change   func(*trial)
		want     State
		from, to base.Time
	}{
		"a crash":                            {func(*trial) {}, Dead, 3300 * ms, 3400 * ms},
		"a crash that others saw":            {func(t *trial) { t.watch.reported = true }, Dead, 3300 * ms, 3400 * ms},
		"a crash among 30":                   {func(t *trial) { t.each = func(_ *Watch, c *Conditions) { c.Suspects = 30 } }, Dead, 3300 * ms, 3400 * ms},
		"a crash that another judged":        {func(t *trial) { t.adopt(0) }, Dead, 200 * ms, 300 * ms},
		"a verdict on one just heard":        {func(t *trial) { t.watch.heardAt = began - time.Second; t.adopt(0) }, Dead, 3300 * ms, 3400 * ms},
		"a crash under heavy loss":           {func(t *trial) { t.loss = 0.5 }, Dead, 4 * time.Second, 5 * time.Second},
		"a peer that states some loss":       {func(t *trial) { t.watch.said.loss = 15 }, Dead, 6 * time.Second, 7 * time.Second},
		"a lossy peer, judged early":         {func(t *trial) { t.watch.said.loss = 30; t.adopt(0) }, Dead, 15 * time.Second, 16 * time.Second},
		"a steady peer":                      {func(t *trial) { t.watch.said = steady }, Dead, 2300 * ms, 2400 * ms},
		"a steady peer with an unsteady way": {func(t *trial) { t.watch.said.steady = true }, Dead, 3300 * ms, 3400 * ms},
		"a steady peer that states loss":     {func(t *trial) { t.watch.said = steady; t.watch.said.loss = 30 }, Dead, 2800 * ms, 3200 * ms},
		"a lossy peer, judged in full":       {func(t *trial) { t.watch.said.loss = 30; t.adopt(16 * time.Second) }, Dead, 200 * ms, 300 * ms},
		"a verdict that missed a slow way":   {func(t *trial) { t.watch.said.slowest = 30; t.adopt(safety.Verdict) }, Dead, 5400 * ms, 5600 * ms},
		"an unmeasured peer":                 {func(t *trial) { t.watch.roundTrip = 0 }, Dead, safety.LongestRoundTrip, 4 * time.Second},
		"a peer on a small budget":           {func(t *trial) { t.watch.said.slack = 80 }, Dead, 10 * time.Second, 20 * time.Second},
		"a peer that may be jammed":          {func(t *trial) { t.watch.said.fragile = true }, Dead, 5 * time.Second, 6 * time.Second},
		"a crash among jams":                 {func(t *trial) { t.each = func(_ *Watch, c *Conditions) { c.Jams = 2 } }, Dead, 10 * time.Second, 11 * time.Second},
		"a peer with a slow neighbor":        {func(t *trial) { t.watch.said.slowest = 30 }, Dead, 5500 * ms, 5600 * ms},
		"a peer heard for a while":           {func(t *trial) { t.each = heardUntil(5100 * ms) }, Dead, 7850 * ms, 8400 * ms},
		"a peer that only sends":             {func(t *trial) { t.each = heardUntil(base.Never) }, Abandoned, safety.Patience, 18 * time.Second},
		"a peer that is heard by an observer that drops": {func(t *trial) {
			t.flooded, t.each = true, func(w *Watch, c *Conditions) { c.Link.Dropped(c.Now); w.heardAt = c.Now }
		}, Abandoned, longestTrial, longestTrial + time.Second},
		"an observer cut off":       {func(t *trial) { t.cut = always }, Abandoned, 6 * time.Second, 7 * time.Second},
		"an observer cut off later": {func(t *trial) { t.cut = between(time.Second, base.Never) }, Abandoned, 7 * time.Second, 8 * time.Second},
		"an observer's own fade":    {func(t *trial) { t.cut = between(0, 1500*ms) }, Dead, 5 * time.Second, 5100 * ms},
		"an observer that drops": {func(t *trial) {
			t.flooded, t.each = true, func(_ *Watch, c *Conditions) { c.Link.Dropped(c.Now) }
		}, Abandoned, safety.Patience, 16 * time.Second},
		"an only peer at 3 s that misses a few tries": {func(t *trial) {
			t.silent, t.roundTrip, t.watch.said.slack = between(0, 10*time.Second), safety.LongestRoundTrip, uint8(safety.LongestRoundTrip/wire.SlackUnit)
			t.each = func(_ *Watch, c *Conditions) { *c.Link = NewOwnLink(began) }
		}, Alive, 10 * time.Second, 15 * time.Second},
		"a peer that states 3 s": {func(t *trial) {
			t.silent, t.roundTrip, t.watch.said.slack = never, safety.LongestRoundTrip, uint8(safety.LongestRoundTrip/wire.SlackUnit)
		}, Alive, safety.LongestRoundTrip, safety.LongestRoundTrip},
	} {
		trial := field(always, never)
		test.change(&trial)
		if got, at := trial.run(); got != test.want || at < test.from || at > test.to {
			t.Errorf("%s: state %d after %v, want %d after %v to %v", name, got, at, test.want, test.from, test.to)
		}
	}
}

func TestNoFadeAtEitherEndOrBothEndsInAVerdict(t *testing.T) {
	const longest = 2500 * ms
	for own := -longest; own < 6*time.Second; own += 20 * ms {
		// The peer's fade begins with the first try, or just as the observer's ends.
		for _, peers := range []base.Time{fieldTrip / 2, own + longest - 50*ms} {
			trial := field(between(peers, peers+longest), between(own, own+longest))
			if got, at := trial.run(); got == Dead {
				t.Errorf("fades from %v at the observer and %v at the peer: a verdict at %v", own, peers, at)
			}
		}
	}
}

func TestAPlaceIsFilledSoonerInAStorm(t *testing.T) {
	lone, storm := field(always, never), field(always, never)
	storm.storm = true
	lone.run()
	storm.run()
	if storm.presumedAt == 0 || storm.presumedAt > 600*ms || lone.presumedAt < time.Second {
		t.Errorf("presumed dead after %v in a storm and %v alone", storm.presumedAt, lone.presumedAt)
	}
}

func TestOnlyASuspectCanBeCondemnedAndAnEchoAcquitsAnyNeighbor(t *testing.T) {
	if Alive.After(Condemned) != Alive || Alive.After(Expired) != Alive {
		t.Error("a neighbor can leave without having been a suspect")
	}
	for state := range states {
		for event := range events {
			next := state.After(event)
			if event == Answered && state < Dead && next != Alive || event != Answered && next < state || state >= Dead && next != state {
				t.Errorf("event %d leads from state %d to %d", event, state, next)
			}
		}
	}
}

func TestOneSlowEchoHardlyLengthensARoundTrip(t *testing.T) {
	w := Watch{roundTrip: fieldTrip}
	if w.Echoed(0, 250*ms); w.roundTrip != 130*ms {
		t.Errorf("after a passing queue: %v", w.roundTrip)
	}
	if w.Echoed(0, safety.LongestRoundTrip); w.EchoTakes() != safety.LongestRoundTrip {
		t.Errorf("after a change of path: %v", w.roundTrip)
	}
}

func TestALinksDelayIgnoresSlowPeersAndFollowsAChange(t *testing.T) {
	link := NewOwnLink(0)
	for at := base.Time(0); at < time.Minute; at += time.Second {
		if link.Measured(at, safety.LongestRoundTrip); at < 30*time.Second && at%(5*time.Second) == 0 {
			link.Measured(at, fieldTrip)
		}
		if got := link.Delay(); at < 30*time.Second && got != fieldTrip || at >= 45*time.Second && got != safety.LongestRoundTrip {
			t.Fatalf("after %v: %v", at, got)
		}
	}
}

func TestNoJunkKeepsADeadNeighbor(t *testing.T) {
	for seed := range uint64(500) {
		dead := field(always, never)
		coretest.Scrambler(seed, began).Scramble(&dead.watch)
		dead.watch.Audit(began, base.SweepEvery)
		dead.watch.ProbeBy(began + base.AdjacentEvery) // as the detector's audit does
		if got, at := dead.run(); got < Dead || at > 20*time.Second {
			t.Errorf("seed %d: state %d after %v", seed, got, at)
		}
	}
}

func TestWordThatHasWaitedSinceBeforeTheFirstMissShowsNoBlock(t *testing.T) {
	const comesAt = 2 * time.Second
	for waited, blocked := range map[base.Time]bool{comesAt + 10*ms: false, comesAt - 10*ms: true} {
		tried, found := field(always, never), false
		tried.each = func(w *Watch, c *Conditions) {
			if c.Now == began+comesAt {
				w.HeardBy(c.Now, waited, 0, coretest.Peer(1).Address)
				found = w.FoundBehindBlock()
			}
		}
		state, at := tried.run()
		if long := at > comesAt+safety.Verdict+time.Second; state != Dead || at < comesAt+safety.Fade || long != blocked || found != blocked {
			t.Errorf("word that waited %v: state %v after %v, found behind a block: %v", waited, state, at, found)
		}
	}
}
