package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/layout"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// far is no neighbor of the gateway that takes the step.
var far = directorytest.FeederID(2, 3)

// The states of an agent's fleet. A nil one is an agent that is stopped.
func whole(*directorytest.Fake)           {}
func lacksNeighbor(f *directorytest.Fake) { f.Remove(f.Self.Neighbors[0].ID) }
func lacksFar(f *directorytest.Fake)      { f.Remove(far) }
func farIsOff(f *directorytest.Fake)      { f.Silence(far) }
func cutOff(f *directorytest.Fake)        { f.Partitioned = true }
func alone(f *directorytest.Fake)         { f.Self.Neighbors = nil }
func undecided(f *directorytest.Fake)     { f.Repairing = []fernmoor.Range{{From: far, To: far}} }
func standby(f *directorytest.Fake)       { f.Self.Warnings = []fernmoor.Warning{{Code: "standby"}} }

func lostAll(f *directorytest.Fake) { f.Self.Neighbors, f.Self.Lost = nil, 5 }

func standbyButFarIsOff(f *directorytest.Fake) {
	standby(f)
	farIsOff(f)
}

// farHasRemoved is what a real removal leaves: the gateway is off, and a neighbor has heard why.
func farHasRemoved(f *directorytest.Fake) {
	standbyButFarIsOff(f)
	f.OthersWarn = []fernmoor.Group{{Value: "peer_removed", Count: 1, IDs: []fernmoor.ID{far - 1}, Peers: []netip.AddrPort{f.Silent[0].Address}}}
}

func othersHaveRemoved(f *directorytest.Fake) {
	f.Self.Neighbors, f.Self.Warnings = nil, []fernmoor.Warning{{Code: "peer_removed", Peer: f.Members[5].Address}}
}

func farHasFinished(f *directorytest.Fake) {
	f.Members[5].Address = netip.AddrPortFrom(f.Members[5].Address.Addr(), f.Self.Address.Port()-PortShift)
}

type fleetState = func(*directorytest.Fake)

func fleetIn(state fleetState) api.Directory {
	if state == nil {
		return nil
	}
	fleet := directorytest.NewFake(2, 3)
	state(fleet)
	return fleet
}

