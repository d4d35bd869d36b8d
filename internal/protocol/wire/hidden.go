package wire

import "time"

// Hidden says that a gateway runs, and answers no direct try on this side. So may those beside it that have fallen silent.
type Hidden struct {
	// Lasts is how long the word holds.
	Lasts Span
	// Alone is word of the opposite: those beside it in its own view answer directly, so it hides nobody.
	Alone bool
	// Presumed: nobody has heard it. A gateway that is short of CPU still lists it, and may yet say that it runs.
	Presumed bool
	// DirectAgo is how long ago that was so, or else how long ago it last answered anybody on this side directly. The longest Span is never.
	DirectAgo Span
	Subject   Pointer
}

// Wait ages the word by its time in a queue.
func (m *Hidden) Wait(waited time.Duration) {
	m.Lasts, m.DirectAgo = SpanOf(m.Lasts.Duration()-waited), SpanOf(m.DirectAgo.Duration()+waited)
}

func (m *Hidden) fields(c *codec) {
	integer(c, &m.Lasts, 1)
	c.flags(&m.Alone, &m.Presumed)
	integer(c, &m.DirectAgo, 1)
	c.pointer(&m.Subject)
}
