//go:build unix

package main

import (
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// The fleet is two pages, so an embedded gateway collects the second for the agent.
func TestStatusOfAPrefixNamesThoseThatDiffer(t *testing.T) {
	t.Parallel()
	fleet, fresh := nodetest.Fleet(t, 48, node.Config{}), fernmoor.NewKey()
	for i, n := range fleet {
		if i != 3 && i != 45 {
			must(t, n.SetKeys([]fernmoor.Key{nodetest.Key(t), fresh}))
		}
	}
	p := newProcess(t, nodetest.Key(t), fresh).start(t, 1, nil, "--seed", fleet[0].Address().String())
	p.await(t, "GET /readyz", "", "ready")
	ask := func(args ...string) string {
		output, err := program(t, nil, append([]string{"status", "--api", p.API}, args...)...).Output()
		must(t, err)
		return strings.Join(strings.Fields(string(output)), " ")
	}
	old, both := node.Fingerprint(nodetest.Key(t)), node.Fingerprint(nodetest.Key(t))+","+node.Fingerprint(fresh)
	whole := ask("0/0")
	for _, c := range []struct{ got, want string }{
		{whole, fmt.Sprintf("49 answered 0 did not answer 49 version %s 47 keys %s 2 keys %s", build.Version(), both, old)},
		{whole, fmt.Sprintf("With keys %s: 0000000000000040 00000000000002e0", old)},
		{ask("0/56", "--json"), fmt.Sprintf(`{"status":"complete","answered":16,"versions":[{"value":%q,"count":16}],`+
			`"keys":[{"value":%q,"count":15},{"value":%q,"count":1,"ids":["0000000000000040"]}]`, build.Version(), both, old)},
	} {
		if !strings.Contains(c.got, c.want) {
			t.Errorf("got  %s\nwant %s", c.got, c.want)
		}
	}
}
