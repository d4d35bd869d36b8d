package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"
)

// This file says how long an answer that has begun can leave a sound agent silent. TCP delivers nothing behind a lost segment.
// That is sent again after a wait which follows the delays so far, and then queues behind whatever else is on its way.

const (
	// narrowestBytesPerSecond is what the narrowest supported link carries of a body.
	narrowestBytesPerSecond = 7000
	// A sender has at most firstWindow more on the way than it has delivered.
	firstWindow = 5 * narrowestBytesPerSecond
)

// download is an answer that has begun. The pulse's lock guards it.
type download struct {
	pulse *pulse
	body  io.Reader
	// ended says why its request has, if so.
	ended func() error
	// tell is nil unless the request's limit slides.
	tell progress
	// length is negative if the agent has not said it.
	length, brought int64
	began           time.Time
	took            time.Duration
}

func (p *pulse) expect(ctx context.Context, body io.Reader, length int64) *download {
	tell, _ := ctx.Value(progressKey{}).(progress)
	p.mu.Lock()
	defer p.mu.Unlock()
	d := &download{pulse: p, body: body, ended: ctx.Err, tell: tell, length: length, began: time.Now()}
	p.downloads = append(p.downloads, d)
	return d
}

func (d *download) Read(into []byte) (int, error) {
	count, err := d.body.Read(into)
	if justCame(count, err) {
		if stall := d.note(count); d.tell != nil {
			d.tell(count, stall)
		}
	}
	return count, err
}

// note takes in a piece, and returns the time within which another comes or the agent is ruled out.
func (d *download) note(bytes int) time.Duration {
	p := d.pulse
	p.mu.Lock()
	defer p.mu.Unlock()
	if d.brought, d.took = d.brought+int64(bytes), time.Since(d.began); !p.distant && !p.tunneled {
		return 0
	}
	return p.farAllowance() + grace
}

// justCame is false for the bytes that a broken read gives up, which may have lain in its buffer for long.
func justCame(count int, err error) bool { return count > 0 && (err == nil || errors.Is(err, io.EOF)) }

func (d *download) onTheWay() int64 {
	if d.length < 0 {
		return d.brought + firstWindow
	}
	return min(d.brought+firstWindow, d.length-d.brought)
}

// end takes whether the client has given the answer up, which empties no queue.
func (d *download) end(givenUp bool) {
	p := d.pulse
	p.mu.Lock()
	defer p.mu.Unlock()
	if givenUp {
		p.leftStall = p.stall()
	}
	p.downloads = slices.DeleteFunc(p.downloads, func(other *download) bool { return other == d })
}

// isStalled reports whether an answer that has been given up, or is about to be, may still fill its link.
func (p *pulse) isStalled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.leftStall > 0 || slices.ContainsFunc(p.downloads, func(d *download) bool { return d.ended() != nil })
}

// stall needs the lock.
func (p *pulse) stall() time.Duration {
	var wait, queue time.Duration
	for _, d := range p.downloads {
		wait = max(wait, d.took)
		queue += time.Duration(d.onTheWay()) * time.Second / narrowestBytesPerSecond
	}
	return max(wait+queue, p.leftStall)
}
