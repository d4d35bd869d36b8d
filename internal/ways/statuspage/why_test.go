package statuspage_test

import "testing"

func TestADarkGatewayLeadsToWhyItIs(t *testing.T) {
	g := startGrid(t, "--picture", "0/0")
	p := g.open("#watch 0/0")
	p.sees("", "result", "13 of 13 reachable")
	id := g.feeders[2][1].Status().ID.String()
	p.find("why "+id, "It is not absent")
	g.must(g.feeders[2][0].Close())
	g.must(g.feeders[2][1].Close())
	p.find(id, "Why is it not found?")
	p.click(`#result a[href*="why"]`)
	for _, want := range []string{"Cause: stopped (of its last known run)", "Coldwater R2", "It said goodbye", "Heard by", "1 running, 1 dark. Fell silent with it: 1."} {
		p.sees("why-stopped", "result", want)
	}
	p.find("why 0002000100000bad", "Never seen")
	p.find("why 12345678901234567", "Cannot ask that")
}

func TestAClaimAndAGuessAreShownAsSuch(t *testing.T) {
	p, _ := openPage(t)
	p.find("why 0101000000000bad", "Cause not known")
	for _, want := range []string{"Only a claim: A caller claimed its id", "Guesses, which are not proved", "Wrong authority?", "Weak signal?"} {
		p.sees("why-guesses", "result", want)
	}
}
