package main

import (
	"regexp"
	"testing"
)

func testCost(t *testing.T, p programs) {
	run := p.start(t, "cost", "--gateways", "12", "--window", "2s")
	run.succeed(t)
	for _, figure := range []string{"calm_cpu_us_per_s", "http_lookups_per_cpu_s"} {
		if !regexp.MustCompile(`(?m)^` + figure + ` +[1-9]\d*$`).MatchString(run.output.String()) {
			t.Errorf("there is no %s in\n%s", figure, run.output.String())
		}
	}
}
