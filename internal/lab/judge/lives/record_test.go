package lives

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// history is how far the center's has been judged.
type history struct {
	number uint64
	// last has the last event of each place.
	last map[*place]ledger.Entry
}

func (p *play) judgeHistory() {
	h := &p.history
	if h.last == nil {
		h.last = map[*place]ledger.Entry{}
	}
	events, _ := p.center.History() // It has none just after a start.
	zero := p.center.Keeper().Ledger.TimeOfDay(p.center.Keeper().CatchUp()).Add(-p.Now())
	for _, e := range events {
		where := p.placeOf(e.IDs.From)
		if e.Cursor.Number <= h.number || where == nil || e.Kind == ledger.KindGap {
			continue
		}
		h.number, h.last[where] = e.Cursor.Number, e.Entry
		if told := where.numbered(e.Run); e.Kind == ledger.KindDown && told != nil && !e.Restated {
			p.judgeDown("the history", where, told, e.Reason, e.Partitioned, e.Noted.Sub(zero))
			p.judgeDate(where, &e.Entry, zero)
		}
	}
}

// judgeDate is W6 and F11: some run went on until the time that a down gives.
func (p *play) judgeDate(where *place, e *ledger.Entry, zero time.Time) {
	ranAt := e.After.Sub(zero)
	if e.Witnessed {
		ranAt = e.Time.Sub(zero) - longestCheck
	}
	if (e.Witnessed || !e.After.IsZero()) && len(where.during(ranAt, e.Noted.Sub(zero))) == 0 {
		p.fail("the history says at %v that %v still ran at %v", e.Noted.Sub(zero), where.id, ranAt)
	}
}

// judgeEnd wants all to be known, once every keep-alive has had its time.
func (p *play) judgeEnd() {
	dark, complete := p.center.List(ledger.Dark)
	if !complete {
		p.fail("the outage list is not complete")
	}
	for _, where := range p.places {
		runs, retired := len(where.running()) > 0, register.IsRetired(p.center.Retirements().Get(where.id).Version)
		listed := slices.ContainsFunc(dark, func(d ledger.Death) bool { return d.Event.Gateway.ID == where.id })
		p.judgeRetirement(where, retired)
		if listed != (!runs && !retired) {
			p.fail("%v runs: %t, is retired: %t, and is listed as dark: %t", where.id, runs, retired, listed)
		}
		if last, told := p.history.last[where]; told && runs && (last.Kind != ledger.KindUp || last.Run != where.running()[0].number) {
			p.fail("the history of %v ends with %s of run %d", where.id, last.Kind, last.Run)
		}
		for _, v := range p.views {
			last, told := v.last[where.id]
			if !v.synced || v.marked || runs != (told && last.Kind == watch.Up) || last.Kind == watch.Up && last.Twin.IsValid() {
				p.fail("the watch of %v ends as synced: %t, marked: %t, and has %+v for %v", v.began, v.synced, v.marked, last, where.id)
			}
		}
	}
}

// judgeRetirement is O23 and O25. A run counts once it has been acknowledged, unless the hosts may have lost all word of it.
func (p *play) judgeRetirement(where *place, retired bool) {
	if where.decidedAt == never || where.unsure {
		return
	}
	since := where.where(func(r *run) bool { return r.began > where.decidedAt })
	seen := slices.ContainsFunc(since, func(r *run) bool { return r.joined != never && r.ended > p.wipedAt })
	switch {
	case len(since) == 0 && retired != where.retired:
		p.fail("%v has not run since %v, and is retired: %t", where.id, where.decidedAt, retired)
	case seen && retired:
		p.fail("%v has run since %v, and is still retired", where.id, where.decidedAt)
	}
}
