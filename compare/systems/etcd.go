package systems

import (
	"context"
	"fmt"
	"iter"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"fernmoor.example/fernmoor/compare/trial"
)

const (
	etcdServers    = 3
	etcdStartLimit = 30 * time.Second

	usualLeaseSeconds = 10
	// shortestLeaseSeconds is the least that a server grants: one and a half of its default election timeout, rounded up.
	shortestLeaseSeconds = 2
)

// etcdFleet is a registry: each node is a client that keeps its address under
// a lease, and a lookup is a linearizable read. No fault touches the servers.
type etcdFleet struct {
	leaseSeconds int64
	pids         []int
	clients      []*clientv3.Client
}

func etcdClientURL(server int) string { return fmt.Sprintf("http://127.0.0.1:%d", 2370+server) }
func etcdPeerURL(server int) string   { return fmt.Sprintf("http://127.0.0.1:%d", 2380+server) }

func newEtcd(leaseSeconds int64) func(int, string) (trial.System, error) {
	return func(nodes int, dir string) (trial.System, error) {
		f := &etcdFleet{leaseSeconds: leaseSeconds, clients: make([]*clientv3.Client, nodes)}
		return f, f.startServers(dir)
	}
}

// startServers waits for a leader. The servers end with this process.
func (f *etcdFleet) startServers(dir string) error {
	var cluster []string
	for server := range etcdServers {
		cluster = append(cluster, fmt.Sprintf("%d=%s", server, etcdPeerURL(server)))
	}
	for server := range etcdServers {
		name := strconv.Itoa(server)
		command := exec.Command("etcd", "--name="+name, "--data-dir="+filepath.Join(dir, name),
			"--initial-cluster="+strings.Join(cluster, ","),
			"--listen-peer-urls="+etcdPeerURL(server), "--initial-advertise-peer-urls="+etcdPeerURL(server),
			"--listen-client-urls="+etcdClientURL(server), "--advertise-client-urls="+etcdClientURL(server))
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := command.Start(); err != nil {
			return err
		}
		f.pids = append(f.pids, command.Process.Pid)
	}
	client, err := dialEtcd(0)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), etcdStartLimit)
	defer cancel()
	if _, err := client.Get(ctx, "ready"); err != nil {
		return fmt.Errorf("waiting for the etcd servers: %w", err)
	}
	return nil
}

func dialEtcd(node int) (*clientv3.Client, error) {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return dialerOf(node).DialContext(ctx, "tcp", address)
	}
	return clientv3.New(clientv3.Config{
		Endpoints:   []string{etcdClientURL(node / 3 % etcdServers)}, // not node%3, which is how the partition selects
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
		Logger:      zap.NewNop(),
	})
}

func (f *etcdFleet) ServerPIDs() []int { return f.pids }

func (f *etcdFleet) Start(node int) error {
	client, err := dialEtcd(node)
	if err != nil {
		return err
	}
	f.clients[node] = client
	go keepTrying(func() error {
		if err := f.holdLease(client, node); client.Ctx().Err() == nil {
			return err
		}
		return nil // stopped
	})
	return nil
}

// holdLease registers a node, and returns why the registration ended.
func (f *etcdFleet) holdLease(client *clientv3.Client, node int) error {
	ctx := client.Ctx()
	lease, err := client.Grant(ctx, f.leaseSeconds)
	if err != nil {
		return err
	}
	if _, err := client.Put(ctx, keyOf(node), trial.Address(node).String(), clientv3.WithLease(lease.ID)); err != nil {
		return err
	}
	renewals, err := client.KeepAlive(ctx, lease.ID)
	if err != nil {
		return err
	}
	for <-renewals != nil {
		continue
	}
	return fmt.Errorf("lease %x expired", lease.ID)
}

func (f *etcdFleet) Lookup(ctx context.Context, from, target int) (netip.AddrPort, error) {
	reply, err := f.clients[from].Get(ctx, keyOf(target))
	if err != nil {
		return netip.AddrPort{}, err
	}
	if len(reply.Kvs) == 0 {
		return netip.AddrPort{}, trial.ErrAbsent
	}
	return netip.ParseAddrPort(string(reply.Kvs[0].Value))
}

func keyOf(node int) string { return fmt.Sprintf("%d/%d", node/trial.FeederSize, node) }

func (f *etcdFleet) List(ctx context.Context, from, feeder int) iter.Seq[[]netip.AddrPort] {
	return func(yield func([]netip.AddrPort) bool) {
		reply, err := f.clients[from].Get(ctx, fmt.Sprintf("%d/", feeder), clientv3.WithPrefix())
		if err != nil {
			return
		}
		var addresses []netip.AddrPort
		for _, entry := range reply.Kvs {
			addresses = append(addresses, netip.MustParseAddrPort(string(entry.Value)))
		}
		yield(addresses)
	}
}

func (f *etcdFleet) Stop(node int) { _ = f.clients[node].Close() }
