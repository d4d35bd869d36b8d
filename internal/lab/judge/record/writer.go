package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	magic     = "fernlab record 1\n"
	extension = ".rec"

	fullBlockBytes = 256 << 10
)

// Classes of block. Requests have blocks of their own, so a reader can learn
// what happened to the fleet first and then stream the requests past that.
const (
	classHeader byte = iota + 1
	classFleet
	classRequests
	// classMark holds a time up to which the part is whole.
	classMark
	// classEnd is the mark of a writer that finished.
	classEnd
)

// Writer writes one part. It is safe for concurrent use. Events may come in any
// order, except that those of one gateway at one time keep the order written.
type Writer struct {
	mu              sync.Mutex
	out             io.Writer
	file            *os.File
	fleet, requests encoder
	err             error
}

// NewWriter starts a part on out.
func NewWriter(out io.Writer, header Header) *Writer {
	header.Network = cmp.Or(header.Network, skipplus.DefaultNetwork)
	w := &Writer{out: out}
	text, marshalErr := json.Marshal(header)
	_, writeErr := io.WriteString(out, magic)
	w.err = errors.Join(marshalErr, writeErr)
	w.flush(classHeader, &encoder{data: text})
	return w
}

// Create starts a part in dir, in a file named after header.Writer.
func Create(dir string, header Header) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, header.Writer+extension))
	if err != nil {
		return nil, err
	}
	w := NewWriter(file, header)
	w.file = file
	return w, nil
}

// Write adds an event, and does not keep it. Mark and Close report any failure.
func (w *Writer) Write(event Event) {
	class, block := classFleet, &w.fleet
	switch event.(type) {
	case Request, *Request:
		class, block = classRequests, &w.requests
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if event.encode(block); len(block.data) >= fullBlockBytes {
		w.flush(class, block)
	}
}

// Mark writes out all events, and vouches that nothing seen before now is
// missing. If the writer dies, its gateways count as unobserved from its last
// mark on, so a real runner marks about once a second.
func (w *Writer) Mark(now time.Duration) error {
	err := w.mark(classMark, now)
	if w.file != nil {
		// Outside the lock: a slow disk must not hold up the run.
		err = errors.Join(err, w.file.Sync())
	}
	return err
}

// Close ends the part. Now is when observation ended.
func (w *Writer) Close(now time.Duration) error {
	err := w.mark(classEnd, now)
	if w.file != nil {
		err = errors.Join(err, w.file.Close())
	}
	return err
}

func (w *Writer) mark(class byte, now time.Duration) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	var mark encoder
	mark.time(now)
	w.flush(classFleet, &w.fleet)
	w.flush(classRequests, &w.requests)
	w.flush(class, &mark)
	return w.err
}

// flush writes and empties a block.
func (w *Writer) flush(class byte, block *encoder) {
	if w.err == nil && len(block.data) > 0 {
		w.err = writeBlock(w.out, class, block.data)
	}
	*block = encoder{data: block.data[:0]}
}
