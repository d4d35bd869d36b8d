package client

import (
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
	// length is negative if the agent has not said it.
	length, brought int64
	began           time.Time
	took            time.Duration
}

func (p *pulse) expect(body io.Reader, length int64) *download {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := &download{pulse: p, body: body, length: length, began: time.Now()}
	p.downloads = append(p.downloads, d)
	return d
}

func (d *download) Read(into []byte) (int, error) {
	count, err := d.body.Read(into)
	d.pulse.mu.Lock()
	defer d.pulse.mu.Unlock()
	if justCame(count, err) {
		d.brought, d.took = d.brought+int64(count), time.Since(d.began)
	}
	return count, err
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

// stall needs the lock.
func (p *pulse) stall() time.Duration {
	var wait, queue time.Duration
	for _, d := range p.downloads {
		wait = max(wait, d.took)
		queue += time.Duration(d.onTheWay()) * time.Second / narrowestBytesPerSecond
	}
	return max(wait+queue, p.leftStall)
}