// gatewayWith returns a machine whose agents have these fleets.
func gatewayWith(t *testing.T, switched bool, serving, other api.Directory) *Gateway {
	patience = 20 * time.Millisecond
	block, claim, err := layout.ClaimLoopback()
	must(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	host := block.Block.Addr().Next().String()
	for port, fleet := range map[string]api.Directory{"7471": serving, "7481": other} {
		if fleet == nil {
			continue
		}
		server := httptest.NewUnstartedServer(api.Handler(api.Config{Directory: fleet}))
		must(t, server.Listener.Close())
		server.Listener, err = net.Listen("tcp", net.JoinHostPort(host, port))
		must(t, err)
		server.Start()
		t.Cleanup(server.Close)
	}
	g, _ := newGateway(t, `api = "`+host+`:7471"`)
	g.PortIsClosed = func(context.Context, netip.AddrPort) bool { return true }
	if switched {
		must(t, g.markSwitched())
	}
	return g
}

func TestAStepIsRefusedUntilTheWholeFleetHasTakenTheOneBefore(t *testing.T) {
	maySwitch, mayFinish, mayGoBack, mayRemove := (*Gateway).MaySwitch, (*Gateway).MayFinish, (*Gateway).MayGoBack, (*Gateway).MayRemove
	skipping := func(may func(*Gateway, context.Context) error) func(*Gateway, context.Context) error {
		return func(g *Gateway, ctx context.Context) error {
			g.SkipOff = true
			return may(g, ctx)
		}
	}
	skippingOff := skipping(maySwitch)
	for name, c := range map[string]struct {
		may            func(*Gateway, context.Context) error
		switched       bool
		serving, other fleetState
		refusal        string
	}{
		"switch":                          {maySwitch, false, whole, standby, ""},
		"switch, a neighbor behind":       {maySwitch, false, whole, lacksNeighbor, "0101000000000002 is missing from the new fleet"},
		"switch, a far gateway behind":    {maySwitch, false, whole, lacksFar, "0102000000000003 is missing from the new fleet"},
		"switch, its new agent down":      {maySwitch, false, whole, farIsOff, "0102000000000003 is missing from the new fleet"},
		"switch, one off and behind":      {maySwitch, false, farIsOff, lacksFar, "0102000000000003 is off"},
		"switch, skipping that one":       {skippingOff, false, farIsOff, lacksFar, ""},
		"switch, skipping none that runs": {skippingOff, false, whole, lacksFar, "is missing from the new fleet"},
		"switch, one off and ready":       {maySwitch, false, farIsOff, farIsOff, ""},
		"switch, cut off":                 {maySwitch, false, cutOff, cutOff, "cut off"},
		"switch, no new agent":            {maySwitch, false, whole, nil, "install fernmoor-next"},
		"switch, no old agent":            {maySwitch, false, nil, standby, "the old agent is stopped"},
		"switch, after the rest ended":    {maySwitch, false, alone, standby, "the old agent is stopped, or reaches nobody"},
		"finish, not switched here":       {mayFinish, false, whole, whole, "upgrade switch"},
		"finish, not switched elsewhere":  {mayFinish, true, standby, whole, "has not switched, and 5 more may be behind: run 'fernmoor-next upgrade switch'"},
		"finish, a far gateway behind":    {mayFinish, true, lacksFar, whole, "is missing from the new fleet"},
		"finish, some have finished":      {mayFinish, true, whole, lacksFar, ""},
		"finish, most have finished":      {mayFinish, true, whole, cutOff, ""},
		"finish, the last":                {mayFinish, true, whole, alone, ""},
		"finish, no old agent":            {mayFinish, true, whole, nil, "the old agent is stopped"},
		"finish, old agent just started":  {mayFinish, true, standby, alone, "has not switched"},
		"finish, old agent's link out":    {mayFinish, true, whole, lostAll, "reaches nobody"},
		"finish, lost after others ended": {mayFinish, true, farHasFinished, lostAll, ""},
		"finish, whole link out":          {mayFinish, true, lostAll, lostAll, "reaches nobody"},
		"finish, one off":                 {mayFinish, true, farIsOff, lacksFar, "0102000000000003 is off, and may not have switched"},
		"finish, skipping that one":       {skipping(mayFinish), true, farIsOff, lacksFar, ""},
		"back":                            {mayGoBack, true, whole, whole, ""},
		"back, a far gateway finished":    {mayGoBack, true, whole, lacksFar, "is missing from the old fleet: install the earlier package"},
		"back, no new agent":              {mayGoBack, true, nil, whole, "the new agent is stopped"},
		"back, new agent cut off":         {mayGoBack, true, cutOff, whole, "under half of its fleet"},
		"switch, old agent cut off":       {maySwitch, false, cutOff, standby, "under half of its fleet"},
		"remove, the last":                {mayRemove, false, whole, othersHaveRemoved, ""},
		"remove, new agent's link out":    {mayRemove, false, whole, lostAll, "reaches nobody"},
		"remove, whole link out":          {mayRemove, false, lostAll, lostAll, "reaches nobody"},
		"remove, one off":                 {mayRemove, false, lacksFar, standbyButFarIsOff, "0102000000000003 is off, and may not have gone back"},
		"remove, one has removed":         {mayRemove, false, whole, farHasRemoved, ""},
		"remove, switched here":           {mayRemove, true, whole, whole, "upgrade back"},
		"remove, switched elsewhere":      {mayRemove, false, whole, whole, "serves its clients from the new fleet"},
		"remove":                          {mayRemove, false, whole, standby, ""},
	} {
		for _, icmp := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", ICMP ", icmp), func(t *testing.T) {
				g := gatewayWith(t, c.switched, fleetIn(c.serving), fleetIn(c.other))
				g.PortIsClosed = func(context.Context, netip.AddrPort) bool { return icmp }
				err := c.may(g, t.Context())
				if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
					t.Errorf("got %v, want %q", err, c.refusal)
				}
			})
		}
	}
}

func TestAGatewayThatHasFinishedAndIsOffHoldsUpARollback(t *testing.T) {
	g := gatewayWith(t, true, fleetIn(farIsOff), fleetIn(lacksFar))
	must(t, g.mark(notedFile, far.String()))
	if err := g.MayGoBack(t.Context()); err == nil || !strings.Contains(err.Error(), "0102000000000003 is off") {
		t.Errorf("got %v", err)
	}
}

func TestForceSparesOnlyTheCheckOfTheFleets(t *testing.T) {
	g := gatewayWith(t, true, nil, nil)
	g.Force = true
	must(t, g.MayFinish(t.Context()))
	if g.MayRemove(t.Context()) == nil {
		t.Error("the agent that serves the clients may be removed")
	}
}

// returning lacks a gateway only until its fleet's health has been asked for.
type returning struct {
	*directorytest.Fake

	back  *directorytest.Fake
	asked *atomic.Bool
}

func (r returning) Health(ctx context.Context, ids fernmoor.Range, progress func(int)) (fernmoor.Health, error) {
	r.asked.Store(true)
	return r.Fake.Health(ctx, ids, progress)
}

func (r returning) Range(ctx context.Context, ids fernmoor.Range, limit int) (fernmoor.Page, error) {
	if r.asked.Load() {
		return r.back.Range(ctx, ids, limit)
	}
	return r.Fake.Range(ctx, ids, limit)
}

