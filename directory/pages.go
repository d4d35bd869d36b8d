package directory

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"
)

// Pager lists a range one page at a time, as an embedded gateway and a client of an agent do.
type Pager interface {
	Range(ctx context.Context, r Range, limit int) (Page, error)
}

// Members yields every gateway of a range in id order, asking for pages as they are needed. If a page fails, or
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
func Pages(ctx context.Context, pager Pager, r Range) iter.Seq2[Page, error] {
	// Pages begin short, and grow as far as they should still come within this. A narrow link carries no long one in time.
	const pageWithin = 4 * time.Second
	limit, longest := DefaultLimit, MaxLimit
	return Follow(r, func(rest Range) (Page, error) {
		began := time.Now()
		page, err := pager.Range(ctx, rest, limit)
		// Shorter pages get nearer to the trouble.
		if errors.As(err, new(*RetryError)) && limit > DefaultLimit && (len(page.Gateways) == 0 || len(page.Gateways) > DefaultLimit) && ctx.Err() == nil {
			limit, longest = DefaultLimit, DefaultLimit
			return pager.Range(ctx, rest, limit)
		}
		limit = min(max(int(time.Duration(limit)*pageWithin/max(time.Since(began), time.Millisecond)), DefaultLimit), longest)
		return page, err
	})
}

// Follow is [Pages] for any way of asking for the first page of a range, such as the method Records.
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
