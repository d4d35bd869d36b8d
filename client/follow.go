package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"
)

const (
	// leastBytesPerSecond is what the narrowest supported link carries of a body, with room to spare.
	leastBytesPerSecond = 4000
	// answerPerByte is about how much longer a batch's answer is than its request.
	answerPerByte = 3
)

var (
	// errEnough ends a stream that its reader has no more use for.
	errEnough = errors.New("no more lines are wanted")
	// errGarbled is for a line that no agent would send.
	errGarbled = errors.New("did not answer as an agent does")
)

// stream is a request whose answer comes line by line.
type stream struct {
	call
	// opening is how long the agent may take to begin its answer, and pause how long for each line.
	opening, pause time.Duration
	// take is given each line, and may be slow. Its error ends the stream.
	take func(line []byte) error
}

// follow returns why the stream has ended, or nil if it was for errEnough.
func (a *agent) follow(ctx context.Context, s stream) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(s.opening, func() { cancel(context.DeadlineExceeded) })
	defer watchdog.Stop()
	// Only an agent that has asked for a large body gets the time that it may take to arrive, and to be answered.
	reply, err := a.send(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got100Continue: func() {
		watchdog.Reset(s.opening + time.Duration(len(s.body))*time.Second/leastBytesPerSecond)
		context.AfterFunc(ctx, a.pulse.carry(answerPerByte*len(s.body)))
	}}), s.call)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		response, err := a.read(ctx, reply, new(struct{}))
		return cmp.Or(err, a.refusal(response))
	}
	lines, torn := bufio.NewScanner(reply.Body), false
	lines.Split(func(data []byte, atEnd bool) (int, []byte, error) {
		torn = atEnd && !bytes.ContainsRune(data, '\n')
		return bufio.ScanLines(data, atEnd)
	})
	broken := func() error { return a.failure(ctx, "reading from", cmp.Or(lines.Err(), io.ErrUnexpectedEOF)) }
	for lines.Buffer(nil, maxBodyBytes); ; {
		watchdog.Reset(s.pause)
		if !lines.Scan() {
			return broken()
		}
		watchdog.Stop()
		switch err := s.take(lines.Bytes()); {
		case errors.Is(err, errEnough):
			return nil
		case errors.Is(err, errGarbled) && torn:
			return broken()
		case errors.Is(err, errGarbled):
			return fmt.Errorf("%s %w: %.80q", a.base.Host, err, lines.Bytes())
		case err != nil:
			return err
		}
	}
}