func TestASwitchedGatewayWhoseNewAgentIsRestartingHoldsUpTheRemoval(t *testing.T) {
	without := directorytest.NewFake(2, 3)
	standbyButFarIsOff(without)
	g := gatewayWith(t, false, fleetIn(whole), returning{without, directorytest.NewFake(2, 3), new(atomic.Bool)})
	if err := g.MayRemove(t.Context()); err == nil || !strings.Contains(err.Error(), "0102000000000003 serves its clients") {
		t.Errorf("got %v", err)
	}
}

func TestTheLastGatewaysMayRemoveTheNewAgentOnceOthersHave(t *testing.T) {
	for name, c := range map[string]struct {
		goodbyes, evictions uint64
		may                 bool
	}{
		"they have left":                  {5, 0, true},
		"one goodbye was lost":            {4, 1, true},
		"a firewall rejects the port":     {0, 5, false},
		"it has since they restarted":     {10, 5, false},
		"it has since this agent started": {0, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := gatewayWith(t, false, fleetIn(whole), fleetIn(func(f *directorytest.Fake) {
				lostAll(f)
				f.Self.Goodbyes, f.Self.Evictions = c.goodbyes, c.evictions
			}))
			g.PortIsClosed = func(_ context.Context, address netip.AddrPort) bool {
				return address.Port() == 7480 && address.Addr() != directorytest.NewFake(2, 3).Self.Address.Addr() // Its own still runs.
			}
			if err := g.MayRemove(t.Context()); (err == nil) != c.may {
				t.Errorf("got %v", err)
			}
		})
	}
}

// The new fleet goes on expecting a gateway that has purged its agent.
func TestAGatewayThatHasUndoneStepOneAndIsOffHoldsUpTheSwitch(t *testing.T) {
	if gatewayWith(t, false, fleetIn(whole), fleetIn(farIsOff)).MaySwitch(t.Context()) == nil {
		t.Error("the switch passed while it ran")
	}
	g := gatewayWith(t, false, fleetIn(farIsOff), fleetIn(farHasRemoved))
	if err := g.MaySwitch(t.Context()); err == nil || !strings.Contains(err.Error(), "0102000000000003 is off") {
		t.Errorf("got %v", err)
	}
	g.SkipOff = true
	must(t, g.MaySwitch(t.Context()))
}

// An agent that is not running at its purge tells nobody. The fleets then look as if its gateway had both agents.
func TestAGatewayThatHasUndoneStepOneUnheardAndIsOffHoldsUpTheSwitch(t *testing.T) {
	var shown error
	if gatewayWith(t, false, fleetIn(farIsOff), fleetIn(farIsOff)).MaySwitch(t.Context()) == nil {
		shown = errors.New("the switch passed")
	}
	knownbug.Always(t, "n-switch-passes-a-purged-gateway", shown)
}

func TestIfNobodyHasHeardOfARemovalOnlyAClosedPortShowsIt(t *testing.T) {
	installedAgain := func(f *directorytest.Fake) {
		farHasRemoved(f)
		f.OthersWarn[0].Peers[0] = f.Members[3].Address
	}
	for _, state := range []fleetState{alone, standbyButFarIsOff, installedAgain} {
		for _, icmp := range []bool{true, false} {
			g := gatewayWith(t, false, fleetIn(whole), fleetIn(state))
			g.PortIsClosed = func(context.Context, netip.AddrPort) bool { return icmp }
			if err := g.MayRemove(t.Context()); (err == nil) != icmp {
				t.Errorf("with ICMP %t: got %v", icmp, err)
			}
		}
	}
}

// The gateway has installed the new agent again, and switched, but a neighbor of the moment has missed that.
func TestOutdatedWordOfARemovalHidesNoGatewayBehindAFirewall(t *testing.T) {
	refused := func(icmp bool) error {
		g := gatewayWith(t, false, fleetIn(whole), fleetIn(func(f *directorytest.Fake) {
			farHasRemoved(f)
			f.Self.Lost, f.Self.Evictions = 1, 1
		}))
		g.PortIsClosed = func(_ context.Context, address netip.AddrPort) bool { return icmp && address.Port() != 7480 }
		if g.MayRemove(t.Context()) == nil {
			return errors.New("the removal passed")
		}
		return nil
	}
	must(t, refused(true))
	knownbug.Always(t, "n-word-of-a-removal-outlasts-a-reinstall", refused(false))
}

