package directory

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"
)

// Pager lists a range one page at a time, as an embedded gateway and a client of an agent do.
// If its pages have [PageOf.Ahead], it is asked for several at once.
type Pager interface {
	Range(ctx context.Context, r Range, limit int) (Page, error)
}

// Members yields every gateway of a range in id order, asking for pages as [Pages] does. If a page fails, or
// comes from a gateway that is cut off, it yields an error in its place and ends. What came before is complete, so the
// caller can resume after the last id it saw. For what a cut-off gateway does reach, use [Pages].
// If it has yielded an id that two gateways use, it ends with [ErrConflict], joined to any other error.
func Members(ctx context.Context, pager Pager, r Range) iter.Seq2[Peer, error] {
	return func(yield func(Peer, error) bool) {
		var conflict error
		for page, err := range Pages(ctx, pager, r) {
			if err == nil && page.Partitioned {
				err = page.Doubt()
			}
			if err != nil {
				if conflict != nil {
					err = errors.Join(err, conflict)
				}
				yield(Peer{}, err)
				return
			}
			for _, peer := range page.Gateways {
				if !yield(peer, nil) {
					return
				}
			}
			conflict = cmp.Or(conflict, page.Contested())
		}
		if conflict != nil {
			yield(Peer{}, conflict)
		}
	}
}

// Pages yields a range page by page. A page that fails is the last: it holds the
// gateways confirmed so far, and its Next is the id from which to ask again.
// Of a control center it asks for several at once, so a page may have been made before the last was yielded.
func Pages(ctx context.Context, pager Pager, r Range) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		lengths := pageLengths{pager: pager, limit: DefaultLimit, longest: MaxLimit}
		longest := func(ctx context.Context, stretch Range) (Page, error) { return pager.Range(ctx, stretch, MaxLimit) }
		followAhead(ctx, r, lengths.first, longest)(yield)
	}
}

// pageLengths asks for pages that begin short, and grow as far as they should still come in time. A narrow link carries no long one.
type pageLengths struct {
	pager          Pager
	limit, longest int
}

func (l *pageLengths) first(ctx context.Context, rest Range) (Page, error) {
	const pageWithin = 4 * time.Second
	began := time.Now()
	page, err := l.pager.Range(ctx, rest, l.limit)
	// Shorter pages get nearer to the trouble.
	if errors.As(err, new(*RetryError)) && l.limit > DefaultLimit && (len(page.Gateways) == 0 || len(page.Gateways) > DefaultLimit) && ctx.Err() == nil {
		l.limit, l.longest = DefaultLimit, DefaultLimit
		return l.pager.Range(ctx, rest, l.limit)
	}
	l.limit = min(max(int(time.Duration(l.limit)*pageWithin/max(time.Since(began), time.Millisecond)), DefaultLimit), l.longest)
	return page, err
}

// Follow is [Pages] for any way of asking for the first page of a range, such as the method Records. It asks for one at a time.
func Follow[Member Peer | Record](r Range, first func(Range) (PageOf[Member], error)) iter.Seq2[PageOf[Member], error] {
	return func(yield func(PageOf[Member], error) bool) {
		for rest := r; ; {
			page, err := first(rest)
			if err != nil {
				page.Next = &rest.From
			}
			if !yield(page, err) || err != nil || page.Next == nil {
				return
			}
			rest.From = *page.Next
		}
	}
}
