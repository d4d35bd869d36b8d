package fernmoor_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// A gateway that is alone keeps each request until its deadline.
func TestARequestThatIsCanceledLeavesNothingUnderWay(t *testing.T) {
	t.Parallel()
	for name, ask := range map[string]func(context.Context, *fernmoor.Gateway) error{
		"lookup": func(ctx context.Context, g *fernmoor.Gateway) error { _, err := g.Lookup(ctx, 7); return err },
		"range": func(ctx context.Context, g *fernmoor.Gateway) error {
			_, err := g.Range(ctx, fernmoor.Prefix(0, 0), 0)
			return err
		},
		"health": func(ctx context.Context, g *fernmoor.Gateway) error {
			_, err := g.Health(ctx, fernmoor.Prefix(0, 0), nil)
			return err
		},
		"batch": func(ctx context.Context, g *fernmoor.Gateway) (last error) {
			for _, last = range g.Lookups(ctx, fernmoor.Batch{IDs: []fernmoor.ID{7, 8, 9}}) {
				continue
			}
			return last
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := start(t, fernmoor.Config{ID: 1})
			waiting := func() int { return (*node.Node)(g).Counters().Waiting }
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ended := make(chan error)
			go func() { ended <- ask(ctx, g) }()
			nodetest.Eventually(t, "the request is under way", func() bool { return waiting() > 0 })
			cancel()
			// A page that it collects is another gateway's commission, even if that is itself. Those are few, and brief.
			commissions := map[string]int{"health": 1}[name]
			if err := <-ended; !errors.Is(err, context.Canceled) || waiting() > commissions {
				t.Errorf("it ended with %v, and left %d under way", err, waiting())
			}
		})
	}
}

func TestAStartedLookupIsAnsweredUnlessItIsCanceled(t *testing.T) {
	t.Parallel()
	type answer struct {
		id  fernmoor.ID
		err error
	}
	answers := make(chan answer, 1)
	done := func(found fernmoor.Found, err error) { answers <- answer{found.Gateway.ID, err} }
	member := (*fernmoor.Gateway)(nodetest.Fleet(t, 2, node.Config{})[1])
	member.StartLookup(0x10, time.Minute, done)
	if got := <-answers; got.id != 0x10 || got.err != nil {
		t.Errorf("a member got %+v", got)
	}
	alone := start(t, fernmoor.Config{ID: 1})
	alone.StartLookup(7, time.Millisecond, done)
	if got := <-answers; !errors.As(got.err, new(*fernmoor.RetryError)) {
		t.Errorf("a lone gateway got %+v", got)
	}
	alone.StartLookup(7, time.Minute, done)()
	if err := alone.Close(); err != nil || len(answers) > 0 {
		t.Errorf("a canceled lookup got %d answers, %v", len(answers), err)
	}
}
