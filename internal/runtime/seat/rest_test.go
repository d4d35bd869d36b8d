package seat

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

func TestOnlyABusyGatewayOnAFullProcessorRests(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		longest, late, alarmIn, sinceVisit, want time.Duration
	}{
		"a processor with room": {longestRest, ms / 10, ms, ms, 0},
		"an alarm is near":      {longestRest, 5 * ms, ms, time.Second, longestRest},
		"datagrams are close":   {longestRest, 5 * ms, time.Second, ms, longestRest},
		"a lone datagram":       {longestRest, 5 * ms, time.Second, time.Second, 0},
		"a long stall":          {longestRest, time.Minute, ms, ms, longestRest},
		"a large budget":        {0, 5 * ms, ms, ms, 0},
	} {
		r := rest{longest: c.longest}
		for range 4 * lateMemory {
			r.noteTimer(c.late)
		}
		if got := r.after(c.sinceVisit, c.sinceVisit+c.alarmIn, true); got != c.want {
			t.Errorf("%s: it rests for %v, want %v", name, got, c.want)
		}
		for range 8 * lateMemory {
			r.noteTimer(0)
		}
		if got := r.after(c.sinceVisit, c.sinceVisit, true); got != 0 {
			t.Errorf("%s: it still rests for %v with its timers on time", name, got)
		}
	}
}

// listener reports how many datagrams each visit has found, and each other alarm.
type listener struct {
	socket *transport.Socket
	visits chan int
	rings  chan Alarm
}

func (l listener) Ring(a Alarm) { l.rings <- a }

func (l listener) Visit(read bool) {
	count := 0
	if read {
		l.socket.Receive(func(netip.AddrPort, []byte, time.Duration) { count++ })
	}
	if count > 0 {
		l.visits <- count
	}
}

func TestARestGathersDatagramsAndEndsForADeadline(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere a datagram ends a rest")
	}
	socket, err := transport.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	const sent = 5
	l := listener{socket, make(chan int, sent), make(chan Alarm, 1)}
	s := newAlone(l, 0)
	if err := s.Watch(socket); err != nil {
		t.Fatal(err)
	}
	defer s.Forget(socket)
	s.mu.Lock()
	s.restTill(agenda.Never, true)
	s.arm()
	s.mu.Unlock()
	send := func() {
		if err := socket.Send(socket.Address(), []byte{1}); err != nil {
			t.Fatal(err)
		}
	}
	for range sent {
		send()
		time.Sleep(time.Millisecond) // a seat that still listened would read each alone
	}
	s.Set(DeadlineAlarm, clock.Now())
	if ring, count := <-l.rings, <-l.visits; ring != DeadlineAlarm || count != sent {
		t.Fatalf("alarm %d rang, and the visit found %d datagrams", ring, count)
	}
	if send(); <-l.visits != 1 {
		t.Error("the next datagram was not read alone")
	}
}
