package door

import (
	"context"
	"errors"
	"log/slog"
	"net"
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

// Listen opens a port for a Server.
func Listen(address *net.TCPAddr, log *slog.Logger) (net.Listener, error) {
	config := Binding(address, log)
	bind := config.Control
	config.Control = func(network, address string, raw syscall.RawConn) error {
		return errors.Join(bind(network, address, raw), limitBacklog(network, address, raw))
	}
	// Go listens with Multipath TCP by default, which takes no timeout.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address.String())
}
