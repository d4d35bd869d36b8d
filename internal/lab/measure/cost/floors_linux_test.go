package cost

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// These benchmarks are the floors: bare system calls, timed by the CPU clock of the thread that makes them.

const (
	datagramBytes = 100
	// A lookup's HTTP request and answer are about so long.
	requestBytes, answerBytes = 90, 260
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(err error) { must(0, err) }

func threadCPU() time.Duration {
	var spent unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &spent))
	return time.Duration(spent.Nano())
}

// timed returns the CPU time that work took. The goroutine must be locked to its thread.
func timed(work func()) time.Duration {
	before := threadCPU()
	work()
	return threadCPU() - before
}

func reportFloor(b *testing.B, spent time.Duration, steps int) {
	b.ReportMetric(float64(spent)/float64(time.Microsecond)/float64(steps), floorUnit)
}

func benchmarkStep(b *testing.B, step func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	spent := timed(func() {
		for b.Loop() {
			step()
		}
	})
	reportFloor(b, spent, b.N)
}

// open returns a blocking socket on loopback, and its address.
func open(b *testing.B, kind int) (int, unix.Sockaddr) {
	fd := must(unix.Socket(unix.AF_INET, kind, 0))
	b.Cleanup(func() { check(unix.Close(fd)) })
	check(unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	return fd, must(unix.Getsockname(fd))
}

func BenchmarkSeal(b *testing.B) {
	sealer := wire.NewSealer("fernmoor", []wire.Key{{1}})
	payload, sealed := make([]byte, datagramBytes-wire.SealBytes), make([]byte, datagramBytes)
	benchmarkStep(b, func() {
		_, _, err := sealer.Open(payload, sealer.Seal(sealed, wire.Header{}, payload))
		check(err)
	})
}

func BenchmarkDatagram(b *testing.B) {
	fd, address := open(b, unix.SOCK_DGRAM)
	datagram := make([]byte, datagramBytes)
	benchmarkStep(b, func() {
		check(unix.Sendto(fd, datagram, 0, address))
		must(unix.Read(fd, datagram))
	})
}

// BenchmarkRequest times the server's side alone, over many connections at once so that the clock's own cost is spread.
func BenchmarkRequest(b *testing.B) {
	const connections = 64
	listener, address := open(b, unix.SOCK_STREAM)
	check(unix.Listen(listener, connections))
	var clients, servers []int
	for range connections {
		client, _ := open(b, unix.SOCK_STREAM)
		check(unix.Connect(client, address))
		server, _, err := unix.Accept(listener)
		check(err)
		b.Cleanup(func() { check(unix.Close(server)) })
		clients, servers = append(clients, client), append(servers, server)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var spent time.Duration
	text := make([]byte, answerBytes)
	for b.Loop() {
		for _, client := range clients {
			must(unix.Write(client, text[:requestBytes]))
		}
		spent += timed(func() {
			for _, server := range servers {
				must(unix.Read(server, text))
				must(unix.Write(server, text))
			}
		})
		for _, client := range clients {
			must(unix.Read(client, text))
		}
	}
	reportFloor(b, spent, b.N*connections)
}
