package cli

import (
	"crypto/sha256"
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestFindKeepsToATokensPrefixAndExitsByWhatIsKnown(t *testing.T) {
	const perFeeder = findPage + 6
	callers := access.List{
		sha256.Sum256([]byte("all")):    {Name: "all", Role: access.Read},
		sha256.Sum256([]byte("feeder")): {Name: "feeder", Role: access.Read, Within: new(fernmoor.Prefix(0x0101<<48, 16))},
	}
	for _, c := range []struct {
		token, args, want string
		cutOff, unwatched bool
		lines, code       int
	}{
		{token: "all", args: "mary's ROAD", want: `up  St Mary’s Road  [fw=2]`, lines: 1},
		{token: "all", args: "fw=2 --json", want: `"tags":["fw=2"]`, lines: 1},
		{token: "all", args: ":", lines: 2 * perFeeder},
		{token: "feeder", args: ":", lines: perFeeder},
		{token: "feeder", args: "mary", want: "No gateway has", code: exitNotFound},
		{token: "feeder", args: "mary --within 0/0", want: "only for one prefix", code: exitFailure},
		{token: "all", args: "mary --within 0101000000000000/16", want: "No gateway has", code: exitNotFound},
		{token: "all", args: "mary", cutOff: true, want: "cut off", lines: 1, code: exitRetry},
		{token: "all", args: "mary", unwatched: true, want: "--picture 0/0", code: exitRetry},
		{token: "all", want: "give part of a name", code: exitUsage},
		{token: "all", args: "\u200b", want: "is empty", code: exitUsage},
	} {
		t.Setenv("FERNMOOR_TOKEN", c.token)
		fleet := directorytest.NewFake(2, perFeeder)
		fleet.Partitioned, fleet.Full = c.cutOff, c.unwatched
		fleet.Profiles[directorytest.FeederID(2, 1)] = fernmoor.Profile{Name: "St Mary’s Road", Tags: []string{"fw=2"}}
		server := httptest.NewServer(api.Handler(api.Config{Directory: fleet, Callers: func() access.List { return callers }}))
		var out, remarks strings.Builder
		code := run(t.Context(), append([]string{"find", "--api", server.URL}, strings.Fields(c.args)...), &out, &remarks)
		server.Close()
		if code != c.code || strings.Count(out.String(), "\n") != c.lines || !strings.Contains(out.String()+remarks.String(), c.want) {
			t.Errorf("%+v: exit %d, %.200s%s", c, code, &out, &remarks)
		}
	}
}
