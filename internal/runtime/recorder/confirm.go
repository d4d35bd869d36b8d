package recorder

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A change is confirmed only once other machines say that their disks have it. Those that are asked are its witnesses.

const (
	// A witness that has answered is asked again after a quarter of the time so far, within these bounds.
	firstAskPause, lastAskPause = 5 * time.Millisecond, 400 * time.Millisecond
	// WitnessAnswers is how long one question may take. It outlasts the longest round trip that is supported.
	WitnessAnswers = 4 * time.Second
	// maxWitnesses leaves room for other inquiries.
	maxWitnesses = gateway.MaxInquiries * 3 / 4

	// One disk is sought among firstWitnesses, since each that is asked writes its flash. Their number doubles every lastAskPause.
	firstWitnesses = 2
	// That may take oneDiskTakes, and oneDiskTrips round trips more. A client's usual 10 s then also cover a look at who is dark.
	oneDiskTakes, oneDiskTrips = 4 * time.Second, 3

	// All neighbors are awaited for allWitnessesTake, in which a fresh cut shows. After that most are enough, until mostWitnessesTake.
	allWitnessesTake, mostWitnessesTake = 6 * time.Second, 20 * time.Second
	// While any is silent, both are longer by cutShowsIn round trips, which its trial and the count of the fleet take.
	cutShowsIn = 20
)

var (
	errCutOff    = errors.New("it is cut off")
	errNoWitness = errors.New("it reaches no other machine that has a data folder and runs release 0.7.0 or later")
)

// Subject is what is to be confirmed.
type Subject struct {
	// Revocations are confirmed by most neighbors, and never in a cut, since the other side goes on trusting the revoked.
	Revocations bool
	// Otherwise it is the retirements of these ids. One other disk confirms those, on either side of a cut.
	Retirements skipplus.Range
}

// Surroundings is an input: how the gateway stands now.
type Surroundings struct {
	// Witnesses are those that could be asked, the best first.
	Witnesses []gateway.Witness
	// Held sums up the gateway's own copy of the subject.
	Held wire.Copy
	// CutOff says that it has not joined, or lacks much of its fleet.
	CutOff bool
	// OneProcess says that the whole fleet runs in its process, so that there is no other machine.
	OneProcess bool
}

// Answered is an input: a question to a witness has ended. The condition is nil if no answer came.
type Answered struct {
	Witness   wire.Pointer
	Condition *wire.Condition
}

// ConfirmInput is [Surroundings] or [Answered].
type ConfirmInput interface{ stepConfirmation(*Confirmation) }

// ConfirmReady is what a driver must do for a [Confirmation].
type ConfirmReady struct {
	// Ask are the witnesses to question now. Each question must end in an [Answered].
	Ask []wire.Pointer
	// WakeAt is when it wants new [Surroundings].
	WakeAt base.Time
	// Done says that it has ended. Unless Err says why not, the subject is confirmed.
	Done bool
	Err  error
}

// Confirmation asks witnesses until enough have stored a subject. Its first input must be [Surroundings].
type Confirmation struct {
	subject      Subject
	began, now   base.Time
	surroundings Surroundings
	// held are the copies that this gateway has had meanwhile. Each has the change, or a later one.
	held map[wire.Copy]bool
	// witnesses has each that has been chosen, so that those beyond a fresh cut still count once they are no neighbors.
	witnesses []*witness
}

type witness struct {
	wire.Pointer
	askAt                base.Time
	asked, heard, stored bool
	// diskless: it has said that it has no data folder.
	diskless bool
}

// NewConfirmation begins one, for a change that this gateway has just made and saved.
func NewConfirmation(now base.Time, subject Subject) *Confirmation {
	return &Confirmation{subject: subject, began: now, now: now, held: map[wire.Copy]bool{}}
}

// Step takes in an input.
func (c *Confirmation) Step(now base.Time, in ConfirmInput) {
	c.now = now
	in.stepConfirmation(c)
}

func (s Surroundings) stepConfirmation(c *Confirmation) {
	s.Witnesses = slices.DeleteFunc(slices.Clone(s.Witnesses), func(w gateway.Witness) bool { return !c.accepts(w, s) })
	isNeighbor := func(w gateway.Witness) bool { return w.Neighbor }
	if c.subject.Revocations && slices.ContainsFunc(s.Witnesses, isNeighbor) {
		// Most of them must answer, and only neighbors are known to run.
		s.Witnesses = slices.DeleteFunc(s.Witnesses, func(w gateway.Witness) bool { return !w.Neighbor })
	}
	c.surroundings, c.held[s.Held] = s, true
}

