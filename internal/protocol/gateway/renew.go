package gateway

import "fernmoor.example/fernmoor/internal/protocol/base"

// Renew replaces all that was drawn from Config.Entropy and could repeat: the boot number, the counter and the challenges to come.
// Call it before anything else if this memory may be a copy, as of a machine's snapshot that has been resumed.
func (g *Gateway) Renew(now base.Time, entropy [32]byte) {
	g.entropy.Seed(entropy)
	g.port.Reboot()
	g.setClock(now)
	// Neighbors believe a new boot number only with an echo, and cannot open brief datagrams until then.
	g.detector.UnconfirmAll()
	g.self.RepairSoon()
}
