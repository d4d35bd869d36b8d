package record

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Part is one writer's share of a record.
type Part struct {
	Header
	// Until is the time up to which the part is whole.
	Until time.Duration
	// Finished says that the writer closed the part. Otherwise it was cut short.
	Finished bool

	open func() (io.ReadCloser, error)
}

// errHeadless is the error for a part cut short before its header was out.
var errHeadless = errors.New("the record ends before its header does")

// Open finds the parts in the given files and folders, at any depth. A part
// that was cut before the end of its header is left out, like a lost one.
func Open(paths ...string) ([]*Part, error) {
	var parts []*Part
	files := map[string]string{}
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) != extension {
			return err
		}
		part, err := newPart(func() (io.ReadCloser, error) { return os.Open(path) })
		if errors.Is(err, errHeadless) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if other, twice := files[part.Writer]; twice {
			return fmt.Errorf("%s and %s are both by writer %q: give each record once", other, path, part.Writer)
		}
		files[part.Writer], parts = path, append(parts, part)
		return nil
	}
	for _, path := range paths {
		if err := filepath.WalkDir(path, visit); err != nil {
			return nil, err
		}
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("no record (*%s) in %v", extension, paths)
	}
	return parts, nil
}

// FromBytes reads a part that was written to memory.
func FromBytes(data []byte) (*Part, error) {
	return newPart(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil })
}

func newPart(open func() (io.ReadCloser, error)) (*Part, error) {
	p := &Part{open: open, Until: math.MinInt64 / 2}
	err := p.blocks([]byte{classHeader, classMark, classEnd}, func(class byte, data []byte) error {
		if class == classHeader {
			return json.Unmarshal(data, &p.Header)
		}
		d := decoder{data: data}
		p.Until, p.Finished = d.time(), class == classEnd
		return d.err
	})
	if err == nil && p.Network == "" {
		err = errHeadless
	}
	return p, err
}

// EachFleetEvent streams every event but the requests, in the order written.
func (p *Part) EachFleetEvent(visit func(Event)) error { return p.events(classFleet, visit) }

// EachRequest streams the requests, in the order written.
func (p *Part) EachRequest(visit func(Request)) error {
	return p.events(classRequests, func(event Event) {
		if request, ok := event.(Request); ok {
			visit(request)
		}
	})
}

func (p *Part) events(wanted byte, visit func(Event)) error {
	return p.blocks([]byte{wanted}, func(_ byte, data []byte) error {
		for d := (decoder{data: data}); len(d.data) > 0; {
			event := d.event()
			if d.err != nil {
				return fmt.Errorf("record of %q: %w", p.Writer, d.err)
			}
			visit(event)
		}
		return nil
	})
}

// blocks visits each block of the given classes, up to the first that is short or damaged.
func (p *Part) blocks(classes []byte, visit func(class byte, data []byte) error) (err error) {
	source, err := p.open()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	in := bufio.NewReader(source)
	block := make([]byte, len(magic))
	if _, err := io.ReadFull(in, block); err != nil || block[0] == 0 {
		return unlessCut(err)
	}
	if string(block) != magic {
		return fmt.Errorf("not a record of this version: it should start with %q", magic)
	}
	var events []byte
	for {
		if block, err = readBlock(in, block); err != nil {
			return unlessCut(err)
		}
		if !slices.Contains(classes, block[0]) {
			continue
		}
		if events, err = unpack(block, events); err != nil {
			return err
		}
		if err := visit(block[0], events); err != nil {
			return err
		}
	}
}

func unlessCut(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}
