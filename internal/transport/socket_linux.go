package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// systemCalls uses the socket directly, for two things that the net package cannot
// do: fail a send instead of blocking the gateway on a full queue, and leave the
// waiting to a Poller. No call can block, so none needs to tell the scheduler.
type systemCalls struct {
	fd   int
	ipv4 bool
}

// takeOver closes conn, and keeps a descriptor of its socket that Go's scheduler does not watch.
func (c *systemCalls) takeOver(conn *net.UDPConn, address netip.AddrPort) error {
	defer conn.Close()
	c.ipv4 = address.Addr().Is4()
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { c.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return errors.Join(controlErr, err)
}

func (c *systemCalls) send(to netip.AddrPort, datagram []byte) error {
	if !to.IsValid() || c.ipv4 && !to.Addr().Unmap().Is4() {
		return unix.EAFNOSUPPORT
	}
	var address socketAddress
	addressBytes := address.set(to, c.ipv4)
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)),
		unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&address)), addressBytes)
	if errno != 0 {
		return errno
	}
	return nil
}

func (c *systemCalls) receive(deliver Receiver) {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(c.fd),
		uintptr(unsafe.Pointer(&b.headers)), batchDatagrams, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return
	}
	for i := range count {
		b.headers[i].Namelen = unix.SizeofSockaddrInet6
		deliver(b.senders[i].get(), b.buffers[i][:b.headers[i].receivedBytes])
	}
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
	buffers [batchDatagrams][bufferBytes]byte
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
		b.headers[i].Msghdr = unix.Msghdr{Name: &b.senders[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1}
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
