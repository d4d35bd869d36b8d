package wire

import (
	"encoding/binary"
	"iter"
)

// Kinds is a set of kinds of message.
type Kinds [kinds]bool

// KindsOf returns those of some messages.
func KindsOf(messages ...Message) *Kinds {
	var set Kinds
	for _, m := range messages {
		set[new(Encoder).Append(nil, m)[0]] = true
	}
	return &set
}

// Among is [Decoder.All] for some kinds. It steps over the others unread.
func (d *Decoder) Among(payload []byte, wanted *Kinds) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for len(payload) > 0 {
			var message Message
			if kind := payload[0]; kind < kinds && wanted[kind] {
				if message, payload, _ = d.Next(payload); message != nil && !yield(message) {
					return
				}
			} else if length, size := binary.Uvarint(payload[1:]); size > 0 && length < uint64(len(payload)-size) {
				payload = payload[1+size+int(length):]
			} else {
				return
			}
		}
	}
}
