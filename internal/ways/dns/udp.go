package dns

import (
	"net"
	"net/netip"
	"runtime"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"fernmoor.example/fernmoor/internal/ways/door"
)

// datagramsPerTurn is how many queries are read before other goroutines get the thread.
const datagramsPerTurn = 16

// serveUDP reads queries until the socket is closed. What it cannot keep up with, the kernel drops.
func (s *Server) serveUDP() {
	text := make([]byte, MaxUDPBytes)
	control := append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)
	for read := 1; ; read++ {
		var size, controlSize int
		var from netip.AddrPort
		if door.Persist(s.handler.ctx, s.log, func() (err error) {
			size, controlSize, _, from, err = s.packets.ReadMsgUDPAddrPort(text, control)
			return err
		}) != nil {
			return
		}
		local := destination(control[:controlSize], s.address.Addr())
		s.handler.serve(text[:size], asker{remote: from.Addr(), local: local, send: func(reply []byte) {
			_, _, _ = s.packets.WriteMsgUDPAddrPort(reply, leaveFrom(local), from) // A client that misses its reply asks again.
		}})
		if read%datagramsPerTurn == 0 {
			runtime.Gosched()
		}
	}
}

// destination returns the address that a datagram was sent to.
func destination(control []byte, bound netip.Addr) netip.Addr {
	var v4 ipv4.ControlMessage
	var v6 ipv6.ControlMessage
	_, _ = v4.Parse(control), v6.Parse(control) // Each leaves Dst unset if it fails.
	for _, ip := range [...]net.IP{v4.Dst, v6.Dst} {
		if address, ok := netip.AddrFromSlice(ip); ok {
			return address.Unmap()
		}
	}
	return bound.Unmap()
}

func leaveFrom(local netip.Addr) []byte {
	if local.Is4() {
		return (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()
	}
	return (&ipv6.ControlMessage{Src: local.AsSlice()}).Marshal()
}
