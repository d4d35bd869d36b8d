// Package replacement works out how far a fleet has come in replacing its authority, from what its gateways say of themselves.
// The steps are those of docs/certificates.md.
package replacement

import (
	"cmp"
	"errors"
	"slices"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// Step is one of the manual's.
type Step int

// The steps. None is next once the fleet has only one authority.
const (
	None Step = iota
	_         // The first makes the new authority's folder.
	Trust
	TakeOver
	Enroll
	Drop
	end
)

// ErrOlderAuthority says that the facts are those of the wrong folder.
var ErrOlderAuthority = errors.New("some gateways trust an authority that is newer than this one, so give that one's folder")

// Facts are what a report rests on.
type Facts struct {
	// Staying are the fingerprints that each ca.crt is to end with, the new authority's first. Replaced are the others in its own.
	Staying, Replaced []string
	// Issuer is its name, or empty if it only revokes.
	Issuer string
	// TakenOver says that its renewal has left nothing to sign.
	TakenOver bool
	Health    directory.Health
	// Expected should all have answered, in any order.
	Expected []directory.ID
}

// Report says which step is next, and what stands in its way.
type Report struct {
	// Next is the first step that no gateway has begun. Finish, unless it is None, has been begun, and must be finished before that.
	Next   Step `json:"next_step"`
	Finish Step `json:"finish_step,omitempty"`
	// Ready says that nothing stands in the way.
	Ready    bool `json:"ready"`
	Answered int  `json:"answered"`
	// NotReady is in id order.
	NotReady []Obstacle `json:"not_ready"`
	// Doubts say why there may be more of those.
	Doubts []string `json:"doubts,omitempty"`
}

// Obstacle is a gateway that is not ready.
type Obstacle struct {
	ID     directory.ID `json:"id"`
	Reason Reason       `json:"reason"`
}

// Reason says why.
type Reason string

// The reasons. A gateway gets the first that holds.
const (
	NoAnswer       Reason = "no_answer"
	BadFile        Reason = Reason(node.WarnBadFile)
	NotReloaded    Reason = Reason(node.WarnNotReloaded)
	Twin           Reason = directory.WarnDuplicateID
	KeyFile        Reason = Reason(base.WarnFleetKey)
	NoCertificate  Reason = "no_certificate"
	LacksAuthority Reason = "lacks_new_authority"
	UnknownIssuer  Reason = "unknown_issuer"
	OldCertificate Reason = "old_certificate"
	TrustsOld      Reason = "trusts_old_authority"
)

// Judge counts a gateway that has not answered as not ready, whatever the step.
func Judge(f Facts) (Report, error) {
	if slices.ContainsFunc(f.Health.Gateways, f.trustsNewer) {
		return Report{}, ErrOlderAuthority
	}
	report := Report{Answered: f.Health.Answered, NotReady: []Obstacle{}}
	report.Next, report.Finish = f.steps()
	reasons := map[directory.ID]Reason{}
	for _, id := range slices.Concat(f.Expected, f.Health.Unanswered) {
		reasons[id] = NoAnswer
	}
	for _, g := range f.Health.Gateways {
		step, reason := f.lack(g.Setup)
		if reasons[g.ID] = ""; step <= report.Finish {
			reasons[g.ID] = reason
		}
	}
	for _, reason := range []Reason{KeyFile, Twin, NotReloaded, BadFile} {
		for _, id := range warning(f.Health, reason) {
			reasons[id] = reason
		}
	}
	for id, reason := range reasons {
		if reason != "" {
			report.NotReady = append(report.NotReady, Obstacle{id, reason})
		}
	}
	slices.SortFunc(report.NotReady, func(a, b Obstacle) int { return cmp.Compare(a.ID, b.ID) })
	for _, doubt := range []struct {
		holds bool
		text  string
	}{
		{len(f.Health.Unlisted) > 0, "a part of the fleet could not be listed"},
		{f.Health.Partitioned, "the agent is cut off from much of the fleet, or the hosts cannot yet tell whether some leaves run"},
	} {
		if doubt.holds {
			report.Doubts = append(report.Doubts, doubt.text)
		}
	}
	report.Ready = len(report.NotReady)+len(report.Doubts) == 0 && report.Finish == None
	return report, nil
}

func warning(health directory.Health, code Reason) []directory.ID {
	for _, group := range health.Warnings {
		if group.Value == string(code) {
			return group.IDs
		}
	}
	return nil
}

// steps goes by the gateway that has come least far, and the one that has come furthest.
func (f Facts) steps() (next, finish Step) {
	least, furthest := end, Trust
	for _, g := range f.Health.Gateways {
		step, _ := f.lack(g.Setup)
		least, furthest = min(least, step), max(furthest, step)
	}
	if len(f.Replaced) > 0 {
		least = min(least, Drop) // The folder's own ca.crt goes to each gateway that it enrolls.
	}
	switch {
	case least == end:
		return None, None
	case least > Trust && !f.TakenOver && slices.ContainsFunc(f.Health.Gateways, f.trustsOthers):
		return TakeOver, None
	case least == furthest:
		return least, None
	}
	return f.after(least), least
}

func (f Facts) after(step Step) Step {
	switch {
	case step == Trust && !f.TakenOver:
		return TakeOver
	case step < Enroll && f.Issuer != "":
		return Enroll
	case step < Drop:
		return Drop
	}
	return None
}

// lack returns the first step that a gateway has yet to take.
func (f Facts) lack(g directory.Setup) (Step, Reason) {
	own := slices.Index(g.Trusts, f.Staying[0])
	switch {
	case len(g.Trusts) == 0:
		return Trust, NoCertificate
	case own < 0 || slices.ContainsFunc(g.Trusts[:own], f.isOther): // The newest must come first.
		return Trust, LacksAuthority
	case !slices.ContainsFunc(g.Trusts, f.isOther):
		return end, ""
	case f.Issuer == "" || g.Issuer == f.Issuer:
		return Drop, TrustsOld
	case g.Issuer == "":
		return Enroll, UnknownIssuer
	}
	return Enroll, OldCertificate
}

func (f Facts) isOther(fingerprint string) bool { return !slices.Contains(f.Staying, fingerprint) }

func (f Facts) trustsOthers(g directory.GatewaySetup) bool {
	return slices.ContainsFunc(g.Trusts, f.isOther)
}

func (f Facts) trustsNewer(g directory.GatewaySetup) bool {
	return slices.Index(g.Trusts, f.Staying[0]) > 0 && f.isOther(g.Trusts[0]) && !slices.Contains(f.Replaced, g.Trusts[0])
}
