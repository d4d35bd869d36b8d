//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	coresPerSocket   = 2
	cableBufferBytes = 4 << 20
	// In an IPv4 header.
	protocolOffset, sourceOffset = 9, 12
)

// bySender gives all packets from one address to the same socket. They must reach its link's queue in order, so that a full one drops the last.
var bySender = []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sourceOffset}, {Code: unix.BPF_RET | unix.BPF_A}}

// cable is the router's end of the virtual cable. It carries whole IPv4 packets.
type cable struct {
	sockets  []int
	gateways unix.SockaddrLinklayer
}

func openCable() (*cable, error) {
	own, err := net.InterfaceByName(routerDevice)
	if err != nil {
		return nil, err
	}
	far, err := net.InterfaceByName(gatewayDevice)
	if err != nil {
		return nil, err
	}
	ipv4 := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	c := &cable{gateways: unix.SockaddrLinklayer{Protocol: ipv4, Ifindex: own.Index, Halen: uint8(len(far.HardwareAddr))}}
	copy(c.gateways.Addr[:], far.HardwareAddr)
	for range 1 + runtime.NumCPU()/coresPerSocket {
		fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return nil, fmt.Errorf("opening a packet socket: %w", err)
		}
		err = errors.Join(
			unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: ipv4, Ifindex: own.Index}),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, cableBufferBytes),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
			unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_FANOUT, 1|unix.PACKET_FANOUT_CBPF<<16),
			unix.SetsockoptSockFprog(fd, unix.SOL_PACKET, unix.PACKET_FANOUT_DATA, &unix.SockFprog{Len: uint16(len(bySender)), Filter: &bySender[0]}),
		)
		if err != nil {
			return nil, fmt.Errorf("setting up a packet socket: %w", err)
		}
		c.sockets = append(c.sockets, fd)
	}
	return c, nil
}

// drain hands over each packet that waits in one socket, with the kernel's note of when it was sent. The packet is valid
// only during the call. It never waits: each send of an agent would then have to wake it, and lose its core to it.
func (c *cable) drain(fd int, packet []byte, handle func(packet []byte, sent time.Time)) error {
	control := make([]byte, unix.CmsgSpace(16))
	for {
		n, _, _, _, err := unix.Recvmsg(fd, packet, control, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("reading the cable: %w", err)
		}
		stamp := control[unix.CmsgLen(0):]
		handle(packet[:n], time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:]))))
	}
}

func (c *cable) send(fd int, packet []byte) error {
	to := c.gateways // Sendto writes into its address.
	return unix.Sendto(fd, packet, 0, &to)
}

// finishChecksum does what a packet's sender left to the device. For UDP, zero means none.
func finishChecksum(packet []byte) {
	const udpChecksum, tcpChecksum = 6, 16
	segment := packet[ipHeaderBytes:]
	if packet[protocolOffset] != unix.IPPROTO_TCP {
		clear(segment[udpChecksum:][:2])
		return
	}
	clear(segment[tcpChecksum:][:2])
	sum := unix.IPPROTO_TCP + len(segment)
	for n, b := range packet[sourceOffset:] { // Both addresses, and the segment.
		sum += int(b) << (8 - n%2*8)
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	binary.BigEndian.PutUint16(segment[tcpChecksum:], ^uint16(sum))
}

// missed returns how many packets the kernel dropped since the last call, because the router read too slowly.
func (c *cable) missed() (int, error) {
	total := 0
	for _, fd := range c.sockets {
		stats, err := unix.GetsockoptTpacketStats(fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)
		if err != nil {
			return 0, err
		}
		total += int(stats.Drops)
	}
	return total, nil
}
