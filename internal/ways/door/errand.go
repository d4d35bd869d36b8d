package door

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// Errands is a Handler that can answer some questions with no goroutine that waits for each (journal/center-speed.md).
// Only a Server with a Scale uses that: the gateway then runs on the stacks of its connections, which a small one has no memory for.
type Errands interface {
	// ErrandFor returns nil to leave a request to ServeHTTP. It must be quick, and must not keep the request.
	ErrandFor(r *http.Request, waited time.Duration) Errand
}

// Errand is one such question.
type Errand interface {
	// Start calls done once, perhaps before it returns.
	Start(done func())
	// Cancel comes after Start, and has it call done at once, unless it has.
	Cancel()
	// Answer comes after done. It writes no more than a few kilobytes, and does not flush.
	Answer(http.ResponseWriter)
}

const (
	// errandBytes is what an errand holds, here and in the gateway. scribeBytes is for the goroutine that writes a connection's answers.
	errandBytes, scribeBytes = 4 << 10, 24 << 10
	// longestErrand is the longest head that is tried as one. Its connection keeps that, parsed.
	longestErrand   = 1 << 10
	errandsPerWrite = 32
)

// errands are those of one connection.
type errands struct {
	// These belong to the goroutine that reads. Most clients send the same headers each time, so those are parsed once.
	headers []byte
	request *http.Request

	// These are under the caller's mutex. While it is writing, a scribe sends the answers that are ready.
	underWay []*exchange
	writing  bool
}

// spareClerks lend their parsers and buffers.
var spareClerks = sync.Pool{New: func() any { return newClerk() }}

// errandFor returns nil unless the simple request that is next is one.
func (c *caller) errandFor(h head) Errand {
	if c.server.errands == nil || h.length > longestErrand {
		return nil
	}
	if request := c.parseAgain(c.unread[:h.length]); request != nil {
		return c.server.errands.ErrandFor(request, time.Since(c.arrival()))
	}
	return nil
}

// parseAgain is [clerk.parse], but reads only the target if all after that is as it was in the last request.
func (c *caller) parseAgain(text []byte) *http.Request {
	last := &c.errands
	target, headers, _ := bytes.Cut(text[len("GET "):], []byte(" "))
	if last.request != nil && bytes.Equal(headers, last.headers) {
		var err error
		last.request.RequestURI = string(target)
		if last.request.URL, err = url.ParseRequestURI(last.request.RequestURI); err != nil || last.request.URL.Host != "" {
			return nil
		}
		return last.request
	}
	parser := spareClerks.Get().(*clerk)
	defer spareClerks.Put(parser)
	request := parser.parse(text)
	if request == nil {
		return nil
	}
	if last.request == nil {
		context.AfterFunc(c.ctx, c.cancelErrands)
	}
	last.request, last.headers = request, append(last.headers[:0], headers...)
	return request
}

func (c *caller) startErrand(e *exchange) {
	c.queue(e)
	e.errand.Start(e.finishErrand)
	c.mu.Lock()
	e.started = true
	c.mu.Unlock()
	if c.ctx.Err() != nil {
		e.errand.Cancel()
	}
}

// finishErrand never waits for the client, since the gateway calls it.
func (e *exchange) finishErrand() {
	c := e.caller
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.turn != nil {
		e.chargeAsParked(parkedErrandBytes)
	}
	if e.finished = true; !c.errands.writing && c.errands.underWay[0] == e {
		c.errands.writing = true
		c.server.scribes.Start(c.writeErrands)
	}
}

func (c *caller) cancelErrands() {
	c.mu.Lock()
	open := slices.DeleteFunc(slices.Clone(c.errands.underWay), func(e *exchange) bool { return !e.started || e.finished })
	c.mu.Unlock()
	for _, e := range open {
		e.errand.Cancel()
	}
}

// writeErrands sends the answers that are ready, several in a write. It is charged even if there is no room, which then keeps new questions out.
func (c *caller) writeErrands() {
	c.server.accounts[Question].charge(scribeBytes)
	defer c.server.accounts[Question].release(scribeBytes)
	scribe := spareClerks.Get().(*clerk)
	defer spareClerks.Put(scribe)
	var room [errandsPerWrite]*exchange
	for ready := c.takeFinished(room[:0]); len(ready) > 0; ready = c.takeFinished(room[:0]) {
		written := scribe.answerErrands(ready)
		for _, e := range ready {
			e.answered.Store(written)
			_ = e.Close() // It never fails.
		}
	}
}

// takeFinished takes the first answers that follow one another, with no other answer or refusal between. If there are none, the writing ends.
func (c *caller) takeFinished(ready []*exchange) []*exchange {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, e := range c.errands.underWay {
		if !e.finished || i == errandsPerWrite || i > 0 && (e.turn != ready[i-1].done || ready[i-1].refusalsAfter > 0) {
			break
		}
		ready = append(ready, e)
	}
	c.errands.underWay = slices.Delete(c.errands.underWay, 0, len(ready))
	c.errands.writing = len(ready) > 0
	return ready
}

func (c *clerk) answerErrands(ready []*exchange) (written bool) {
	defer func() { ready[0].caller.server.noteFailure(recover()) }()
	c.text.Reset()
	for _, e := range ready {
		c.begin(nil)
		e.errand.Answer(c)
		c.addWhole()
	}
	_, err := ready[0].Write(c.text.Bytes())
	return err == nil
}
