package systems

import (
	"context"
	"io"
	"iter"
	"log"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/memberlist"

	"fernmoor.example/fernmoor/compare/trial"
)

type gossipFleet struct {
	defaults func() *memberlist.Config
	members  []gossipMember
}

// gossipMember indexes a node's copy of the membership, which memberlist offers only as a list.
type gossipMember struct {
	name  string
	list  *memberlist.Memberlist
	mutex sync.RWMutex
	index map[string]netip.AddrPort
}

func (m *gossipMember) NotifyJoin(node *memberlist.Node) { m.NotifyUpdate(node) }

func (m *gossipMember) NotifyUpdate(node *memberlist.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.index[node.Name] = addrPortOf(node.Addr, int(node.Port))
}

func (m *gossipMember) NotifyLeave(node *memberlist.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.index, node.Name)
}

// boundTransport opens TCP streams from its node's own address.
type boundTransport struct {
	memberlist.Transport
	node int
}

func (t boundTransport) DialTimeout(address string, timeout time.Duration) (net.Conn, error) {
	dialer := dialerOf(t.node)
	dialer.Timeout = timeout
	return dialer.Dial("tcp", address)
}

func newGossip(defaults func() *memberlist.Config) func(int, string) (trial.System, error) {
	return func(nodes int, _ string) (trial.System, error) {
		return &gossipFleet{defaults, make([]gossipMember, nodes)}, nil
	}
}

func (f *gossipFleet) Start(node int) error {
	member, address := &f.members[node], trial.Address(node)
	member.name, member.index = strconv.Itoa(node), map[string]netip.AddrPort{}
	config := f.defaults()
	config.Name, config.Events, config.Logger = member.name, member, log.New(io.Discard, "", 0)
	config.AdvertiseAddr, config.AdvertisePort = address.Addr().String(), int(address.Port())
	sockets, err := memberlist.NewNetTransport(&memberlist.NetTransportConfig{
		BindAddrs: []string{config.AdvertiseAddr},
		BindPort:  config.AdvertisePort,
		Logger:    config.Logger,
	})
	if err != nil {
		return err
	}
	config.Transport = boundTransport{sockets, node}
	member.list, err = memberlist.Create(config)
	if err == nil && node > 0 {
		go keepTrying(func() error {
			_, err := member.list.Join([]string{trial.Address(0).String()})
			return err
		})
	}
	return err
}

func (f *gossipFleet) Lookup(_ context.Context, from, target int) (netip.AddrPort, error) {
	member := &f.members[from]
	member.mutex.RLock()
	defer member.mutex.RUnlock()
	address, ok := member.index[f.members[target].name]
	if !ok {
		return address, trial.ErrAbsent
	}
	return address, nil
}

func (f *gossipFleet) List(ctx context.Context, from, feeder int) iter.Seq[[]netip.AddrPort] {
	return func(yield func([]netip.AddrPort) bool) {
		var addresses []netip.AddrPort
		for node := range trial.Members(feeder, len(f.members)) {
			if address, err := f.Lookup(ctx, from, node); err == nil {
				addresses = append(addresses, address)
			}
		}
		yield(addresses)
	}
}

func (f *gossipFleet) Stop(node int) { _ = f.members[node].list.Shutdown() }
