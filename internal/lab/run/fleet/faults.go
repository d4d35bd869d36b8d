package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// playFaults gives each fault a goroutine, so that those due together land
// together. A fault waits only for earlier ones on the same gateway or slot.
func (p *Player) playFaults(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	order := ordering{}
	if p.scenario.Cold && p.rejoined == nil {
		if err := p.recorder.sleepUntil(ctx, 0); err != nil {
			return err
		}
		for holder, pointers := range p.holdings() {
			plant := scenario.Fault{Op: scenario.OpCorrupt, ID: holder, Pointers: pointers}
			running.Go(order.after(func() { p.applyToGateway(ctx, plant) }, holder))
		}
	}
	for index := p.applied; index < len(p.scenario.Faults); index++ {
		fault := p.scenario.Faults[index]
		if err := p.recorder.sleepUntil(ctx, fault.At); err != nil {
			return err
		}
		touched, networkChanged := p.advanceWorld()
		if networkChanged {
			if err := p.updateConditions(); err != nil {
				return err
			}
		}
		switch {
		case fault.Op.OnGroup():
			running.Go(p.recorded(index, func() { p.syncConditions(ctx) }))
			continue
		case networkChanged:
			running.Go(func() { p.syncConditions(ctx) })
		}
		if p.members[fault.ID] != nil {
			running.Go(order.after(p.recorded(index, func() { p.applyToGateway(ctx, fault) }), touched...))
		}
	}
	return nil
}

// holdings returns the rows of pointers.csv that this player's gateways hold.
func (p *Player) holdings() map[skipplus.ID][]scenario.Planted {
	held := map[skipplus.ID][]scenario.Planted{}
	for _, holding := range p.scenario.Pointers {
		if p.members[holding.Holder] != nil {
			held[holding.Holder] = append(held[holding.Holder], scenario.Planted{Pointer: holding.Pointer})
		}
	}
	return held
}

// advanceWorld takes the world past the next fault. It returns the gateway and the slots that the fault touches.
func (p *Player) advanceWorld() (touched []any, networkChanged bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fault := p.scenario.Faults[p.applied]
	touched = []any{fault.ID}
	if slot, up := p.world.slots[fault.ID]; up {
		touched = append(touched, slot)
	}
	if fault.Op == scenario.OpStart || fault.Op == scenario.OpReaddress {
		touched = append(touched, fault.Slot)
	}
	p.applied++
	p.expected = nil
	return touched, p.world.apply(fault)
}

// recorded wraps the work of a fault, to note when it really began and ended.
func (p *Player) recorded(index int, work func()) func() {
	return func() {
		begin := p.recorder.now()
		work()
		p.recorder.Write(record.Fault{Index: index, Begin: begin, End: p.recorder.now()})
	}
}

// updateConditions notes what each gateway's network should now be.
func (p *Player) updateConditions() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.members {
		conditions, err := p.world.conditions(m.Gateway)
		if err != nil {
			return err
		}
		m.wanted.Store(&conditions)
	}
	return nil
}

func (p *Player) syncConditions(ctx context.Context) {
	var syncs sync.WaitGroup
	for _, m := range p.members {
		syncs.Go(func() { p.trouble.note(m, m.syncConditions(ctx)) })
	}
	syncs.Wait()
}

func (p *Player) applyToGateway(ctx context.Context, fault scenario.Fault) {
	m := p.members[fault.ID]
	if err := p.apply(ctx, m, fault); err != nil {
		p.trouble.note(m, fmt.Errorf("%s at %v: %w", fault.Op, fault.At, err))
	}
}

// apply ignores a start's clock: the core is never told the time of day.
func (p *Player) apply(ctx context.Context, m *member, fault scenario.Fault) error {
	if fault.Op == scenario.OpStart {
		return errors.Join(m.stop(false), m.disk.prepare(fault.Disk), p.start(ctx, m, fault.Slot, fault.Seeds))
	}
	l := m.life.Load()
	if l == nil {
		return nil
	}
	switch fault.Op {
	case scenario.OpStop:
		if fault.LastGasp {
			return m.lastGasp()
		}
		return m.stop(fault.Clean)
	case scenario.OpPause:
		return l.pause()
	case scenario.OpResume:
		return errors.Join(l.resume(), m.syncConditions(ctx))
	case scenario.OpReaddress:
		return l.whenAwake(func() error { return l.Readdress(ctx, p.layout.Endpoint(fault.Slot)) })
	case scenario.OpCorrupt:
		planted := make([]contact.Planted, len(fault.Pointers))
		for i, pointer := range fault.Pointers {
			planted[i] = contact.Planted{Pointer: p.pointer(pointer.Pointer), WrongBits: pointer.WrongBits}
		}
		return l.whenAwake(func() error { return l.Plant(ctx, planted, fault.Replace) })
	case scenario.OpIntroduce:
		pointers := make([]wire.Pointer, len(fault.Pointers))
		for i, pointer := range fault.Pointers {
			pointers[i] = p.pointer(pointer.Pointer)
		}
		return l.whenAwake(func() error { return l.Introduce(ctx, pointers) })
	default:
		return errors.New("real runs lack this fault")
	}
}

// ordering has, for each thing that work has touched, a channel that closes when the latest such work is done.
type ordering map[any]chan struct{}

// after wraps work so that it first waits for all earlier work on the same things.
func (o ordering) after(work func(), things ...any) func() {
	done := make(chan struct{})
	var earlier []chan struct{}
	for _, thing := range things {
		if last, ok := o[thing]; ok && last != done {
			earlier = append(earlier, last)
		}
		o[thing] = done
	}
	return func() {
		defer close(done)
		for _, last := range earlier {
			<-last
		}
		work()
	}
}
