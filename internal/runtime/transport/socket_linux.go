package transport

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const batchDatagrams = 16

// systemCalls uses the socket directly, for two things that the net package cannot
// do: fail a send instead of blocking the gateway on a full queue, and read only
// what is there. No call can block, so none needs to tell the scheduler.
type systemCalls struct {
	fd   int
	ipv4 bool
	// arrivedAt is where the datagram being delivered was sent to.
	arrivedAt netip.Addr
}

// noteArrivals leaves them unknown if it fails. A socket of IPv6 tells of IPv4's too.
func (c *systemCalls) noteArrivals() {
	if c.ipv4 {
		_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	} else {
		_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
}

// takeOver keeps a copy of the descriptor, which Go's scheduler does not watch.
func (c *systemCalls) takeOver(conn *net.UDPConn, address netip.AddrPort) error {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var copyErr error
	if err := raw.Control(func(fd uintptr) { c.fd, copyErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return err
	}
	c.ipv4 = address.Addr().Is4()
	_ = unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // Without stamps, all waits count as zero.
	if copyErr != nil {
		return os.NewSyscallError("fcntl", copyErr)
	}
	// Go allows broadcasts. A garbage pointer with a subnet's broadcast address would reach its gateway, and pass for that one's address.
	return os.NewSyscallError("setsockopt", unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_BROADCAST, 0))
}

// Descriptor is for a caller that does its own waiting. The socket still owns it.
func (s *Socket) Descriptor() int { return s.calls.fd }

// Successor returns an empty socket at the same address, which gets all that arrives from now on.
// The port is never free in between, and is open to others only for the moment of the binding.
func (s *Socket) Successor() (next *Socket, err error) {
	share := func(fd, on int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, on) } // If not, the binding fails.
	share(s.calls.fd, 1)
	defer share(s.calls.fd, 0)
	next, err = listenWith(s.address, net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { share(int(fd), 1) })
	}})
	if err == nil {
		share(next.calls.fd, 0)
	}
	return next, err
}

func (c *systemCalls) send(to netip.AddrPort, datagram []byte, options Options) error {
	if !to.IsValid() || c.ipv4 && !to.Addr().Unmap().Is4() {
		return unix.EAFNOSUPPORT
	}
	flags := unix.MSG_DONTWAIT
	if options.Confirm {
		flags |= unix.MSG_CONFIRM
	}
	if options.Way != (Way{}) {
		return c.sendBy(options.Way, to, datagram, flags)
	}
	var address socketAddress
	addressBytes := address.set(to, c.ipv4)
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)),
		uintptr(flags), uintptr(unsafe.Pointer(&address)), addressBytes)
	if errno != 0 {
		return errno
	}
	return nil
}

// sendBy names the interface, which takes no privilege. The kernel then goes by that one's routes.
func (c *systemCalls) sendBy(way Way, to netip.AddrPort, datagram []byte, flags int) error {
	var control []byte
	if to.Addr().Is4() {
		control = unix.PktInfo4(&unix.Inet4Pktinfo{Ifindex: int32(way.Index), Spec_dst: cmp.Or(way.Source, netip.IPv4Unspecified()).As4()})
	} else {
		control = unix.PktInfo6(&unix.Inet6Pktinfo{Ifindex: uint32(way.Index), Addr: way.Source.As16()})
	}
	var address unix.Sockaddr = &unix.SockaddrInet6{Port: int(to.Port()), Addr: to.Addr().As16()}
	if c.ipv4 {
		address = &unix.SockaddrInet4{Port: int(to.Port()), Addr: to.Addr().As4()}
	}
	return unix.Sendmsg(c.fd, datagram, control, address, flags)
}

func (c *systemCalls) receive(deliver Receiver, most int) {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	for range most / batchDatagrams {
		if b.receive(c, deliver) < batchDatagrams {
			return
		}
	}
}

