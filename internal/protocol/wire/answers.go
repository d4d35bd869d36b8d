package wire

// Answers reports whether a message shows that something has reached its sender.
func Answers(message Message) bool {
	switch m := message.(type) {
	case *Sync:
		return m.Echo != 0
	case *Report, *Receipt:
		return true
	}
	return false
}

// Hindered reports whether the sender names a cause for which it may miss a challenge, or echo it late.
func (m *Sync) Hindered() bool { return m.Flooded || m.Fragile || m.Loss|m.Lag|m.Slack != 0 }
