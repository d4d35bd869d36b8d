// Package pack shrinks a finished part of a record for its trip off a machine,
// and loses nothing. A part is written in small blocks, so that it survives a
// power cut. Packed, its like fields lie together, and gateways go by number.
package pack

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/klauspost/compress/zstd"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Extension is that of a packed part's file.
const Extension = ".packed"

const version = 1

// packed is a file's content.
type packed struct {
	Version int
	// Header is JSON, which unlike gob tells an empty list of gateways from none.
	Header   []byte
	Until    time.Duration
	Finished bool
	// Columns are compressed one by one.
	Columns map[string][]byte
}

// Pack writes a part of a run of s. It holds the whole part in memory.
func Pack(out io.Writer, part *record.Part, s *scenario.Scenario) error {
	var (
		entries  []entry
		requests []record.Request
	)
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression),
		zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1))
	err = errors.Join(err,
		part.EachFleetEvent(func(event record.Event) { entries = append(entries, entryOf(event)) }),
		part.EachRequest(func(request record.Request) { requests = append(requests, request) }))
	if err != nil {
		return err
	}
	c := &coder{codebook: newCodebook(s), columns: map[string][]byte{}}
	c.fleetEvents(&entries)
	c.requests(&requests)
	for name, column := range c.columns {
		c.columns[name] = compressor.EncodeAll(column, nil)
	}
	header, err := json.Marshal(part.Header)
	if err != nil {
		return err
	}
	return gob.NewEncoder(out).Encode(packed{version, header, part.Until, part.Finished, c.columns})
}

// Unpack reads what Pack wrote for the same scenario.
func Unpack(in io.Reader, s *scenario.Scenario) (*record.Part, error) {
	p, err := decode(in)
	if err != nil {
		return nil, fmt.Errorf("the packed record is damaged or cut short: %w", err)
	}
	var (
		entries  []entry
		requests []record.Request
		buffer   bytes.Buffer
		header   record.Header
	)
	c := &coder{codebook: newCodebook(s), reading: true, columns: p.Columns}
	c.fleetEvents(&entries)
	c.requests(&requests)
	if err := errors.Join(c.err, json.Unmarshal(p.Header, &header)); err != nil {
		return nil, err
	}
	writer := record.NewWriter(&buffer, header)
	for _, e := range entries {
		writer.Write(e.event)
	}
	for _, request := range requests {
		writer.Write(request)
	}
	end := writer.Mark
	if p.Finished {
		end = writer.Close
	}
	if err := end(p.Until); err != nil {
		return nil, err
	}
	return record.FromBytes(buffer.Bytes())
}

func decode(in io.Reader) (p packed, err error) {
	if err := gob.NewDecoder(in).Decode(&p); err != nil {
		return p, err
	}
	if p.Version != version {
		return p, fmt.Errorf("it has version %d, not %d", p.Version, version)
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(math.MaxInt32), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return p, err
	}
	defer decompressor.Close()
	for name, column := range p.Columns {
		if p.Columns[name], err = decompressor.DecodeAll(column, nil); err != nil {
			return p, err
		}
	}
	return p, nil
}
