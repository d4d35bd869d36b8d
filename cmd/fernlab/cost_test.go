package main

import (
	"regexp"
	"strings"
	"testing"
)

func testCost(t *testing.T, p programs) {
	run := p.start(t, "cost", "--gateways", "12", "--window", "2s", "--center")
	run.succeed(t)
	for _, figure := range []string{"calm_cpu_us_per_s", "storm_plain_cpu_us_per_s", "http_lookups_per_cpu_s", "center_http_cpu_us", "center_batch_cpu_us", "center_dns_cpu_us"} {
		if !regexp.MustCompile(`(?m)^` + figure + ` +[1-9][\d.]*$`).MatchString(run.output.String()) {
			t.Errorf("there is no %s in\n%s", figure, run.output.String())
		}
	}
}

func testCenter(t *testing.T, p programs) {
	loads := []string{"tls", "absent", "feeders", "client", "listing", "field", "storm", "restart"}
	run := p.start(t, "center", "--gateways", "20", "--certificates", "--window", "2s", "--rates", "100", "--connections", "4", "--loads", strings.Join(loads, ","))
	run.succeed(t)
	for _, load := range loads {
		if !regexp.MustCompile(`(?m)^` + load + ` +\d+ +\d+ `).MatchString(run.output.String()) {
			t.Errorf("there is no row for %s in\n%s", load, run.output.String())
		}
	}
}

func testWaits(t *testing.T, p programs) {
	run := p.start(t, "waits", "--gateways", "12", "--samples", "2", "--bare")
	run.succeed(t)
	for _, line := range []string{`lookup( +[\d.]+, \d+ \(2\)){4}`, `batch of 5,000( +[\d.]+, \d+ \(1\)| +-){4}`, `.* 0 requests had no definite answer.`} {
		if !regexp.MustCompile(`(?m)^` + line + `$`).MatchString(run.output.String()) {
			t.Errorf("no line matches %s in\n%s", line, run.output.String())
		}
	}
}
