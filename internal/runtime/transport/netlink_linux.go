package transport

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// announcements is a netlink socket that hears of interfaces, addresses and routes. That needs no privilege.
type announcements struct {
	file *os.File
	raw  syscall.RawConn
}

func listenForChanges() changes {
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE
	fd, err := openNetlink()
	if err != nil {
		return make(polling)
	}
	a := &announcements{file: os.NewFile(uintptr(fd), "netlink")}
	a.raw, err = a.file.SyscallConn()
	if errors.Join(err, unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups})) != nil {
		a.close()
		return make(polling)
	}
	return a
}

func openNetlink() (int, error) {
	return unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
}

// wait discards all that has come, since everything is read afresh. An overflow is news like any other.
func (a *announcements) wait() bool {
	return a.raw.Read(func(fd uintptr) (news bool) {
		for {
			var discarded [1]byte
			if _, err := unix.Read(int(fd), discarded[:]); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return news
			}
			news = true
		}
	}) == nil
}

func (a *announcements) close() { _ = a.file.Close() } // It holds no data.

// usesARP reports whether an interface may have to ask for link-layer addresses. Its flag covers neighbor discovery too.
func usesARP(name string) bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Close(fd) }()
	request, err := unix.NewIfreq(name)
	return err != nil || unix.IoctlIfreq(fd, unix.SIOCGIFFLAGS, request) != nil || request.Uint16()&unix.IFF_NOARP == 0
}

// Route returns the index of the interface that leads to a peer, or zero if there is none, or none by the given way.
func Route(peer netip.Addr, way Way) int {
	fd, err := openNetlink()
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(fd) }()
	if unix.Sendto(fd, routeRequest(peer, way), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}) != nil {
		return 0
	}
	// The kernel has answered by the time that the request is sent.
	reply := make([]byte, 1024)
	size, _ := unix.Read(fd, reply)
	messages, _ := syscall.ParseNetlinkMessage(reply[:max(size, 0)])
	if len(messages) == 0 || messages[0].Header.Type != unix.RTM_NEWROUTE {
		return 0
	}
	attributes, _ := syscall.ParseNetlinkRouteAttr(&messages[0])
	for _, a := range attributes {
		if a.Attr.Type == unix.RTA_OIF && len(a.Value) == 4 {
			return int(binary.NativeEndian.Uint32(a.Value))
		}
	}
	return 0
}

func routeRequest(peer netip.Addr, way Way) []byte {
	route := unix.RtMsg{Family: unix.AF_INET6, Dst_len: uint8(peer.BitLen())}
	if peer.Is4() {
		route.Family = unix.AF_INET
	}
	attributes := appendAttribute(nil, unix.RTA_DST, peer.AsSlice())
	if way.Source.IsValid() {
		route.Src_len, attributes = route.Dst_len, appendAttribute(attributes, unix.RTA_SRC, way.Source.AsSlice())
	}
	if way.Index != 0 {
		// Without the flag, a peer to which the interface has no route would be taken to be on its link.
		route.Flags = unix.RTM_F_FIB_MATCH
		attributes = appendAttribute(attributes, unix.RTA_OIF, binary.NativeEndian.AppendUint32(nil, uint32(way.Index)))
	}
	header := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + unix.SizeofRtMsg + len(attributes)), Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST}
	return append(appendStruct(appendStruct(nil, header), route), attributes...)
}

// appendAttribute takes a value whose length is a multiple of four.
func appendAttribute(to []byte, kind uint16, value []byte) []byte {
	return append(appendStruct(to, unix.RtAttr{Len: uint16(unix.SizeofRtAttr + len(value)), Type: kind}), value...)
}

func appendStruct(to []byte, fixedSize any) []byte {
	to, _ = binary.Append(to, binary.NativeEndian, fixedSize) // It fails only for other types.
	return to
}
