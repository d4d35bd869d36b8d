package statuspage_test

import "testing"

func TestOnlyTheGatewaysThatTheDialogNamedAreRetired(t *testing.T) {
	g := startGrid(t, "--token-file", secretFile(t, []byte(token)), "--picture", "0/0")
	p := g.open("#watch 0002000100000000/32")
	p.enter("#token", token)
	p.sees("", "result", "3 of 3 reachable")
	g.must(g.feeders[2][0].Close())
	g.must(g.feeders[2][2].Close())
	p.sees("", "result", "2 gateways dark")
	p.click("[data-change]")
	g.must(g.feeders[2][1].Close())
	p.sees("", "result", "3 gateways dark")
	for _, want := range []string{"these 2 gateways", "Coldwater R1", "Coldwater R3", "The whole fleet"} {
		p.sees("retire-named", "change", want)
	}
	p.click("#change-confirm")
	p.sees("", "change-outcome", "Retired 2 gateways")
	p.sees("", "result", "1 gateway dark")
}
