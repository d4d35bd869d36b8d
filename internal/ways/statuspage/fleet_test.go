package statuspage_test

import "testing"

func TestThePageCountsTheFleet(t *testing.T) {
	p := startGrid(t, "--tag", "firmware=2.1").open("")
	p.sees("fleet-own", "about", "Settings")
	p.click("#fleet-count")
	for _, want := range []string{"13 gateways had answered", "Version", "Settings"} {
		p.sees("fleet-health", "fleet-counts", want)
	}
	p.enter("#fleet-tag", "firmware")
	for _, want := range []string{"firmware=2.1", "Without firmware", "and 2 more"} {
		p.sees("fleet-tag", "fleet-counts", want)
	}
	p.enter("#fleet-tag", "firmware=2.1")
	p.sees("fleet-bad-tag", "fleet-counts", "not the name of a tag")
}
