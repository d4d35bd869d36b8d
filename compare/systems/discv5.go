package systems

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p/discover"
	"github.com/ethereum/go-ethereum/p2p/enode"

	"fernmoor.example/fernmoor/compare/trial"
)

type discv5Fleet struct {
	tuned     bool
	ids       []enode.ID
	listeners []*discover.UDPv5
}

func newDiscv5(tuned bool) func(int, string) (trial.System, error) {
	return func(nodes int, _ string) (trial.System, error) {
		return &discv5Fleet{tuned, make([]enode.ID, nodes), make([]*discover.UDPv5, nodes)}, nil
	}
}

func (f *discv5Fleet) Start(node int) error {
	key, err := crypto.GenerateKey()
	if err != nil {
		return err
	}
	inMemory, err := enode.OpenDB("")
	if err != nil {
		return err
	}
	address := net.UDPAddrFromAddrPort(trial.Address(node))
	socket, err := net.ListenUDP("udp4", address)
	if err != nil {
		return err
	}
	local := enode.NewLocalNode(inMemory, key)
	local.SetStaticIP(address.IP)
	local.SetFallbackUDP(address.Port)
	f.ids[node] = local.ID()

	config := discover.Config{PrivateKey: key}
	if node > 0 {
		config.Bootnodes = []*enode.Node{f.listeners[0].Self()}
	}
	if f.tuned { // trades idle traffic for a start that takes seconds, not minutes
		config.PingInterval, config.NoFindnodeLivenessCheck = time.Second, true
	}
	f.listeners[node], err = discover.ListenV5(socket, local, config)
	return err
}

func (f *discv5Fleet) Lookup(ctx context.Context, from, target int) (netip.AddrPort, error) {
	resolved := make(chan *enode.Node, 1)
	go func() { resolved <- f.listeners[from].ResolveNodeId(f.ids[target]) }() // it takes no context
	select {
	case <-ctx.Done():
		return netip.AddrPort{}, ctx.Err()
	case record := <-resolved:
		if record == nil {
			return netip.AddrPort{}, trial.ErrAbsent
		}
		address, _ := record.UDPEndpoint()
		return address, nil
	}
}

func (f *discv5Fleet) Stop(node int) { f.listeners[node].Close() }