func (b *batch) receive(c *systemCalls, deliver Receiver) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(c.fd),
		uintptr(unsafe.Pointer(&b.headers)), batchDatagrams, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	var now time.Time
	if b.headers[0].Controllen > 0 {
		now = time.Now()
	}
	for i := range int(count) {
		var waited time.Duration
		if b.headers[i].Controllen > 0 && b.notes[i].stamp.Level == unix.SOL_SOCKET {
			waited = sinceStamp(now, b.notes[i].at)
		}
		c.arrivedAt = b.notes[i].arrivedAt(uintptr(b.headers[i].Controllen))
		b.clear(i)
		deliver(b.senders[i].get(), b.buffers[i][:b.headers[i].receivedBytes], waited)
	}
	c.arrivedAt = netip.Addr{}
	return int(count)
}

// sinceStamp goes by the low 32 bits of the seconds, which are all that a stamp has on a 32-bit machine.
func sinceStamp(now time.Time, stamp unix.Timespec) time.Duration {
	seconds, nanoseconds := stamp.Unix()
	return max(time.Duration(int32(now.Unix()-seconds))*time.Second+time.Duration(int64(now.Nanosecond())-nanoseconds), 0)
}

// clear restores the lengths that the kernel overwrites.
func (b *batch) clear(i int) {
	b.headers[i].Namelen = unix.SizeofSockaddrInet6
	b.headers[i].SetControllen(int(unsafe.Sizeof(b.notes[i])))
}

// dropped is zero on a kernel before 4.12.
func (c *systemCalls) dropped() uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(c.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info[unix.SK_MEMINFO_DROPS]
}

// close leaves no number behind that another file could take.
func (c *systemCalls) close() error {
	fd := c.fd
	c.fd = -1
	return unix.Close(fd)
}

// batch is the memory for one recvmmsg call. All sockets of a process share a few.
type batch struct {
	headers [batchDatagrams]messageHeader
	vectors [batchDatagrams]unix.Iovec
	senders [batchDatagrams]socketAddress
	notes   [batchDatagrams]arrivalNotes
	buffers [batchDatagrams][bufferBytes]byte
}

// arrivalNotes are the control messages that a socket may ask for, in the kernel's order.
type arrivalNotes struct {
	stamp unix.Cmsghdr
	at    unix.Timespec
	place unix.Cmsghdr
	// info is a struct in_pktinfo or in6_pktinfo.
	info [unix.SizeofInet6Pktinfo]byte
}

func (n *arrivalNotes) arrivedAt(filled uintptr) netip.Addr {
	switch {
	case filled <= unsafe.Offsetof(n.info):
		return netip.Addr{}
	case n.place.Level == unix.IPPROTO_IP:
		return netip.AddrFrom4([4]byte(n.info[unsafe.Offsetof(unix.Inet4Pktinfo{}.Addr):]))
	}
	return netip.AddrFrom16([16]byte(n.info[:])).Unmap()
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	receivedBytes uint32
}

var batches = sync.Pool{New: func() any {
	b := new(batch)
	for i := range b.headers {
		b.vectors[i].Base = &b.buffers[i][0]
		b.vectors[i].SetLen(bufferBytes)
		b.headers[i].Msghdr = unix.Msghdr{Name: &b.senders[i][0], Iov: &b.vectors[i], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&b.notes[i]))}
		b.clear(i)
	}
	return b
}}

// socketAddress is a struct sockaddr_in or sockaddr_in6: the family, the port,
// and the IP address at one of these offsets.
type socketAddress [unix.SizeofSockaddrInet6]byte

const (
	portOffset = unsafe.Offsetof(unix.RawSockaddrInet4{}.Port)
	ipv4Offset = unsafe.Offsetof(unix.RawSockaddrInet4{}.Addr)
	ipv6Offset = unsafe.Offsetof(unix.RawSockaddrInet6{}.Addr)
)

func (a *socketAddress) set(address netip.AddrPort, ipv4 bool) (size uintptr) {
	binary.BigEndian.PutUint16(a[portOffset:], address.Port())
	if ipv4 {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[ipv4Offset:]) = address.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	*(*[16]byte)(a[ipv6Offset:]) = address.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func (a *socketAddress) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[portOffset:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[ipv4Offset:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[ipv6Offset:])).Unmap(), port)
}
