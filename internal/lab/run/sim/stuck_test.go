package sim

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// innerMachine has an address that its router translates, keeping the port. Nobody reaches that address itself.
type innerMachine struct{ address netip.AddrPort }

func (innerMachine) Links() []netip.Prefix                     { return nil }
func (innerMachine) OnTwoWires(_, _ netip.Addr) bool           { return false }
func (m innerMachine) Owns(address netip.AddrPort) bool        { return address == m.address }
func (m innerMachine) SourceFor(netip.AddrPort) netip.AddrPort { return m.address }
func (innerMachine) Reached(netip.AddrPort)                    {}

// stuckFleet has one gateway that will never finish some exchange with the others.
type stuckFleet struct {
	fleet
	stuck  *Node
	others []*Node
	// mend, unless nil, ends that without a restart.
	mend func()
}

// waysToBeStuck each have the warning that they must raise. Some hold only with certificates.
var waysToBeStuck = []struct {
	name         string
	certificates bool
	warning      base.WarningCode
	stick        func(*stuckFleet)
}{
	{"translated", true, base.WarnTranslatedAddress, func(f *stuckFleet) {
		f.stuck.Config.Address, f.stuck.Config.Machine = f.Address(999), innerMachine{f.Address(999)}
	}},
	{"advertises a dead address", false, base.WarnUnreachableAddress, func(f *stuckFleet) {
		f.stuck.Config.Advertise = f.Address(999)
	}},
	{"advertises another's address", false, base.WarnUnreachableAddress, func(f *stuckFleet) {
		f.stuck.Config.Advertise = f.others[len(f.others)/4].Address()
	}},
	{"deaf", false, base.WarnIsolated, func(f *stuckFleet) { f.mend = f.Block(f.others, []*Node{f.stuck}) }},
	{"mute", false, base.WarnIsolated, func(f *stuckFleet) { f.mend = f.Block([]*Node{f.stuck}, f.others) }},
	{"another network", false, base.WarnIsolated, func(f *stuckFleet) { f.stuck.Config.Network = "other" }},
	{"another key", false, base.WarnWrongKey, func(f *stuckFleet) {
		f.stuck.Config.Credentials, f.stuck.Config.Keys = nil, []wire.Key{{9}}
	}},
	{"another's id", false, base.WarnDuplicateID, func(f *stuckFleet) {
		twin := f.others[len(f.others)/4]
		f.stuck.Config.ID, f.stuck.Config.Credentials = twin.ID(), twin.Config.Credentials
	}},
	{"revoked", true, base.WarnRevoked, func(f *stuckFleet) {
		f.others[0].Revoke(f.Authority.Revocation(f.stuck.Config.Credentials.Number))
		f.RunFor(time.Minute)
	}},
	{"another authority", true, base.WarnUntrusted, func(f *stuckFleet) {
		f.stuck.Config.Credentials = issuer.New("other").Enroll(f.stuck.ID())
	}},
	{"trusting but not trusted", true, base.WarnUntrusted, (*stuckFleet).distrust},
}

func (f *stuckFleet) distrust() {
	other := issuer.New("other")
	f.stuck.Config.Credentials = other.Issue(f.stuck.ID()).Under(other.Trust(f.Authority))
}

// stuckRun is a fleet in which a newcomer gets stuck, or a member as it restarts.
type stuckRun struct {
	others               int
	certificates, member bool
	// most is what any gateway may then send, in multiples of an idle one's traffic. The whole fleet knocks on a member.
	most float64
}

func (r stuckRun) start(t *testing.T, stick func(*stuckFleet)) *stuckFleet {
	whole, nodes := newFleet(t, Settings{Seed: 1, Certificates: r.certificates}, r.others+1)
	f := &stuckFleet{fleet: whole, stuck: nodes[len(nodes)/2]}
	f.others = except(nodes, f.stuck)
	seeds := []netip.AddrPort{f.others[0].Address(), f.others[min(1, r.others-1)].Address()}
	for _, n := range nodes {
		if n != f.stuck || r.member {
			n.Start(seeds...)
		}
	}
	f.RunFor(repairLimit)
	f.stuck.Stop()
	f.RunFor(time.Second)
	stick(f)
	f.stuck.Start(seeds...)
	return f
}

