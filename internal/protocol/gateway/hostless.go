package gateway

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// standInForHosts takes off the list what only hosts otherwise do, once the fleet has none that is not retired:
// those hosts, the retired leaves, and this member's own id. Else their denials would be marked for good.
// All members write the same entries, so it does not matter who is first.
func (l *leaves) standInForHosts() {
	g, hosts := l.g, l.list.Hosts().All()
	retired := func(id skipplus.ID) bool { return register.IsRetired(g.retirements.Table().Get(id).Version) }
	serves := func(host leaflist.Host) bool { return !retired(host.ID) }
	if slices.ContainsFunc(hosts, serves) || !l.list.Whole() || l.list.Fetching() || g.LacksMajority() {
		return
	}
	for _, host := range hosts {
		l.list.Withdraw(host.ID)
	}
	var gone []skipplus.ID
	for id := range l.list.Saved().Within(skipplus.WholeLine) {
		if id == g.self.ID || retired(id) {
			gone = append(gone, id)
		}
	}
	l.list.WithdrawLeaves(gone)
}
