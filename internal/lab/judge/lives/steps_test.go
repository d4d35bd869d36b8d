package lives

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

func (p *play) step() {
	where := pick(p, p.places)
	pick(p, []func(){
		func() { p.toggle(where) }, func() { p.toggle(where) }, func() { p.toggle(where) },
		func() { p.replace(where) }, func() { p.replace(where) }, func() { p.addTwin(where) },
		func() { p.decide(where) }, func() { p.decide(where) }, func() { p.move(where) },
		p.toggleFault, p.toggleFault, p.toggleFault, p.watch, p.restartCenter, p.resetNATs,
	})()
}

// begin starts a box. A leaf gets any keep-alive, and may advertise a new address.
func (p *play) begin(where *place, box *sim.Node) {
	r := &run{box: box, began: p.Now(), joined: never, ended: never}
	if box.IsLeaf() {
		r.keepalive, box.Config.Advertise = pick(p, p.keepalives), netip.AddrPort{}
		if p.oneIn(2) {
			box.Config.Advertise = netip.AddrPortFrom(netip.AddrFrom4([4]byte{172, 20, 0, 1}), uint16(1+len(where.runs)))
		}
		box.MakeLeaf(sim.LeafSettings{Keepalive: r.keepalive})
		box.Start(p.hostSeeds()...)
		r.addresses = append(r.addresses, box.Config.Advertise)
	} else {
		box.Start(p.Seeds...)
		r.addresses = append(r.addresses, box.Address())
	}
	r.number, where.changedAt = box.Status().Run, p.Now()
	where.runs = append(where.runs, r)
	p.say("%v begins run %d in box %d, with the keep-alive %v", where.id, r.number, box.Index(), r.keepalive)
}

func (p *play) end(where *place, r *run) {
	r.reason = pick(p, []string{watch.ReasonSilent, watch.ReasonSilent, watch.ReasonLeft, watch.ReasonPower})
	map[string]func(){watch.ReasonSilent: r.box.PowerCut, watch.ReasonLeft: r.box.Stop, watch.ReasonPower: r.box.LastGasp}[r.reason]()
	r.ended, where.changedAt = p.Now(), p.Now()
	p.say("%v ends run %d: %s", where.id, r.number, r.reason)
}

func (p *play) anyBox(where *place) *sim.Node {
	return pick(p, []*sim.Node{where.leaf, where.leaf, where.clone, where.member})
}

func (p *play) toggle(where *place) {
	if running := where.running(); len(running) > 0 {
		p.end(where, pick(p, running))
	} else {
		p.begin(where, p.anyBox(where))
	}
}

// replace is a restart, a change of boxes, or one between leaf and member.
func (p *play) replace(where *place) {
	for _, r := range where.running() {
		p.end(where, r)
	}
	p.RunFor(pick(p, []time.Duration{time.Second, 2 * time.Second, 6 * time.Second}))
	p.begin(where, p.anyBox(where))
}

func (p *play) addTwin(where *place) {
	if running, box := where.running(), p.anyBox(where); len(running) == 1 && running[0].box != box {
		p.begin(where, box)
	}
}

// move gives a leaf another address behind its NAT.
func (p *play) move(where *place) {
	for _, r := range where.running() {
		if r.isLeaf() {
			p.say("%v moves", where.id)
			r.box.Readdress(p.Address(1000 + len(p.log)))
			r.box.ResetNAT()
		}
	}
}

func (p *play) resetNATs() {
	p.say("the NATs forget")
	for _, n := range p.leaves {
		n.ResetNAT()
	}
}

// decide retires an id that has long been off, or undoes that.
func (p *play) decide(where *place) {
	const apart = 15 * time.Second // more than any margin within which two events have no order
	if len(where.running()) > 0 || p.Now()-where.changedAt < apart {
		return
	}
	undo := where.retired && where.decidedAt > where.changedAt
	request, decidedAt := p.center.Decide(recorder.Request{IDs: skipplus.Only(where.id), Undo: undo}), p.Now()
	p.RunUntil(calm, func() bool { return request.Done })
	p.say("%v is retired, or that undone (%t): %+v", where.id, undo, *request)
	if request.Count > 0 || request.Err != nil || !request.Done {
		where.decidedAt, where.retired, where.unsure = decidedAt, !undo, request.Err != nil || !request.Done
	}
	p.pass(apart)
}

func (p *play) restartCenter() {
	p.say("the center restarts")
	pick(p, []func(){p.center.Stop, p.center.Kill})()
	p.RunFor(time.Second)
	p.center.Start()
}

// toggleFault begins or ends a fault that L2 covers.
func (p *play) toggleFault() {
	if p.mend != nil {
		p.mendFault()
		return
	}
	site := p.random.IntN(hostid.Sites)
	hosts := slices.DeleteFunc(slices.Clone(p.hosts), func(n *sim.Node) bool { return hostid.Site(n.ID()) != site })
	if p.oneIn(4) {
		hosts = p.hosts
	}
	p.mend = pick(p, []func([]*sim.Node) func(){p.crash, p.pause, p.deafen, p.deafen, p.cutCenter, p.cutCenter})(hosts)
}

func (p *play) mendFault() {
	if p.mend != nil {
		p.say("the fault ends")
		p.mend()
		p.mend, p.mendedAt = nil, p.Now()
	}
}

func (p *play) crash(hosts []*sim.Node) func() {
	p.say("%d hosts crash, from %v on", len(hosts), hosts[0].ID())
	for _, n := range hosts {
		n.PowerCut()
	}
	return func() {
		p.wipedAt = p.Now()
		for _, n := range hosts {
			n.Start(p.Seeds...)
		}
	}
}

func (p *play) pause(hosts []*sim.Node) func() {
	p.say("%d hosts pause, from %v on", len(hosts), hosts[0].ID())
	for _, n := range hosts {
		n.Pause()
	}
	return func() {
		for _, n := range hosts {
			n.Resume()
		}
	}
}

func (p *play) deafen(hosts []*sim.Node) func() {
	p.say("%d hosts lose the carrier, from %v on", len(hosts), hosts[0].ID())
	in, out := p.Block(p.leaves, hosts), p.Block(hosts, p.leaves)
	return func() { in(); out() }
}

// cutCenter leaves it two agents, so that it can decide.
func (p *play) cutCenter([]*sim.Node) func() {
	p.say("the center is cut off")
	heal := p.Partition([]*sim.Node{p.center.Node, p.Agents[1].Node, p.Agents[2].Node})
	p.cutUntil = never
	return func() {
		heal()
		p.cutUntil = p.Now()
	}
}

// hangUp is a client that cancels a request which has ended.
func (p *play) hangUp(origin *sim.Node) {
	origin.Drive(func(now base.Time, g *gateway.Gateway) { g.Cancel(now, func(tag uint64) bool { return tag == 1<<40 }) })
}
