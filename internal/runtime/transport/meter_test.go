package transport

import (
	"testing"
	"time"
)

// metered is a meter with the default budget, on a clock that the test sets.
type metered struct {
	Meter
	now time.Duration
}

func newMetered() *metered {
	m := &metered{}
	m.Meter = Meter{Round: 100 * ms, MaxDatagrams: 32, MaxBytes: 10000, Clock: func() time.Duration { return m.now }}
	return m
}

func (m *metered) burst(count int, decidedAt, now time.Duration, bytes int) (passed int) {
	m.now = now
	for range count {
		m.Send(decidedAt, bytes, func() { passed++ })
	}
	return passed
}

func TestMeterKeepsTheBudgetAfterAStall(t *testing.T) {
	m := newMetered()
	late, onTime, next := m.burst(20, 90*ms, 150*ms, 100), m.burst(32, 205*ms, 205*ms, 100), m.burst(32, 310*ms, 310*ms, 100)
	if late != 20 || onTime != 12 || next != 32 || m.Refused != 20 || m.Peaks != (Peaks{32, 3200, 100}) {
		t.Errorf("sent %d, %d and %d, with %+v", late, onTime, next, m.Meter)
	}
}

func TestMeterChargesAStallInsideTheSend(t *testing.T) {
	m := newMetered()
	m.Send(0, 100, func() { m.now = 30 * ms })
	if passed := m.burst(32, 110*ms, 110*ms, 100); passed != 31 {
		t.Errorf("sent %d within a round of the datagram that left late", passed)
	}
}

func TestMeterShowsACoreThatOverspends(t *testing.T) {
	m := newMetered()
	if passed := m.burst(40, 0, 0, 1000); passed != 10 || m.Peaks != (Peaks{40, 40000, 1000}) {
		t.Errorf("sent %d, with %+v", passed, m.Peaks)
	}
}
