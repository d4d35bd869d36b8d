package systems

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"

	"fernmoor.example/fernmoor/compare/trial"
)

// kademliaFleet is libp2p's DHT over QUIC, which needs one socket a node where TCP needs one a connection.
type kademliaFleet []*dht.IpfsDHT

func newKademlia(nodes int, _ string) (trial.System, error) { return make(kademliaFleet, nodes), nil }

// fixedSource makes a host dial from its listening socket.
type fixedSource net.IP

func (s fixedSource) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return net.IP(s), nil
}

func (f kademliaFleet) Start(node int) error {
	address := net.UDPAddrFromAddrPort(trial.Address(node))
	listen, err := quicreuse.ToQuicMultiaddr(address, 1)
	if err != nil {
		return err
	}
	source := func() (quicreuse.SourceIPSelector, error) { return fixedSource(address.IP), nil }
	host, err := libp2p.New(
		libp2p.Transport(quic.NewTransport),
		libp2p.QUICReuse(quicreuse.NewConnManager, quicreuse.OverrideSourceIPSelector(source)),
		libp2p.ListenAddrs(listen),
		libp2p.DisableRelay(),
		libp2p.DisableMetrics(),
	)
	if err != nil {
		return err
	}
	var seeds []peer.AddrInfo
	if node > 0 {
		seeds = append(seeds, peer.AddrInfo{ID: f[0].PeerID(), Addrs: f[0].Host().Addrs()})
	}
	f[node], err = dht.New(host, dht.Mode(dht.ModeServer), dht.ProtocolPrefix("/compare"), dht.BootstrapPeers(seeds...))
	if err == nil && node > 0 {
		go keepTrying(func() error { return host.Connect(context.Background(), seeds[0]) })
	}
	return err
}

func (f kademliaFleet) Lookup(ctx context.Context, from, target int) (netip.AddrPort, error) {
	info, err := f[from].FindPeer(ctx, f[target].PeerID())
	if errors.Is(err, routing.ErrNotFound) || err == nil && len(info.Addrs) == 0 {
		err = trial.ErrAbsent
	}
	if err != nil {
		return netip.AddrPort{}, err
	}
	address, _, err := quicreuse.FromQuicMultiaddr(info.Addrs[0])
	if err != nil {
		return netip.AddrPort{}, err
	}
	return addrPortOf(address.IP, address.Port), nil
}

func (f kademliaFleet) Stop(node int) {
	_ = f[node].Close()
	_ = f[node].Host().Close()
}
