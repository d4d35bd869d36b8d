package wire

// kind is a message's first byte.
type kind uint8

const (
	kindFrom kind = iota
	kindSync
	kindGap
	kindRefer
	kindSuspect
	kindHandoff
	kindTaken
	kindGoodbye
	kindTwin
	kindHeard
	kindQuery
	kindReport
	kindReceipt
	kindShield
	kindBundle
	kinds
)

var blank = [kinds]func() Message{
	kindFrom:    func() Message { return new(From) },
	kindSync:    func() Message { return new(Sync) },
	kindGap:     func() Message { return new(Gap) },
	kindRefer:   func() Message { return new(Refer) },
	kindSuspect: func() Message { return new(Suspect) },
	kindHandoff: func() Message { return new(Handoff) },
	kindTaken:   func() Message { return new(Taken) },
	kindGoodbye: func() Message { return new(Goodbye) },
	kindTwin:    func() Message { return new(Twin) },
	kindHeard:   func() Message { return new(Heard) },
	kindQuery:   func() Message { return new(Query) },
	kindReport:  func() Message { return new(Report) },
	kindReceipt: func() Message { return new(Receipt) },
	kindShield:  func() Message { return new(Shield) },
	kindBundle:  func() Message { return new(Bundle) },
}

// message writes a message with its kind. A call through the interface would move every message sent to the heap.
func (c *codec) message(message Message) {
	switch m := message.(type) {
	case *From:
		m.fields(c.begin(kindFrom))
	case *Sync:
		m.fields(c.begin(kindSync))
	case *Gap:
		m.fields(c.begin(kindGap))
	case *Refer:
		m.fields(c.begin(kindRefer))
	case *Suspect:
		m.fields(c.begin(kindSuspect))
	case *Handoff:
		m.fields(c.begin(kindHandoff))
	case *Taken:
		m.fields(c.begin(kindTaken))
	case *Goodbye:
		m.fields(c.begin(kindGoodbye))
	case *Twin:
		m.fields(c.begin(kindTwin))
	case *Heard:
		m.fields(c.begin(kindHeard))
	case *Query:
		m.fields(c.begin(kindQuery))
	case *Report:
		m.fields(c.begin(kindReport))
	case *Receipt:
		m.fields(c.begin(kindReceipt))
	case *Shield:
		m.fields(c.begin(kindShield))
	case *Bundle:
		m.fields(c.begin(kindBundle))
	default:
		panic("wire: a message type has no kind")
	}
}

func (c *codec) begin(k kind) *codec {
	c.bytes = append(c.bytes, byte(k))
	return c
}
