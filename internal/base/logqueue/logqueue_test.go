package agent

import (
	"bytes"
	"fmt"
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
	queue := newLogQueue(out)
	for i := range lines {
		fmt.Fprintln(queue, i)
	}
	close(out.release)
	queue.close()
	text := out.text.String()
	written, dropped := strings.Count(text, "\n"), int(queue.takeDropped())
	if !strings.HasPrefix(text, "0\n1\n2\n") || written < maxQueuedLines || dropped == 0 || written+dropped != lines {
		t.Errorf("wrote %d lines and dropped %d", written, dropped)
	}
}
