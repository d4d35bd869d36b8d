// build-mixed.sh adds the files of this folder to package sim.

package sim

import (
	"math/rand/v2"
	"strconv"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	oldbase "fernmoor.example/fernmoor/out/_mixed/protocol/base"
	oldcontact "fernmoor.example/fernmoor/out/_mixed/protocol/contact"
	oldscramble "fernmoor.example/fernmoor/out/_mixed/protocol/coretest/scramble"
	oldgateway "fernmoor.example/fernmoor/out/_mixed/protocol/gateway"
	oldsearch "fernmoor.example/fernmoor/out/_mixed/protocol/search"
	oldwatch "fernmoor.example/fernmoor/out/_mixed/protocol/watch"
	oldwire "fernmoor.example/fernmoor/out/_mixed/protocol/wire"
)

// releasedPercent is set by the linker.
var releasedPercent string

func init() {
	percent, err := strconv.Atoi(releasedPercent)
	if err != nil {
		panic(err)
	}
	released = func(n *Node, config gateway.Config) releasedCore {
		if rand.New(rand.NewPCG(n.world.settings.Seed, uint64(config.ID))).IntN(100) >= percent {
			return nil
		}
		config.Workspace = nil
		return old{oldgateway.New(n.clock(), as[oldgateway.Config](config), oldDriver{driver{n}})}
	}
}

type oldDriver struct{ driver }

func (d oldDriver) Answer(answer oldsearch.Answer) { d.driver.Answer(as[search.Answer](answer)) }
func (d oldDriver) Notice(event oldbase.Event)     { d.driver.Notice(as[base.Event](event)) }

// old is the last release's gateway, with this one's types.
type old struct{ *oldgateway.Gateway }

func (o old) Lookup(now base.Time, request search.LookupRequest) {
	o.Gateway.Lookup(now, as[oldsearch.LookupRequest](request))
}

func (o old) Range(now base.Time, request search.RangeRequest) {
	o.Gateway.Range(now, as[oldsearch.RangeRequest](request))
}

func (o old) Watch(now base.Time, request watch.Request) error {
	return o.Gateway.Watch(now, as[oldwatch.Request](request))
}

func (o old) Inquire(now base.Time, request gateway.InquiryRequest) {
	o.Gateway.Inquire(now, as[oldgateway.InquiryRequest](request))
}

func (o old) Fulfill(now base.Time, c gateway.Commission, findings wire.Findings) {
	o.Gateway.Fulfill(now, as[oldgateway.Commission](c), as[oldwire.Findings](findings))
}

func (o old) Introduce(now base.Time, pointers []wire.Pointer) {
	o.Gateway.Introduce(now, as[[]oldwire.Pointer](pointers))
}

func (o old) Plant(now base.Time, pointers []contact.Planted, replace bool) {
	o.Gateway.Plant(now, as[[]oldcontact.Planted](pointers), replace)
}

func (o old) scramble(random *rand.Rand, now base.Time, junk []wire.Pointer) {
	oldscramble.Scrambler{Rand: random, Now: now, Junk: as[[]oldwire.Pointer](junk)}.Scramble(o.Gateway)
}

func (o old) SetKeys(keys []wire.Key)             { o.Gateway.SetKeys(as[[]oldwire.Key](keys)) }
func (o old) Status(now base.Time) gateway.Status { return as[gateway.Status](o.Gateway.Status(now)) }
func (o old) Remembered() []wire.Pointer          { return as[[]wire.Pointer](o.Gateway.Remembered()) }
func (o old) Fleet() gateway.FleetMemory          { return as[gateway.FleetMemory](o.Gateway.Fleet()) }
func (o old) Roster() gateway.Roster              { return as[gateway.Roster](o.Gateway.Roster()) }
func (o old) OwnLink() gateway.OwnLink            { return as[gateway.OwnLink](o.Gateway.OwnLink()) }
