package vitals

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// probePause has each of 1,000 machines probe every other in 20 s. That also keeps
	// paths open in a network that sets them up on demand, and drops them when idle.
	probePause = 20 * time.Millisecond
	// slowRoundTrip is what a whole field link takes.
	slowRoundTrip = 100 * time.Millisecond

	// A probe is one of these bytes, and the time at which it was sent.
	ping, echo = 'p', 'e'
	probeBytes = 1 + 8
)

// Monitor writes one machine's chart, and echoes the others' probes.
type Monitor struct {
	chart

	socket   *net.UDPConn
	others   []netip.AddrPort
	stopping chan struct{}
	routines sync.WaitGroup
}

// Start listens on one of two or more endpoints, and probes the rest. It charts a run of the given start and length.
// Workers are the ids of the processes in which gateways run.
func Start(endpoints []netip.AddrPort, machine int, start time.Time, length time.Duration, workers ...int) (*Monitor, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(endpoints[machine]))
	if err != nil {
		return nil, err
	}
	m := &Monitor{
		chart:  chart{start: start, seconds: make(Chart, length/time.Second)},
		socket: socket, others: slices.Delete(slices.Clone(endpoints), machine, machine+1), stopping: make(chan struct{}),
	}
	// In list order, all machines would probe the same few at once.
	rand.Shuffle(len(m.others), func(i, j int) { m.others[i], m.others[j] = m.others[j], m.others[i] })
	m.routines.Go(m.probe)
	m.routines.Go(m.listen)
	m.routines.Go(func() { m.readCores(workers) })
	return m, nil
}

// Stop returns the chart.
func (m *Monitor) Stop() Chart {
	close(m.stopping)
	_ = m.socket.Close() // Nothing was left to send.
	m.routines.Wait()
	return m.seconds
}

// awaitNext sleeps until the next multiple of period, counted from phase.
func (m *Monitor) awaitNext(period time.Duration, phase time.Time) (goOn bool) {
	select {
	case <-time.After(period - (time.Since(phase)%period+period)%period):
		return true
	case <-m.stopping:
		return false
	}
}

func (m *Monitor) probe() {
	for i, began := 0, time.Now(); m.awaitNext(probePause, began); i++ {
		now := time.Now()
		m.update(now, func(s *Second) { s.Probes++ })
		probe := binary.BigEndian.AppendUint64([]byte{ping}, uint64(now.UnixNano()))
		_, _ = m.socket.WriteToUDPAddrPort(probe, m.others[i%len(m.others)]) // It then counts as lost.
	}
}

func (m *Monitor) listen() {
	for probe := make([]byte, probeBytes); ; {
		size, from, err := m.socket.ReadFromUDPAddrPort(probe)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case size != probeBytes || !slices.Contains(m.others, from):
		case probe[0] == ping:
			probe[0] = echo
			_, _ = m.socket.WriteToUDPAddrPort(probe, from) // Its sender then counts it as lost.
		case probe[0] == echo:
			m.noteEcho(time.Unix(0, int64(binary.BigEndian.Uint64(probe[1:]))))
		}
	}
}

func (m *Monitor) noteEcho(sent time.Time) {
	roundTrip := time.Since(sent)
	m.update(sent, func(s *Second) {
		s.Answered++
		s.WorstMS = max(s.WorstMS, int(roundTrip.Milliseconds()))
		if roundTrip > slowRoundTrip {
			s.Slow++
		}
	})
}
