package gateway

import (
	"math"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/inquiry"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// InquiryRequest asks another gateway, at the address where it has just been found, how it is doing.
type InquiryRequest struct {
	Tag     uint64
	Gateway wire.Pointer
	// Leaf says that it was found as one, so its hosts are asked.
	Leaf    bool
	Timeout time.Duration
	// Collect, if set, asks instead for its Condition.Findings on the first page of this range.
	Collect *skipplus.Range
	// Store, if set, shows it the retirements of this range, and asks it to save them. Its Condition.Retirements says what it has saved so far.
	Store *skipplus.Range
	// Recall, if set, asks only for its Condition.Recollection of this id, and of those of With. The gateway's own id need not be known.
	Recall *skipplus.ID
	With   skipplus.Range
}

const (
	// MaxInquiries is the most under way.
	MaxInquiries = inquiry.MaxOpen
	// MaxMessageBytes is the room for findings in a datagram that every path carries.
	MaxMessageBytes = session.MaxMessageBytes
)

// Commission is another gateway's request for findings.
type Commission = inquiry.Commission

// Inquire starts an inquiry, which ends Found with a Condition, or Retry. The answer may be given before it returns.
func (g *Gateway) Inquire(now base.Time, request InquiryRequest) {
	g.setClock(now)
	about := inquiry.Subject{Leaf: request.Leaf}
	switch {
	case request.Collect != nil:
		about = inquiry.Subject{Collect: true, Range: *request.Collect}
	case request.Recall != nil:
		about = inquiry.Subject{Recall: true, About: *request.Recall, Range: request.With}
	case request.Store != nil:
		about = inquiry.Subject{Store: true, Range: *request.Store}
		g.retirements.Show(request.Gateway.Address, about.Range)
	}
	switch {
	case g.farewell.begun:
		g.driver.Answer(search.Answer{Tag: request.Tag, Reason: search.ReasonStopping})
	case !g.inquiries.Start(request.Tag, request.Gateway, about, min(request.Timeout, MaxTimeout)):
		g.driver.Answer(search.Answer{Tag: request.Tag, Reason: search.ReasonBusy})
	}
}

// Fulfill answers what came through Config.Commissioned.
func (g *Gateway) Fulfill(now base.Time, c Commission, findings wire.Findings) {
	g.setClock(now)
	g.inquiries.Fulfill(c, findings)
}

func (h *hooks) Commissioned(c Commission) {
	if h.config.Commissioned != nil {
		h.config.Commissioned(c)
	}
}

func (h *hooks) Store(ids skipplus.Range) wire.Copy { return h.retirements.Store(ids) }

func (h *hooks) Inquired(tag uint64, began base.Time, condition *wire.Condition) {
	switch {
	case condition != nil:
		h.driver.Answer(search.Answer{Tag: tag, Outcome: search.Found, Condition: condition, Partitioned: condition.Findings.Listed && h.mark.Since(began)})
	case h.farewell.begun:
		h.driver.Answer(search.Answer{Tag: tag, Reason: search.ReasonStopping})
	default:
		h.driver.Answer(search.Answer{Tag: tag, Reason: search.ReasonTimeout})
	}
}

func (h *hooks) Detour(to netip.AddrPort, message wire.Message) {
	if neighbors := h.table.Neighbors; len(neighbors) > 0 {
		h.pacer.Post(pacer.Queries, neighbors[h.self.Random.IntN(len(neighbors))].Address, h.port.Wrap(to, message))
	}
}

func (h *hooks) Describe() wire.Condition {
	status := (*Gateway)(h).Status(h.self.Now)
	condition := wire.Condition{
		Joined: status.Joined, Stable: status.Stable, Neighbors: uint16(min(len(status.Neighbors), math.MaxUint16)),
		Reachable: uint32(status.Reach.Now), Remembered: uint32(status.Reach.Before), SeedsSilent: status.Reach.SeedsSilent,
		Traits: TraitsOf(&h.config, (*Gateway)(h).Keys(), status.Warnings), Boot: h.port.Boot(),
	}
	if status.Host != nil {
		condition.KeptOut = status.Host.KeptOut[:min(len(status.Host.KeptOut), host.MaxKeptOut)]
	}
	if h.config.Lineage != nil {
		tags, displaced := h.config.Lineage()
		condition.Heritage = wire.Heritage{Tags: tags, Unsure: !status.Joined || status.Reach.Partitioned() || displaced && (*Gateway)(h).MayLackFleet()}
	}
	h.identity.describe(&condition)
	return condition
}
