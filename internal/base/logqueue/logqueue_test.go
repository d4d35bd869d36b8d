package logqueue

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

// stalled is an output that takes nothing until it is released.
type stalled struct {
	release chan struct{}
	text    bytes.Buffer
}

func (s *stalled) Write(line []byte) (int, error) {
	<-s.release
	return s.text.Write(line)
}

func TestStalledLogCostsOnlyCountedLines(t *testing.T) {
	const lines = 3 * maxQueuedLines
	out := &stalled{release: make(chan struct{})}
	log := Wrap(slog.New(slog.NewTextHandler(out, nil)))
	for i := range lines {
		log.With("n", i).Info("line")
	}
	close(out.release)
	Flush(log)
	text := out.text.String()
	written := strings.Count(text, "msg=line")
	if !strings.Contains(strings.Split(text, "\n")[2], "n=2") || written < maxQueuedLines || !strings.HasSuffix(text, fmt.Sprintf(" lines=%d\n", lines-written)) {
		t.Errorf("wrote %d lines, ending in %q", written, text[len(text)-200:])
	}
}