func TestTheNewAgentStaysOnEitherSideOfAFirewall(t *testing.T) {
	for name, c := range map[string]struct {
		partitioned, rejects bool
		refusal              string
	}{
		"on the large side":              {false, false, "0102000000000003 is out of the new fleet's reach"},
		"in the district":                {true, false, "under half of its fleet"},
		"in the district, if it rejects": {true, true, "under half of its fleet"},
	} {
		t.Run(name, func(t *testing.T) {
			g := gatewayWith(t, false, fleetIn(whole), fleetIn(func(f *directorytest.Fake) {
				standbyButFarIsOff(f)
				f.Partitioned, f.Self.Lost, f.Self.Evictions = c.partitioned, 1, 1
			}))
			g.PortIsClosed = func(context.Context, netip.AddrPort) bool { return c.rejects }
			if err := g.MayRemove(t.Context()); err == nil || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAFleetThatWasOutOfSightAtTheInstallIsListedTwiceBeforeTheSwitch(t *testing.T) {
	g := gatewayWith(t, false, fleetIn(lostAll), nil)
	if g.NoteOldFleet(t.Context()) == nil {
		t.Error("nobody was noted, without a word")
	}
	refusedWith := func(state fleetState, want string) {
		t.Helper()
		before := g
		g = gatewayWith(t, false, fleetIn(state), fleetIn(state))
		must(t, os.Rename(stageFile(before.Settings.File, notedFile), stageFile(g.Settings.File, notedFile)))
		if err := g.MaySwitch(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refusedWith(lacksFar, "out of sight")
	refusedWith(whole, "out of sight")
	must(t, g.mark(notedFile, fmt.Sprintf(listedLate, time.Now().Add(-rebootTakes).Unix())))
	must(t, g.MaySwitch(t.Context()))
}

func TestAPortIsClosedOnlyIfItsMachineSaysSo(t *testing.T) {
	block, claim, err := layout.ClaimLoopback()
	must(t, err)
	defer claim.Close()
	address := netip.AddrPortFrom(block.Block.Addr().Next(), 7480)
	if !PortIsClosed(t.Context(), address) {
		t.Error("a port at which nothing listens is not closed")
	}
	silent, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	must(t, err)
	defer silent.Close()
	if PortIsClosed(t.Context(), address) {
		t.Error("a port that is silent is closed")
	}
}

// The old fleet forgets a gateway that stops cleanly.
func TestAGatewayThatIsRebootingIsStillExpected(t *testing.T) {
	before := gatewayWith(t, false, fleetIn(whole), nil)
	must(t, before.NoteOldFleet(t.Context()))
	g := gatewayWith(t, false, fleetIn(lacksFar), fleetIn(lacksFar))
	must(t, os.Rename(stageFile(before.Settings.File, notedFile), stageFile(g.Settings.File, notedFile)))
	if err := g.MaySwitch(t.Context()); err == nil || !strings.Contains(err.Error(), "0102000000000003 is off") {
		t.Errorf("got %v", err)
	}
	g.SkipOff = true
	must(t, g.MaySwitch(t.Context()))
}

// A client asks again for as long as its context lasts.
func TestAStepIsRefusedWhileAGatewayIsUndecided(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := gatewayWith(t, false, fleetIn(whole), fleetIn(undecided)).MaySwitch(ctx); err == nil {
		t.Error("it went on")
	}
}

// restarting lacks a gateway only while the whole fleet is listed.
type restarting struct {
	*directorytest.Fake

	back *directorytest.Fake
}

func (r restarting) Range(ctx context.Context, ids fernmoor.Range, limit int) (fernmoor.Page, error) {
	if ids.From == ids.To {
		return r.back.Range(ctx, ids, limit)
	}
	return r.Fake.Range(ctx, ids, limit)
}

func TestAGatewayThatRestartsOrLeavesDuringTheCheckHoldsNothingUp(t *testing.T) {
	all, lacking := directorytest.NewFake(2, 3), directorytest.NewFake(2, 3)
	lacksFar(lacking)
	must(t, gatewayWith(t, false, all, restarting{lacking, all}).MaySwitch(t.Context()))
	must(t, gatewayWith(t, false, restarting{all, lacking}, lacking).MaySwitch(t.Context()))
}

func TestTheComparisonNamesThoseThatAreOff(t *testing.T) {
	c, err := gatewayWith(t, false, fleetIn(farIsOff), fleetIn(lacksFar)).Compare(t.Context())
	if err != nil || !slices.Equal(c.Off(), []fernmoor.ID{far}) || len(c.Old.Running) != 5 || c.Finished {
		t.Errorf("got %+v, %v", c, err)
	}
}

func TestAGatewayThatHasFinishedNamesThoseThatHaveNot(t *testing.T) {
	fleet := directorytest.NewFake(2, 3)
	fleet.Self.Version = build.Version()
	last := &fleet.Members[5]
	last.Address = netip.AddrPortFrom(last.Address.Addr(), 7480)
	c, err := gatewayWith(t, false, fleet, nil).Compare(t.Context())
	if err != nil || !c.Finished || len(c.New.Running) != 6 || !slices.Equal(c.Beside, []fernmoor.ID{far}) {
		t.Errorf("got %+v, %v", c, err)
	}
}
