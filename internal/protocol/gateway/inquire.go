package gateway

import (
	"math"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// InquiryRequest asks another gateway, at the address where it has just been found, how it is doing.
type InquiryRequest struct {
	Tag     uint64
	Gateway wire.Pointer
	Timeout time.Duration
}

// Inquire starts an inquiry, which ends Found with a Condition, or Retry. The answer may be given before it returns.
func (g *Gateway) Inquire(now Time, request InquiryRequest) {
	g.setClock(now)
	switch {
	case g.farewell.begun:
		g.driver.Answer(Answer{Tag: request.Tag, Reason: ReasonStopping})
	case !g.inquiries.Start(request.Tag, request.Gateway, min(request.Timeout, MaxTimeout)):
		g.driver.Answer(Answer{Tag: request.Tag, Reason: ReasonBusy})
	}
}

func (h *hooks) Inquired(tag uint64, condition *wire.Condition) {
	switch {
	case condition != nil:
		h.driver.Answer(Answer{Tag: tag, Outcome: Found, Condition: condition})
	case h.farewell.begun:
		h.driver.Answer(Answer{Tag: tag, Reason: ReasonStopping})
	default:
		h.driver.Answer(Answer{Tag: tag, Reason: ReasonTimeout})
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
		Reachable: uint32(status.Reach.Now), Remembered: uint32(status.Reach.Before), SeedsSilent: status.Reach.SeedsSilent, Version: h.config.Version,
	}
	for _, key := range h.config.Keys {
		condition.Keys = append(condition.Keys, wire.KeyFingerprint(key))
	}
	for _, warning := range status.Warnings {
		condition.Troubles = append(condition.Troubles, wire.Trouble{Code: string(warning.Code), Peer: warning.Peer})
	}
	return condition
}
