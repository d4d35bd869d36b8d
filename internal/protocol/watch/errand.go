package watch

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxErrands is about a second's worth.
const maxErrands = 160

// errand is a message that this gateway passes on for a popular one, which could not send them all.
type errand struct {
	to      netip.AddrPort
	message wire.Message
}

func (h *Herald) takeErrand(to netip.AddrPort, message wire.Message) {
	if len(h.errands) < maxErrands {
		h.errands = append(h.errands, errand{to, message})
	}
}

// OnNews takes on the errands that come with another gateway's news.
func (h *Herald) OnNews(m *wire.News) {
	for _, to := range m.Others {
		h.takeErrand(to, &wire.News{From: m.From, Outlook: m.Outlook})
	}
}

// OnWord takes on the errands that come with another gateway's word.
func (h *Herald) OnWord(from *session.Sender, m *wire.Word) {
	for _, to := range m.Others {
		passed := *m
		passed.Nonce, passed.Others, passed.Profile, passed.From, passed.Boot = to.Nonce, nil, slices.Clone(m.Profile), from.ID, from.Boot
		h.takeErrand(to.Address, &passed)
	}
}

func (h *Herald) runErrand() {
	h.post(h.pace.lane(), h.errands[0].to, h.errands[0].message)
	h.errands = slices.Delete(h.errands, 0, 1)
}
