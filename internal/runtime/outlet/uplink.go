package outlet

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/transport"
)

const (
	// renewEvery is the least time between new sockets.
	renewEvery = time.Second
	// A gateway whose neighbors are silent tries each uplink for uplinkTrial, which outlasts the slowest round trip.
	// One that has some on its own machine begins after longQuiet.
	uplinkTrial, longQuiet = 4 * time.Second, 30 * time.Second
	// returnTrial is how long the usual uplink is tried while another works. It is less than a fade, so it gets nobody denied.
	returnTrial, returnEvery = time.Second, 5 * time.Minute
)

// noteUplink logs a change of uplink once that has been seen to work.
func (o *Outlet) noteUplink() {
	switch uplink := o.routes.Uplink(); {
	case uplink.Index == o.logged || o.backup.Index != 0:
		return
	case uplink.Index == 0:
		o.log.Info("the usual uplink works again")
	case o.routes.Choice().Source.IsValid():
		o.log.Warn("the usual source address reaches nobody: using the earlier one", "address", o.routes.Choice().Source)
	default:
		o.log.Warn("the usual uplink reaches nobody: using another", "interface", uplink.Name)
	}
	o.logged = o.routes.Uplink().Index
}

// chooseUplink tries the machine's other ways to a peer while nobody is reached, and the usual one now and then after that.
// It reports whether the way has changed.
func (o *Outlet) chooseUplink(peer netip.AddrPort) bool {
	tried, quiet := o.gateway.Now()-o.triedAt, o.gateway.Now()-o.reachedAt
	if tried < returnTrial {
		return false
	}
	before := o.routes.Choice()
	cutOff := quiet >= uplinkTrial && o.gateway.Role().Isolated()
	lost := cutOff || quiet >= longQuiet
	switch {
	case o.backup.Index != 0:
		if o.gateway.Role().OwnLink().Address.Addr() != o.usual {
			o.routes.SetUplink(o.backup)
		}
		o.backup = transport.Way{}
	case tried >= uplinkTrial && lost:
		o.routes.NextUplink(peer, o.gateway.Role().OwnLink().Address.Addr())
	case tried >= returnEvery && before.Index != 0:
		o.routes.SetUplink(transport.Way{})
		o.backup, o.usual = before, o.routes.SourceFor(o.gateway.Now(), peer)
	default:
		return false
	}
	o.triedAt = o.gateway.Now()
	return o.routes.Choice() != before
}
