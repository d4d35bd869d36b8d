package door

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"syscall"
)

// Binding returns how to open a port for clients, also on an address that the machine lacks just now, which it logs.
// A link that is down at the boot, or a new address, must not keep the gateway out of the directory.
func Binding(address *net.TCPAddr, log *slog.Logger) net.ListenConfig {
	probe, err := net.ListenUDP("udp", &net.UDPAddr{IP: address.IP, Zone: address.Zone})
	if err == nil {
		_ = probe.Close()
	}
	if !errors.Is(err, syscall.EADDRNOTAVAIL) {
		return net.ListenConfig{Control: func(string, string, syscall.RawConn) error { return nil }}
	}
	log.Warn("this machine does not have this address, so no client can use it until it does", "address", address)
	return net.ListenConfig{Control: bindFreely}
}

// ErrNoInterface says that a link-local address is on an interface that the machine lacks just now.
var ErrNoInterface = errors.New("this machine has no such interface")

// InterfaceIndex returns the index that an address's zone has now, or zero. An adapter gets a new one each time that it is plugged in.
func InterfaceIndex(zone string) int {
	found, err := net.InterfaceByName(zone)
	if index, notNumber := strconv.Atoi(zone); err != nil && notNumber == nil {
		found, err = net.InterfaceByIndex(index)
	}
	if err != nil {
		return 0
	}
	return found.Index
}

// OnInterface gives a link-local address its interface's present index as the zone, since the net package remembers an old one for the name.
func OnInterface(address *net.TCPAddr) (*net.TCPAddr, error) {
	if address.Zone == "" || !address.IP.IsLinkLocalUnicast() {
		return address, nil
	}
	index := InterfaceIndex(address.Zone)
	if index == 0 {
		return nil, fmt.Errorf("%v: %w", address, ErrNoInterface)
	}
	return &net.TCPAddr{IP: address.IP, Port: address.Port, Zone: strconv.Itoa(index)}, nil
}

// Listen opens a port for a Server.
func Listen(address *net.TCPAddr, log *slog.Logger) (net.Listener, error) {
	address, err := OnInterface(address)
	if err != nil {
		return nil, err
	}
	config := Binding(address, log)
	bind := config.Control
	config.Control = func(network, address string, raw syscall.RawConn) error {
		return errors.Join(bind(network, address, raw), limitBacklog(network, address, raw))
	}
	// Go listens with Multipath TCP by default, which takes no timeout.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address.String())
}
