package audit

import (
	"crypto/sha256"
	"net/http/httptest"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestATokenForANarrowPrefixAuditsThatPrefix(t *testing.T) {
	const token = "the token of a crew"
	fleet := directorytest.NewFake(1, 20)
	callers := access.List{sha256.Sum256([]byte(token)): {Within: new(fernmoor.Prefix(fleet.Members[0].ID, 61))}}
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet, Callers: func() access.List { return callers }}))
	defer server.Close()
	for _, others := range [][]string{nil, {server.URL}} {
		agents, err := client.New(client.Config{Address: server.URL, Fallbacks: others, Token: token})
		if err != nil {
			t.Fatal(err)
		}
		report, err := audit(t, agents, inventoryOf(fleet.Members[:6], 1))
		if err != nil || report.Total != (Tally{Found: 6}) || len(report.Unlisted) != 1 {
			t.Errorf("got %+v, %v", report, err)
		}
	}
}
