package reply

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxRunBytes leaves room in a datagram for the rest of a Report, and for some origins to bundle it for.
const maxRunBytes = session.MaxMessageBytes * 3 / 4

// Prove tells an origin who lives in a proved part and beside it, in as few reports as it takes. own is where its query found this gateway.
func (r *Replier) Prove(p *proof.Proof, part skipplus.Range, model wire.Report, own wire.Pointer, to Asker) {
	var living []wire.Pointer
	for _, heard := range p.Around(part) {
		if heard.ID == own.ID {
			heard.Address = own.Address
		}
		if heard.Fate == wire.Alive {
			living = append(living, heard.Pointer)
		}
	}
	m := model
	m.Span = part
	if len(living) == 0 {
		m.Fate, living = wire.Unknown, []wire.Pointer{{ID: part.From}}
	}
	for len(living) > 0 {
		m.Run = wire.Fitting(living, maxRunBytes)
		if i := slices.IndexFunc(m.Run, func(member wire.Pointer) bool { return p.TwinOf(member.ID).IsValid() }); i >= 0 {
			m.Run = m.Run[:i+1]
		}
		last := m.Run[len(m.Run)-1].ID
		if living, m.Span.To = living[len(m.Run):], part.To; len(living) > 0 {
			m.Span.To = min(last, part.To)
		}
		m.Proved = len(living) == 0 || last >= m.Span.From // a flank alone proves nothing
		m.Cut, m.Twin = model.Cut && len(living) == 0, p.TwinOf(last)
		m.Silent = wire.Fitting(model.Silent, max(maxRunBytes-6*len(m.Run), 0))
		r.Reply(&m, to)
		if m.Proved && m.Span.To < part.To {
			m.Span.From = m.Span.To + 1
		}
	}
}
