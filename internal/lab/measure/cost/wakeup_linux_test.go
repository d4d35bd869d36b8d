package cost

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// sleepers take turns, so that each wakes to cold caches as an agent does.
	sleepers = 60
	// hops is how many of them a datagram passes. Its first byte counts them down.
	hops = 4
	// relaySeconds is the length of one iteration.
	relaySeconds = 3
)

func BenchmarkRareWakeUp(b *testing.B)     { benchmarkRelays(b, 4) }
func BenchmarkFrequentWakeUp(b *testing.B) { benchmarkRelays(b, 16) }

// benchmarkRelays has sleeping threads pass datagrams on, each so many a second.
// They sleep in raw calls, as a program in C would. So each needs a processor of Go's to itself, and the collector must wait.
func benchmarkRelays(b *testing.B, perSecond int) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * sleepers))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	sockets, addresses := make([]int, sleepers), make([]unix.Sockaddr, sleepers)
	for i := range sockets {
		sockets[i], addresses[i] = open(b, unix.SOCK_DGRAM)
	}
	var spent atomic.Int64
	source, sourceAddress := open(b, unix.SOCK_DGRAM)
	datagram, chains := make([]byte, datagramBytes), relaySeconds*sleepers*perSecond/hops
	for b.Loop() {
		var relays sync.WaitGroup
		for i, fd := range sockets {
			relays.Go(func() { spent.Add(int64(relay(fd, sourceAddress, addresses[(i+1)%sleepers]))) })
		}
		for range chains {
			time.Sleep(relaySeconds * time.Second / time.Duration(chains))
			datagram[0] = hops
			check(unix.Sendto(source, datagram, 0, addresses[rand.IntN(sleepers)]))
			must(unix.Read(source, datagram))
		}
		for _, address := range addresses {
			check(unix.Sendto(source, nil, 0, address))
		}
		relays.Wait()
	}
	reportFloor(b, time.Duration(spent.Load()), b.N*chains*hops)
}

// relay returns its thread's CPU time, once an empty datagram has come.
func relay(fd int, last, next unix.Sockaddr) time.Duration {
	runtime.LockOSThread() // The thread ends with the goroutine, and its mask with it.
	var preemption unix.Sigset_t
	preemption.Val[0] = 1 << (unix.SIGURG - 1)
	check(unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, nil))
	to := [...]unix.RawSockaddrInet4{rawAddress(last), rawAddress(next)}
	var datagram [datagramBytes]byte
	return timed(func() {
		for {
			size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&datagram)), datagramBytes)
			if errno != 0 || size == 0 {
				return
			}
			datagram[0]--
			_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&datagram)), size, 0,
				uintptr(unsafe.Pointer(&to[min(datagram[0], 1)])), unix.SizeofSockaddrInet4)
		}
	})
}

func rawAddress(address unix.Sockaddr) unix.RawSockaddrInet4 {
	a := address.(*unix.SockaddrInet4)
	return unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: a.Addr, Port: binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, uint16(a.Port)))}
}
