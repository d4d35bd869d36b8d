package instance

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// soloAttempts may be under way to one agent, each on a connection of its own. Further
	// ones gather for gatherFor and are pipelined, since a flood would take a million connections.
	soloAttempts = 32
	gatherFor    = 20 * time.Millisecond

	// maxIdleLines are kept, and one more for each attempt under way, so that steady load opens no new ones.
	maxIdleLines = 4
	// idleLineLife is well within the time after which the agent closes an idle connection.
	idleLineLife = time.Minute
)

// asker sends attempts to one agent's HTTP API. It takes no goroutine or timer for each.
type asker struct {
	address netip.AddrPort

	mu       sync.Mutex
	underWay int
	gathered []Attempt
	idle     []*line
}

// Ask implements Instance.
func (a *asker) Ask(attempt Attempt) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.underWay++; a.underWay <= soloAttempts {
		go a.send([]Attempt{attempt})
	} else if a.gathered = append(a.gathered, attempt); len(a.gathered) == 1 {
		time.AfterFunc(gatherFor, a.sendGathered)
	}
}

func (a *asker) sendGathered() {
	a.mu.Lock()
	batch := a.gathered
	a.gathered = nil
	a.mu.Unlock()
	// Answers come in order, so none may stand behind one that has longer.
	slices.SortStableFunc(batch, func(x, y Attempt) int { return x.Due.Compare(y.Due) })
	a.send(batch)
}

func (a *asker) send(batch []Attempt) {
	l, err := a.takeLine(batch[0].deadline())
	if err == nil {
		err = l.write(a.address, batch)
	}
	for _, attempt := range batch {
		var answer search.Answer
		if err == nil {
			answer, err = l.read(attempt)
		}
		attempt.Done(answer, err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.underWay -= len(batch); err == nil && !l.closing && len(a.idle) < maxIdleLines+a.underWay {
		l.usedAt, a.idle = time.Now(), append(a.idle, l)
	} else if l != nil {
		_ = l.conn.Close()
	}
}

func (a *asker) takeLine(deadline time.Time) (l *line, err error) {
	a.mu.Lock()
	if last := len(a.idle) - 1; last >= 0 {
		l, a.idle = a.idle[last], a.idle[:last]
	}
	a.mu.Unlock()
	if l != nil && time.Since(l.usedAt) < idleLineLife {
		return l, nil
	}
	if l != nil {
		_ = l.conn.Close()
	}
	conn, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", a.address.String())
	if err != nil {
		return nil, err
	}
	l = &line{conn: conn}
	l.reader = bufio.NewReader(l)
	return l, nil
}

func (a *asker) closeIdle() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, l := range a.idle {
		_ = l.conn.Close()
	}
	a.idle = nil
}

// line is a connection to an agent.
type line struct {
	conn     net.Conn
	reader   *bufio.Reader
	deadline time.Time
	// readBytes counts what the reader has taken from conn.
	readBytes int
	usedAt    time.Time
	closing   bool

	// refusal is the last response that said retry, byte for byte. A repeat of it needs no parsing.
	refusal       []byte
	refusalAnswer search.Answer
}

func (l *line) Read(into []byte) (int, error) {
	_ = l.conn.SetReadDeadline(l.deadline) // If it fails, so does the read.
	count, err := l.conn.Read(into)
	l.readBytes += count
	return count, err
}

func (l *line) write(host netip.AddrPort, batch []Attempt) error {
	const requestBytes = 100
	text, tail := make([]byte, 0, len(batch)*requestBytes), " HTTP/1.1\r\nHost: "+host.String()+"\r\n\r\n"
	now := time.Now()
	for _, attempt := range batch {
		if attempt.IsRange {
			text = fmt.Appendf(text, "GET /v1/gateways?from=%s&to=%s&", attempt.Range.From, attempt.Range.To)
		} else {
			text = fmt.Appendf(text, "GET /v1/gateways/%016x?", uint64(attempt.Range.From))
		}
		if attempt.Streamed {
			text = append(text, "stream=true&"...)
		}
		if attempt.MaxAge > 0 {
			text = fmt.Appendf(text, "max_age=%dms&", attempt.MaxAge.Milliseconds())
		}
		// The time that it has waited here is not the agent's to spend.
		text = append(fmt.Appendf(text, "timeout=%dms", max(attempt.Due.Sub(now).Milliseconds(), 1)), tail...)
	}
	_ = l.conn.SetWriteDeadline(batch[0].deadline()) // If it fails, so does the write.
	_, err := l.conn.Write(text)
	return err
}

func (l *line) read(attempt Attempt) (search.Answer, error) {
	const longestRefusal = 512
	l.deadline = attempt.deadline()
	if _, err := l.reader.Peek(1); err != nil {
		return search.Answer{}, err
	}
	ahead, _ := l.reader.Peek(min(l.reader.Buffered(), longestRefusal))
	if len(l.refusal) > 0 && bytes.HasPrefix(ahead, l.refusal) {
		_, err := l.reader.Discard(len(l.refusal))
		return l.refusalAnswer, err
	}
	ahead, start := bytes.Clone(ahead), l.readBytes-l.reader.Buffered()
	answer, err := l.parse(attempt.Heard)
	if length := l.readBytes - l.reader.Buffered() - start; err == nil && answer.Outcome == search.Retry && length <= len(ahead) && !attempt.Streamed {
		l.refusal, l.refusalAnswer = ahead[:length], answer
	}
	return answer, err
}

func (l *line) parse(heard func(search.Answer)) (search.Answer, error) {
	response, err := http.ReadResponse(l.reader, nil)
	if err != nil {
		return search.Answer{}, err
	}
	defer response.Body.Close()
	l.closing = response.Close
	return readAnswer(response.Body, heard)
}

// answerBody is any answer to a lookup or a range, or a line of a stream.
type answerBody struct {
	fernmoor.Page
	Gateway fernmoor.Record `json:"gateway"`
	Hops    int             `json:"hops"`

	State fernmoor.State `json:"state"`
	ID    fernmoor.ID    `json:"id"`

	Status string `json:"status"`
	Reason string `json:"reason"`
}

func (b *answerBody) answer() (search.Answer, error) {
	answer := search.Answer{Reason: search.Reason(b.Reason), Gateway: wire.Pointer{ID: b.Gateway.ID, Address: b.Gateway.Address}, Hops: b.Hops}
	answer.Partitioned = b.Partitioned
	for _, member := range b.Gateways {
		answer.Members = append(answer.Members, wire.Pointer{ID: member.ID, Address: member.Address})
	}
	if b.Next != nil {
		answer.More, answer.Next = true, *b.Next
	}
	for _, answer.Outcome = range [...]search.Outcome{search.Found, search.NotFound, search.Complete, search.Retry} {
		if answer.Outcome.String() == b.Status {
			return answer, nil
		}
	}
	return search.Answer{}, fmt.Errorf("status %q: %s", b.Status, b.Reason)
}
