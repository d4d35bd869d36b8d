package agent

import (
	"cmp"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/loops"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/config"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// startsAtOnce lets the waits for a slow disk overlap.
const startsAtOnce = 64

// member is one of the agent's gateways.
type member struct {
	config.Gateway
	log *slog.Logger
	// node is nil if it could not be started.
	node *node.Node
	// turnstile is the node as all its doors see it.
	turnstile *door.Turnstile
	// apiAddresses has a place for each of its listeners. It is under the mutex of the doors.
	apiAddresses []string
	// tally counts for the metrics, at all its doors.
	tally  door.Tally
	warned []fernmoor.Warning
	// keyExposed: all users can read the private key of its credentials.
	keyExposed atomic.Bool
}

func (a *agent) startMembers(gateways []config.Gateway, settings *config.Settings) error {
	housemates := make([]fernmoor.ID, len(gateways))
	for i, g := range gateways {
		housemates[i] = g.Node.ID
	}
	slices.Sort(housemates)
	for _, g := range gateways {
		m := &member{Gateway: g, log: a.log, apiAddresses: make([]string, len(g.Listeners))}
		if len(gateways) > 1 {
			m.log, m.Node.TakeSeat, m.Node.Housemates = a.log.With("gateway", g.Node.ID), loops.TakeSeat, housemates
		}
		m.Node.Logger, m.Node.Troubles = m.log, func() []base.Warning { return a.troublesOf(m) }
		a.members = append(a.members, m)
	}
	first := a.members[0]
	if err := first.start(settings); err != nil {
		return err
	}
	var starts errgroup.Group
	starts.SetLimit(startsAtOnce)
	for _, m := range a.members[1:] {
		m.Node.Seeds = a.seedsOf(m, m.Node.Seeds)
		starts.Go(func() error { return m.start(settings) })
	}
	return starts.Wait()
}

// seedsOf has the others join through the first, unless the settings give seeds.
func (a *agent) seedsOf(m *member, given []string) []string {
	if first := a.members[0]; len(given) == 0 && m != first {
		return []string{onThisMachine(first.node.Address()).String()}
	}
	return given
}

// onThisMachine returns where a socket is reached from its own machine.
func onThisMachine(bound netip.AddrPort) netip.AddrPort {
	if bound.Addr().IsUnspecified() {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), bound.Port())
	}
	return bound
}

// eachNode works on all at once, since a stop or a last gasp has little time. It returns the first error.
func (a *agent) eachNode(work func(*node.Node) error) error {
	var others errgroup.Group
	for _, m := range a.members[1:] {
		if m.node != nil {
			others.Go(func() error { return work(m.node) })
		}
	}
	var err error
	if first := a.members[0].node; first != nil {
		err = work(first)
	}
	return cmp.Or(err, others.Wait())
}

func (m *member) start(settings *config.Settings) (err error) {
	m.node, err = node.Start(m.Node)
	m.turnstile = &door.Turnstile{Gateway: m.node}
	return settings.Blame(m.Gateway, err)
}

func (m *member) gateway() *fernmoor.Gateway { return (*fernmoor.Gateway)(m.node) }

// logWarnings logs each kind of trouble when it begins and when it ends. One gateway speaks for the files that all share.
func (m *member) logWarnings(speaksForAll bool) {
	if len(m.warned) == 0 && len(m.node.Status().Warnings) == 0 {
		return
	}
	current := slices.DeleteFunc(m.gateway().Status().Warnings, func(w fernmoor.Warning) bool {
		return !speaksForAll && slices.Contains(aboutFiles, base.WarningCode(w.Code))
	})
	has := func(warnings []fernmoor.Warning, code string) bool {
		return slices.ContainsFunc(warnings, func(w fernmoor.Warning) bool { return w.Code == code })
	}
	for _, warning := range current {
		if !has(m.warned, warning.Code) {
			m.log.Warn(warning.Explanation, "code", warning.Code, "next_step", warning.NextStep)
		}
	}
	for _, warning := range m.warned {
		if !has(current, warning.Code) {
			m.log.Info("trouble has ended", "code", warning.Code)
		}
	}
	m.warned = current
}
