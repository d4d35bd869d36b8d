package main

import (
	"os"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/layout"
)

// Nothing is sent to the address, which is reserved for documentation.
func TestAnAgentRunsThoughAnAddressForItsClientsIsGone(t *testing.T) {
	t.Parallel()
	const absent = "192.0.2.77:0"
	p := newProcess(t, fernmoor.NewKey())
	p.issueCertificate(t)
	p.start(t, 1, nil, "--api", absent, "--api", "[fe80::77%lo]:0", "--dns", absent, "--dns-allow", "192.0.2.0/24",
		"--token-file", p.write(t, "token", "0123456789abcdef"), "--tls-cert", p.path("cert"), "--tls-key", p.path("tlskey"))
	p.awaitLog(t, "does not have this address")
	p.await(t, "GET /v1/status", "", `"id":"0000000000000001"`)
}

func TestNoStepStartsATwinOnceTheUpgradeIsOver(t *testing.T) {
	t.Parallel()
	block, claim, err := layout.ClaimLoopback()
	must(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	host := block.Block.Addr().Next().String()
	u := newUpgradable(t, fernmoor.NewKey(), 1, host, host)
	u.expect(t, "switch --force", 0, "")
	u.write(t, "upgraded", "")
	u.expect(t, "finish", 0, "")
	u.unit(t, "stop", "fernmoor")
	for _, step := range []string{"back", "back --force", "switch --force"} {
		u.expect(t, step, 4, "no upgrade is under way")
	}
	if _, err := os.Stat(u.path("data/next")); err == nil {
		t.Error("the second agent has run")
	}
}
