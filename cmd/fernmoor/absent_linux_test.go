package main

import (
	"testing"

	"fernmoor.example/fernmoor"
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
