package fernmoor

import (
	"cmp"
	"context"
	"iter"

	"fernmoor.example/fernmoor/internal/base/deadline"
)

// Stream yields each gateway of a range as soon as it answers, and those that keep the answer waiting.
// It ends with one [StateComplete], or else with an error such as a [*RetryError]. It has no pages, and waits for a slow caller.
func (g *Gateway) Stream(ctx context.Context, request StreamRequest) iter.Seq2[Line, error] {
	return request.Filter(func(yield func(Line, error) bool) {
		ctx, release := deadline.In(ctx, timeoutOf(ctx))
		defer release()
		l := g.newListing(request.Profiles || len(request.Tags) > 0, func(line Line) bool { return yield(line, nil) })
		rest, err := request.Range, request.Check()
		for next := &rest.From; next != nil && err == nil; {
			rest.From = *next
			next, err = l.page(ctx, rest, g.node().PageSize(rest, l.profiles))
		}
		switch {
		case l.left:
		case err != nil:
			yield(Line{Next: *cmp.Or(l.firstUndescribed(), &rest.From), Caveats: l.caveats}, err)
		default:
			yield(Line{State: StateComplete, Caveats: l.caveats}, nil)
		}
	})
}
