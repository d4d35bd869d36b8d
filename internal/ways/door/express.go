package door

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Express takes the commonest questions with no parsing, routing or waiting goroutine, which halves their cost (journal/busy-agent.md).
// It is given a request's target, and returns nil to leave that to the handler.
type Express func(target []byte) Errand

// Errand starts a question that has waited so long. It calls done with what writes the answer, perhaps before it returns.
// Cancel has it do so at once. Only the first call of done counts.
type Errand func(waited time.Duration, done func(answer func(http.ResponseWriter))) (cancel func())

// errandBytes is what such a question holds, here and in the gateway.
const errandBytes = 3 << 10

// Expedite has the later requests of this one's connection offered to an Express, if their headers are the same to the byte.
// So whatever the handler has checked in those holds for them too.
func Expedite(ctx context.Context, express func() Express) {
	e, ok := ctx.Value(exchangeKey{}).(*exchange)
	if !ok || !e.clerked || len(e.unread) > smallBuffer {
		return
	}
	_, headers := cutHead(e.unread)
	if c := e.caller; c.lane.offer.Swap(&offer{string(headers), express()}) == nil {
		context.AfterFunc(c.ctx, c.cancelErrands)
	}
}

// lane is a connection's express questions.
type lane struct {
	offer atomic.Pointer[offer]

	// These are under the caller's mutex. While it is flushing, a goroutine writes the answers that are ready.
	errands  []*exchange
	flushing bool
}

type offer struct {
	headers string
	express Express
}

// cutHead returns the target of a simple request, and all after that.
func cutHead(head []byte) (target, rest []byte) {
	target, rest, _ = bytes.Cut(head[len("GET "):], []byte(" "))
	return target, rest
}

// errandFor returns nil unless a simple request is for the lane.
func (l *lane) errandFor(head []byte) Errand {
	target, headers := cutHead(head)
	if o := l.offer.Load(); o != nil && o.headers == string(headers) {
		return o.express(target)
	}
	return nil
}

func (c *caller) startErrand(e *exchange, errand Errand) {
	c.queue(e)
	c.mu.Lock()
	c.lane.errands = append(c.lane.errands, e)
	c.mu.Unlock()
	cancel := errand(time.Since(e.arrivedAt), e.finishErrand)
	c.mu.Lock()
	e.cancel = cancel
	c.mu.Unlock()
	if c.ctx.Err() != nil {
		cancel()
	}
}

// finishErrand never waits for the client, since the gateway calls it.
func (e *exchange) finishErrand(answer func(http.ResponseWriter)) {
	c := e.caller
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.answer != nil {
		return
	}
	if e.answer = answer; !c.lane.flushing && c.lane.errands[0] == e {
		c.lane.flushing = true
		c.server.scribes.Start(c.flushErrands)
	}
}

func (c *caller) cancelErrands() {
	var cancels []func()
	c.mu.Lock()
	for _, e := range c.lane.errands {
		if e.answer == nil && e.cancel != nil {
			cancels = append(cancels, e.cancel)
		}
	}
	c.mu.Unlock()
	for _, cancel := range cancels {
		cancel()
	}
}

var spareClerks = sync.Pool{New: func() any { return &clerk{header: http.Header{}} }}

// flushErrands sends the answers that are ready in one write.
func (c *caller) flushErrands() {
	scribe := spareClerks.Get().(*clerk)
	defer spareClerks.Put(scribe)
	var room [errandsPerWrite]*exchange
	for ready := c.takeReady(room[:0]); len(ready) > 0; ready = c.takeReady(room[:0]) {
		scribe.text.Reset()
		for _, e := range ready {
			scribe.begin(nil)
			e.answer(scribe)
			scribe.addWhole()
		}
		_, err := ready[0].Write(scribe.text.Bytes())
		for _, e := range ready {
			e.answered.Store(err == nil)
			_ = e.Close() // It never fails.
		}
	}
}

const errandsPerWrite = 16

// takeReady takes the first answers that follow one another, with no other answer or refusal between. If there are none, the flushing ends.
func (c *caller) takeReady(ready []*exchange) []*exchange {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, e := range c.lane.errands {
		if e.answer == nil || i == errandsPerWrite || i > 0 && (e.turn != ready[i-1].done || ready[i-1].refusalsAfter > 0) {
			break
		}
		ready = append(ready, e)
	}
	c.lane.errands, c.lane.flushing = slices.Delete(c.lane.errands, 0, len(ready)), len(ready) > 0
	return ready
}