// excessOver measures for some minutes, and demands a warning in most of that time.
func (f *stuckFleet) excessOver(most float64, warning base.WarningCode) (excess error) {
	const idleBytes, seconds = 100, 300
	before, warned := map[*Node]uint64{}, 0
	for _, n := range f.Nodes() {
		before[n] = n.Meter().PacketBytes
	}
	for range seconds {
		f.RunFor(time.Second)
		if warns(f.stuck, warning) {
			warned++
		}
	}
	for _, n := range f.Nodes() {
		if cost := float64(n.Meter().PacketBytes-before[n]) / seconds / idleBytes; cost > most {
			excess = fmt.Errorf("%v sends %.1f times as much as an idle gateway, with %v stuck", n.ID(), cost, f.stuck.ID())
		}
	}
	if warned < seconds/2 {
		f.t.Errorf("it warns %s in %d s of %d, and now %v", warning, warned, seconds, f.stuck.Status().Warnings)
	}
	return excess
}

func TestAGatewayThatIsStuckFloodsNoLinkAndSaysWhy(t *testing.T) {
	t.Parallel()
	runs := []stuckRun{
		{others: 12, most: 6}, {others: 12, certificates: true, most: 6}, {others: 1, certificates: true, most: 6},
		{others: 12, member: true, most: 10}, {others: 12, certificates: true, member: true, most: 20},
	}
	for _, way := range waysToBeStuck {
		for _, run := range runs {
			if way.certificates && !run.certificates {
				continue
			}
			t.Run(fmt.Sprintf("%s %+v", way.name, run), func(t *testing.T) {
				t.Parallel()
				f := run.start(t, way.stick)
				f.RunFor(10 * time.Minute)
				f.must(f.excessOver(run.most, way.warning))
				if f.mend != nil {
					f.mend()
					f.mustJoin(f.stuck)
				}
			})
		}
	}
}

// It starts with the group key, and those who shun it ask for its certificate again every ten minutes.
func TestAMemberThatIsNoLongerTrustedSendsNoMoreThanAStuckNewcomer(t *testing.T) {
	t.Parallel()
	run := stuckRun{others: 12, certificates: true, member: true, most: 6}
	f := run.start(t, (*stuckFleet).distrust)
	f.RunFor(10 * time.Minute)
	for range 3 {
		f.must(f.excessOver(run.most, base.WarnUntrusted))
	}
}

func TestAMemberThatIsNoLongerTrustedSendsNoMoreInALargerFleet(t *testing.T) {
	t.Parallel()
	const mostBytes, seconds = 600, 120
	f := stuckRun{others: 60, certificates: true, member: true}.start(t, (*stuckFleet).distrust)
	f.RunFor(5 * time.Minute)
	before := f.stuck.Meter().PacketBytes
	f.RunFor(seconds * time.Second)
	sent := (f.stuck.Meter().PacketBytes - before) / seconds
	if t.Logf("it sends %d bytes a second", sent); sent > mostBytes {
		t.Fail()
	}
}

// The others come to trust it with no restart, which is as if a liar had shown the first certificate in its name.
func TestAGatewayThatHasGivenUpItsKeyByMistakeJoins(t *testing.T) {
	t.Parallel()
	f := stuckRun{others: 12, certificates: true, member: true}.start(t, (*stuckFleet).distrust)
	f.RunFor(5 * time.Minute)
	for _, n := range f.others {
		n.Config.Credentials.Trust = f.stuck.Config.Credentials.Trust
	}
	f.RunFor(6 * time.Minute)
	f.mustJoin(f.stuck)
	f.mustSettle(f.Nodes())
}
