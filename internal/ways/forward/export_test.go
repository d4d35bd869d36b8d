package forward

import "time"

// KeepingAfter returns a target whose broker is taken to store a message that soon.
func (t Target) KeepingAfter(delay time.Duration) Target {
	t.keepsAfter = delay
	return t
}
