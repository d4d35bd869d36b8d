package wire

import (
	"encoding/binary"
	"iter"
	"slices"
)

// A message is framed as kind(1) length(1 or 2) fields. The length is a varint, and
// trailing zeros are left out of the fields, since that is what missing bytes read as.
const (
	// MaxFrameBytes is the most that kind and length add to a message's fields.
	MaxFrameBytes = 3
	shortFrame    = 2
	longLength    = 0x80
)

// Encoder appends messages to a payload. Its zero value is ready.
type Encoder struct {
	codec    codec
	measured []byte
}

// Append adds a message to payload. Lists hold at most 255 items.
func (e *Encoder) Append(payload []byte, message Message) []byte {
	return e.AppendPadded(payload, message, 0)
}

// AppendPadded is Append for a message that is to take at least so many bytes, or one fewer. It is filled with zeros, which mean nothing.
func (e *Encoder) AppendPadded(payload []byte, message Message, size int) []byte {
	e.codec = codec{bytes: payload}
	e.codec.message(message)
	out, fieldsAt := e.codec.bytes, len(payload)+shortFrame
	for len(out) > fieldsAt && out[len(out)-1] == 0 {
		out = out[:len(out)-1]
	}
	if short := fieldsAt + size - MaxFrameBytes - len(out); short > 0 {
		out = append(out, make([]byte, short)...)
	}
	length := len(out) - fieldsAt
	if length >= longLength {
		out = slices.Insert(out, fieldsAt, 0)
	}
	binary.PutUvarint(out[fieldsAt-1:], uint64(length))
	return out
}

// Room returns the most that a message can take, zeros included. An item added to one of its lists adds only its own size.
func (e *Encoder) Room(message Message) int {
	e.codec = codec{bytes: e.measured[:0]}
	e.codec.message(message)
	e.measured = e.codec.bytes
	return len(e.measured) - shortFrame + MaxFrameBytes
}

// begin writes a kind, and leaves a place for the length.
func (c *codec) begin(kind uint8) *codec {
	c.bytes = append(c.bytes, kind, 0)
	return c
}

// Decoder reads the messages of a payload. Its zero value is ready.
type Decoder struct {
	codec  codec
	reused [kinds]Message
}

// Next decodes the first message of a payload, and returns the rest.
// The message is valid until the next call. It is nil if this build does not know its kind.
func (d *Decoder) Next(payload []byte) (Message, []byte, error) {
	if len(payload) == 0 {
		return nil, nil, ErrMalformed
	}
	kind, payload := payload[0], payload[1:]
	length, lengthBytes := binary.Uvarint(payload)
	if lengthBytes <= 0 || length > uint64(len(payload)-lengthBytes) {
		return nil, nil, ErrMalformed
	}
	fields, rest := payload[lengthBytes:][:length], payload[lengthBytes:][length:]
	if kind >= kinds || blanks[kind] == nil {
		return nil, rest, nil
	}
	if d.reused[kind] == nil {
		d.reused[kind] = blanks[kind]()
	}
	d.codec = codec{bytes: fields, reading: true}
	if d.reused[kind].fields(&d.codec); d.codec.failed {
		return nil, nil, ErrMalformed
	}
	return d.reused[kind], rest, nil
}

// All yields the messages of a payload that this build knows, up to any that is malformed.
func (d *Decoder) All(payload []byte) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for len(payload) > 0 {
			var message Message
			if message, payload, _ = d.Next(payload); message != nil && !yield(message) {
				return
			}
		}
	}
}
