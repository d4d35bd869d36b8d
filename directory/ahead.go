package directory

import (
	"context"
	"iter"
	"sync"
	"time"
)

const (
	// StretchesAtOnce is how many of [PageOf.Ahead] are asked for side by side. That keeps a center's budget in use on field links.
	StretchesAtOnce = 16
	// A first page that takes longer than wideLinkTakes may have come over a link that has no room for many.
	wideLinkTakes = time.Second
)

// FollowAhead is like [Follow], but asks a control center for several pages at once. So first must be safe for concurrent use.
func FollowAhead[Member Peer | Record](ctx context.Context, r Range, first func(context.Context, Range) (PageOf[Member], error)) iter.Seq2[PageOf[Member], error] {
	return followAhead(ctx, r, first, first)
}

// firstPage asks for that of a range.
type firstPage[Member Peer | Record] func(context.Context, Range) (PageOf[Member], error)

// followAhead asks by inTurn for the first page, and again from wherever a stretch fails, since asking for many at once may be the cause.
func followAhead[Member Peer | Record](ctx context.Context, r Range, inTurn, ahead firstPage[Member]) iter.Seq2[PageOf[Member], error] {
	return func(yield func(PageOf[Member], error) bool) {
		stretches := &readAhead[Member]{ask: ahead}
		defer stretches.stop()
		Follow(r, func(rest Range) (PageOf[Member], error) {
			if len(stretches.asked) > 0 {
				page, err := stretches.take()
				if err == nil || ctx.Err() != nil {
					return page, err
				}
				stretches.stop()
			}
			began := time.Now()
			page, err := inTurn(ctx, rest)
			if err == nil && page.Next != nil && rest == r && time.Since(began) < wideLinkTakes {
				stretches.start(ctx, Range{From: *page.Next, To: r.To}, page.Ahead)
			}
			return page, err
		})(yield)
	}
}

// readAhead has the stretches of a range, in order: first those that have been asked for, then the rest.
type readAhead[Member Peer | Record] struct {
	ask   firstPage[Member]
	asked []*stretch[Member]
	rest  []Range

	ctx     context.Context
	cancel  func()
	running sync.WaitGroup
}

// stretch has its pages once it is done. If there is an error, that goes with the last.
type stretch[Member Peer | Record] struct {
	Range

	done  chan struct{}
	pages []PageOf[Member]
	err   error
}

// start passes over a cut that is out of order or outside the range.
func (a *readAhead[Member]) start(ctx context.Context, rest Range, cuts []ID) {
	for _, cut := range cuts {
		if cut > rest.From && cut <= rest.To {
			a.rest, rest.From = append(a.rest, Range{From: rest.From, To: cut - 1}), cut
		}
	}
	if len(a.rest) > 0 {
		a.rest = append(a.rest, rest)
		a.ctx, a.cancel = context.WithCancel(ctx)
		a.askMore()
	}
}

func (a *readAhead[Member]) askMore() {
	for ; len(a.asked) < StretchesAtOnce && len(a.rest) > 0; a.rest = a.rest[1:] {
		s := &stretch[Member]{Range: a.rest[0], done: make(chan struct{})}
		a.asked = append(a.asked, s)
		a.running.Go(func() {
			defer close(s.done)
			for page, err := range Follow(s.Range, func(rest Range) (PageOf[Member], error) { return a.ask(a.ctx, rest) }) {
				s.pages, s.err = append(s.pages, page), err
			}
		})
	}
}

// take waits for the next page. Its Next is that of the whole range.
func (a *readAhead[Member]) take() (page PageOf[Member], err error) {
	s := a.asked[0]
	<-s.done
	if page, s.pages = s.pages[0], s.pages[1:]; len(s.pages) > 0 {
		return page, nil
	}
	a.asked = a.asked[1:]
	if s.err != nil {
		return page, s.err
	}
	if a.askMore(); len(a.asked) > 0 {
		page.Next = new(s.To + 1)
	}
	return page, nil
}

func (a *readAhead[Member]) stop() {
	if a.cancel != nil {
		a.cancel()
		a.running.Wait()
	}
	a.asked, a.rest = nil, nil
}
