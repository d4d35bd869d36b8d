package recorder

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Surroundings reads them from a core.
func (s Subject) Surroundings(now base.Time, core *gateway.Gateway) Surroundings {
	around := Surroundings{
		Witnesses: core.Witnesses(), Held: core.Retirements().CopyOf(s.Retirements),
		CutOff: CutOff(core.Status(now)), OneProcess: core.IsWholeFleet(),
	}
	if s.Revocations {
		around.Held = core.RevocationsHeld()
	}
	return around
}

// Question returns the inquiry that asks a witness about it.
func (s Subject) Question(witness wire.Pointer) gateway.InquiryRequest {
	request := gateway.InquiryRequest{Gateway: witness, Timeout: WitnessAnswers}
	if !s.Revocations {
		request.Store = &s.Retirements
	}
	return request
}

// CutOff reports whether a gateway has not joined, or lacks much of its fleet.
func CutOff(status gateway.Status) bool {
	return !status.Joined || slices.ContainsFunc(status.Warnings, func(w base.Warning) bool { return w.Code.CutsOff() })
}
