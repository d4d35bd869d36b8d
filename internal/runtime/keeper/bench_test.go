package keeper

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// bench drives a keeper beside a core that does nothing. No request is ever answered.
type bench struct {
	*Keeper
	driver *stillDriver
}

type stillDriver struct {
	Driver
	core        *gateway.Gateway
	now, wakeAt base.Time
}

func (d *stillDriver) Clock() base.Time                                         { return d.now }
func (*stillDriver) Steady(at base.Time) time.Time                              { return time.Unix(0, 0).Add(at) }
func (d *stillDriver) TimeOfDay() time.Time                                     { return d.Steady(d.now) }
func (d *stillDriver) Core() *gateway.Gateway                                   { return d.core }
func (d *stillDriver) Role() gateway.Role                                       { return d.core }
func (*stillDriver) Situation() recorder.Situation                              { return recorder.Situation{} }
func (d *stillDriver) Wake(at base.Time)                                        { d.wakeAt = at }
func (*stillDriver) Inquire(gateway.InquiryRequest, func(search.Answer)) uint64 { return 0 }
func (*stillDriver) Cancel([]uint64)                                            {}
func (*stillDriver) Go(func())                                                  {}
func (*stillDriver) Send(netip.AddrPort, []byte)                                {}
func (*stillDriver) Answer(search.Answer)                                       {}
func (*stillDriver) Notice(base.Event)                                          {}

func newBench(config Config) *bench {
	d := &stillDriver{wakeAt: base.Never}
	b := &bench{New(config, d), d}
	d.core = gateway.New(0, gateway.Config{
		ID: 1, Keys: []wire.Key{{1}}, Round: gateway.DefaultRound, Budget: gateway.DefaultBudget, Workspace: new(gateway.Workspace),
	}, d)
	b.Start()
	return b
}

func (b *bench) run(while time.Duration) {
	d := b.driver
	for end := d.now + while; d.wakeAt <= end; {
		d.now, d.wakeAt = max(d.now, d.wakeAt), base.Never
		b.Run()
	}
}
