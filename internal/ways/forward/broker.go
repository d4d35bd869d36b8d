package forward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

const (
	// brokerKeepsAfter is how long a broker may take to store a message that it has acknowledged.
	brokerKeepsAfter = 15 * time.Second
	// A broker that hangs up over the rate gets a rest before each message, which halves as time passes.
	firstRest, longestRest, restHalvesIn = 4 * time.Millisecond, time.Second, time.Minute
)

// broker publishes by MQTT 5, in which a broker says so when it refuses a message. All go to one topic, since only that keeps them in order.
// A message is kept once the broker has answered something that was sent keepsAfter later, on the same connection. Until then, each new connection sends it again.
type broker struct {
	endpoint
	topic      string
	keepsAfter time.Duration
	pause      backoff
	// link is nil between connections.
	link *link

	safe place
	keep func(place)
	// unkept follow the safe place. TakenAt says when this link's broker acknowledged each of the first of them.
	unkept  []parcel
	takenAt []time.Time
	// reminders are yet to be sent on this link.
	reminders [][]byte

	// useful: this link has got further than those before it.
	useful bool
	// settleAt, unless it is zero, is how many messages a useless link took before it broke. The next has those kept
	// before it sends more, or a broker that always hangs up there would get them for ever.
	settleAt int
	rest     time.Duration
	restFrom time.Time
}

func newBroker(e endpoint, keepsAfter time.Duration, log *slog.Logger) (*broker, error) {
	topic := strings.TrimPrefix(e.Path, "/")
	barred := func(r rune) bool { return r == '+' || r == '#' || r == utf8.RuneError || unicode.IsControl(r) }
	if topic == "" || strings.HasSuffix(topic, "/") || strings.ContainsFunc(topic, barred) || e.RawQuery+e.Fragment != "" {
		return nil, invalid.Errorf("the URL must end with a topic that has no wildcard, as in %s://%s/fernmoor/events", e.Scheme, e.Host)
	}
	return &broker{endpoint: e, topic: topic, keepsAfter: keepsAfter, pause: backoff{log: log}}, nil
}

func (b *broker) resume(safe place, keep func(place)) {
	b.safe, b.keep, b.unkept, b.takenAt, b.reminders, b.settleAt = safe, keep, nil, nil, nil, 0
}

func (b *broker) deliver(ctx context.Context, p parcel) error {
	switch {
	case p.body != nil:
		b.unkept = append(b.unkept, p)
	case len(b.unkept) > 0:
		b.unkept[len(b.unkept)-1].after = p.after
	default:
		b.safe = p.after
		b.keep(b.safe)
	}
	// A new connection has messages sent again, so one that is still right stays.
	if b.link != nil && b.outdated() {
		if b.reread() || b.hasLeft(ctx, b.link.connection) {
			b.hangUp()
		}
	}
	for began := time.Now(); ctx.Err() == nil; {
		err := b.catchUp(ctx)
		if err == nil {
			b.useful = true
			b.pause.succeeded()
			return nil
		}
		if ctx.Err() == nil {
			b.recover(err, time.Since(began))
			b.pause.wait(ctx, fmt.Errorf("the broker at %s: %w", b.Host, err))
			b.reread()
		}
	}
	return ctx.Err()
}

// catchUp sends all that this link has not had, and stops at the first failure.
func (b *broker) catchUp(ctx context.Context) (err error) {
	if b.link == nil {
		if b.link, err = connect(ctx, b.endpoint, b.keepsAfter/pingsToKeep); err != nil {
			return err
		}
		b.reminders, b.useful = b.safe.reminders(), false
	}
	for ; len(b.reminders) > 0; b.reminders = b.reminders[1:] {
		if err = b.publish(ctx, b.reminders[0]); err != nil {
			return err
		}
	}
	for b.settle(); len(b.takenAt) < len(b.unkept); b.settle() {
		if len(b.takenAt) == b.settleAt {
			b.awaitKept(ctx)
		}
		if err = b.publish(ctx, b.unkept[len(b.takenAt)].body); err != nil {
			return err
		}
		b.takenAt = append(b.takenAt, time.Now())
	}
	return b.link.ended()
}

func (b *broker) publish(ctx context.Context, body []byte) error {
	if rest := b.restNow(); rest > 0 {
		sleep(ctx, rest)
	}
	return b.link.publish(ctx, b.topic, body)
}

func (b *broker) restNow() time.Duration { return b.rest >> (time.Since(b.restFrom) / restHalvesIn) }

// settle moves the safe place past the messages that are kept.
func (b *broker) settle() {
	kept, ranAt := 0, b.link.pulse.ranAt()
	for kept < len(b.takenAt) && ranAt.Sub(b.takenAt[kept]) >= b.keepsAfter {
		kept++
	}
	if kept > 0 {
		b.safe, b.useful, b.settleAt = b.unkept[kept-1].after, true, 0
		b.keep(b.safe)
		clear(b.unkept[:kept])
		b.unkept, b.takenAt = b.unkept[kept:], b.takenAt[kept:]
	}
	b.link.pulse.needed.Store(len(b.takenAt) > 0)
}

func (b *broker) awaitKept(ctx context.Context) {
	for len(b.takenAt) > 0 && ctx.Err() == nil && b.link.ended() == nil {
		sleep(ctx, firstPause)
		b.settle()
	}
}

// recover gets ready for the next try, after a failure to deliver that has lasted for some time.
func (b *broker) recover(err error, lasted time.Duration) {
	switch {
	case b.link == nil:
	case errors.Is(err, errRefused):
		// Limits and rights may be fixed for a connection, so only a new one shows that they have changed.
		if len(b.takenAt) == 0 && lasted >= b.keepsAfter {
			b.hangUp()
		}
	case errors.Is(err, errTooFast) && b.restNow() < longestRest:
		b.rest, b.restFrom = min(max(2*b.restNow(), firstRest), longestRest), time.Now()
		b.hangUp()
	case b.useful || b.settleAt > 0:
		b.hangUp()
		b.settleAt = 0
	default:
		b.settleAt = len(b.takenAt)
		b.hangUp()
	}
}

func (b *broker) hangUp() {
	if b.link != nil {
		b.settle()
		b.link.close()
	}
	b.link, b.takenAt = nil, nil
}