func (c *Confirmation) accepts(w gateway.Witness, s Surroundings) bool {
	if w.Housemate && !s.OneProcess {
		return false
	}
	return c.subject.Revocations || w.TellsOfRetirements
}

func (a Answered) stepConfirmation(c *Confirmation) {
	w := c.witness(a.Witness)
	if w == nil {
		return
	}
	w.asked, w.askAt = false, c.now+min(max((c.now-c.began)/4, firstAskPause), lastAskPause)
	switch {
	case a.Condition == nil:
	case c.subject.Revocations:
		w.heard, w.stored = true, c.held[a.Condition.Stored]
	default:
		w.heard, w.stored = true, c.held[a.Condition.Retirements]
		w.diskless = len(a.Condition.Heritage.Tags) == 0
	}
}

func (c *Confirmation) witness(p wire.Pointer) *witness {
	i := slices.IndexFunc(c.witnesses, func(w *witness) bool { return w.Pointer == p })
	if i < 0 {
		return nil
	}
	return c.witnesses[i]
}

func (c *Confirmation) count(chosen func(*witness) bool) (count int) {
	for _, w := range c.witnesses {
		if chosen(w) {
			count++
		}
	}
	return count
}

// Ready returns what is due, and takes it that the driver does that.
func (c *Confirmation) Ready() ConfirmReady {
	c.choose()
	done, err := c.judgeOneDisk()
	if c.subject.Revocations {
		done, err = c.judgeMost()
	}
	if done {
		return ConfirmReady{WakeAt: base.Never, Done: true, Err: err}
	}
	ready := ConfirmReady{WakeAt: c.now + lastAskPause}
	for _, w := range c.witnesses {
		switch {
		case w.asked, w.stored, w.diskless:
		case w.askAt <= c.now:
			w.asked, ready.Ask = true, append(ready.Ask, w.Pointer)
		default:
			ready.WakeAt = min(ready.WakeAt, w.askAt)
		}
	}
	return ready
}

// choose takes further witnesses, as far as it is time for them.
func (c *Confirmation) choose() {
	wanted := maxWitnesses
	if !c.subject.Revocations {
		wanted = min(wanted, firstWitnesses<<min((c.now-c.began)/lastAskPause, maxWitnesses))
	}
	wanted -= c.count(func(w *witness) bool { return !w.diskless })
	for _, w := range c.surroundings.Witnesses {
		if wanted > 0 && c.witness(w.Pointer) == nil {
			c.witnesses = append(c.witnesses, &witness{Pointer: w.Pointer, askAt: c.now})
			wanted--
		}
	}
}

func (c *Confirmation) judgeOneDisk() (done bool, _ error) {
	s := c.surroundings
	switch {
	case s.Held == (wire.Copy{}), s.OneProcess, c.count(func(w *witness) bool { return w.stored }) > 0:
		return true, nil
	case c.count(func(w *witness) bool { return !w.diskless }) == 0:
		return true, errNoWitness
	}
	limit := oneDiskTakes + oneDiskTrips*c.surroundings.roundTrip()
	if c.now-c.began <= limit {
		return false, nil
	}
	return true, fmt.Errorf("none of the %d gateways that it asked has stored it within %.0f s", len(c.witnesses), limit.Seconds())
}

func (c *Confirmation) judgeMost() (done bool, _ error) {
	waited := c.now - c.began
	if c.count(func(w *witness) bool { return !w.heard }) > 0 {
		waited -= cutShowsIn * c.surroundings.roundTrip()
	}
	late, alone := waited > allWitnessesTake, len(c.surroundings.Witnesses) == 0
	stored, all := c.count(func(w *witness) bool { return w.stored }), len(c.witnesses)
	most := late && 2*stored >= all
	switch {
	case c.surroundings.CutOff:
		return late || alone, errCutOff
	case stored == 0:
	case stored == all, most:
		return true, nil
	}
	return alone || waited > mostWitnessesTake, fmt.Errorf("%d of its %d neighbors have stored them", stored, all)
}

// roundTrip is the median of the neighbors'.
func (s Surroundings) roundTrip() time.Duration {
	var all []time.Duration
	for _, w := range s.Witnesses {
		if w.Neighbor {
			all = append(all, w.RoundTrip)
		}
	}
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return min(all[len(all)/2], safety.LongestRoundTrip)
}
