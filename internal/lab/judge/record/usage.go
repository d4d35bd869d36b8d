package record

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Usage is what a leaf has sent and received from t=0 on, with IP and UDP headers, as its carrier would count it.
type Usage struct {
	Until   time.Duration
	Gateway skipplus.ID
	// Packets may be zero on IPv4.
	Bytes, Packets int
	IPv6           bool
}

func (u Usage) encode(e *encoder) {
	e.begin(kindUsage, u.Until, u.Gateway)
	e.ints(u.Bytes, u.Packets)
	e.flag(u.IPv6)
}
