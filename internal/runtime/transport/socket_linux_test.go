package transport

import (
	"net/netip"
	"testing"
	"time"
)

func TestStampsTellHowLongADatagramWaited(t *testing.T) {
	const pause = 5 * ms
	client, server := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	// Linux switches stamping on in the background, and until then stamps a datagram as it is read.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		sentAt := time.Now()
		send(t, client, server.Address(), nil)
		time.Sleep(pause)
		if waited := arrivals(t, server, 1)[0].Waited; waited > time.Since(sentAt) {
			t.Fatalf("waited %v, which is longer than since it was sent", waited)
		} else if waited >= pause {
			return
		}
	}
	t.Error("no datagram showed its wait")
}

func TestASuccessorTakesOverAPortThatStaysClosedToOthers(t *testing.T) {
	old, sender := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	next, err := old.Successor()
	if err != nil {
		t.Fatal(err)
	}
	defer next.Close()
	if third, err := Listen(old.Address()); err == nil {
		_ = third.Close()
		t.Error("another can bind the port")
	}
	if err = sender.Send(old.Address(), []byte("x")); err != nil {
		t.Fatal(err)
	}
	for arrived, end := false, time.Now().Add(10*time.Second); !arrived; time.Sleep(time.Millisecond) {
		if next.Receive(func(netip.AddrPort, []byte, time.Duration) { arrived = true }); time.Now().After(end) {
			t.Fatal("the successor gets nothing")
		}
	}
}

func TestASocketCountsWhatItHadNoRoomFor(t *testing.T) {
	const sent = 5000
	from, to := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	for range sent {
		if err := from.Send(to.Address(), make([]byte, 1000)); err != nil {
			t.Fatal(err)
		}
	}
	if dropped := to.Dropped(); dropped < sent/4 || dropped >= sent {
		t.Errorf("it has dropped %d of %d", dropped, sent)
	}
}
