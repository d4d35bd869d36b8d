//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

var legendLabel = regexp.MustCompile(`\{\{\w+\}\}`)

// plot returns a line for each series of a query, with its legend and value.
func (p *process) plot(t *testing.T, query, legend string) (lines string) {
	_, body := send(plainClient, p.request(t, "GET /api/v1/query?query="+url.QueryEscape(query), ""))
	var reply struct {
		Error string
		Data  struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if json.Unmarshal([]byte(body), &reply) == nil && reply.Error != "" {
		t.Fatalf("%s: %s", query, reply.Error)
	}
	for _, series := range reply.Data.Result {
		name := legendLabel.ReplaceAllStringFunc(legend, func(label string) string { return series.Metric[strings.Trim(label, "{}")] })
		lines += fmt.Sprintf("%s=%s\n", name, series.Value[1])
	}
	return lines
}

// scrapeWithPrometheus starts one that has some rules, and this agent as its only target.
func (p *process) scrapeWithPrometheus(t *testing.T, rules string) *process {
	const form = "{global: {evaluation_interval: 1s}, rule_files: [%q], scrape_configs: [{job_name: fernmoor, scrape_interval: 1s, static_configs: [{targets: [%q]}]}]}"
	prometheus := &process{API: nodetest.LastingAddress()}
	settings := p.write(t, "prometheus.yml", fmt.Sprintf(form, p.write(t, "rules.yml", rules), p.API))
	prometheus.Cmd = exec.CommandContext(t.Context(), "prometheus", "--config.file", settings, "--storage.tsdb.path", p.path("series"), "--web.listen-address", prometheus.API)
	must(t, prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() })
	return prometheus
}

// The rules' waits are left out here, and tested with promtool.
func TestOneControlCenterRaisesTheAlertsOfTheField(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not on PATH")
	}
	t.Parallel()
	old, fresh := nodetest.Key(t), fernmoor.NewKey()
	fleet := nodetest.Fleet(t, 3, node.Config{Keys: []fernmoor.Key{old, fresh}})
	troubled := nodetest.Start(t, node.Config{ID: 0x99, Keys: []fernmoor.Key{fresh, old}, Seeds: nodetest.Seeds(fleet...), Troubles: func() []base.Warning {
		return []base.Warning{
			{Code: base.WarnDuplicateID}, {Code: base.WarnPartitioned}, {Code: base.WarnLossyLink},
			{Code: base.WarnWrongKey}, {Code: node.WarnCrashLoop}, {Code: node.WarnCannotSave},
		}
	}})
	nodetest.AwaitFound(t, fleet[0], troubled)
	center := newProcess(t, old, fresh).start(t, 1, nil, "--picture", "0/0", "--seed", fleet[0].Address().String())
	center.awaitDark(t, "0")
	must(t, fleet[2].Close())
	rules, err := os.ReadFile("../../docs/alerts.yml")
	must(t, err)
	atOnce := strings.NewReplacer(" for: ", " # for: ", ":1m]", ":1s]").Replace(string(rules))
	prometheus := center.scrapeWithPrometheus(t, atOnce)
	for name := range strings.FieldsSeq("GatewaysDark ManyGatewaysDark FleetDuplicateID FleetCannotSave FleetCrashLoop Outsider KeyRotationUnfinished FleetPartitioned FleetTrouble") {
		nodetest.Eventually(t, name+" fires", func() bool {
			return prometheus.plot(t, `ALERTS{alertstate="firing",alertname="Fernmoor`+name+`"}`, "") != ""
		})
	}
}

func TestTheDashboardShowsAFleetThroughARealPrometheus(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not on PATH")
	}
	t.Parallel()
	const north = `N"ö\n},x="` + "\u200b北"
	var fleet []*node.Node
	for i, name := range []string{north, north, "South", "South"} {
		config := node.Config{ID: fernmoor.ID(1+i/2)<<56 | 1<<48 | fernmoor.ID(i), Profile: profile.Profile{Name: fmt.Sprint(name, " ", i)}, Seeds: nodetest.Seeds(fleet...)}
		if i == 3 {
			config.Troubles = func() []base.Warning { return []base.Warning{{Code: node.WarnExposedSecret}} }
		}
		fleet = append(fleet, nodetest.Start(t, config))
	}
	agent := newProcess(t, nodetest.Key(t))
	agent.start(t, 0x0201000000000009, nil, "--picture", "0/0", "--seed", fleet[0].Address().String())
	agent.await(t, "GET /metrics", "", `{district="0200000000000000/8",state="running"} 3`)
	agent.await(t, "GET /metrics", "", "fernmoor_fleet_versions{")
	must(t, fleet[1].Close())

	prometheus := agent.scrapeWithPrometheus(t, "")

	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("../../docs/dashboard.json")
	must(t, err)
	must(t, json.Unmarshal(text, &dashboard))
	wanted := map[string]string{
		"Dark": "=1\n", "Running": "=4\n", "Retired": "=0\n", "List is complete": "=1\n", "Survey is complete": "=1\n",
		"Dark by district": north + " 0100000000000000/8=1\n", "Share that is dark": north + " 0100000000000000/8=0.5\nSouth 0200000000000000/8=0\n",
		"Versions": "0.", "Warnings": string(node.WarnExposedSecret) + "=1\n", "Requests at this agent": "refused at once=0\n", "Budget used by this agent": "used=0.",
	}
	variables := strings.NewReplacer("$instance", agent.API, "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		want, known := wanted[panel.Title]
		nodetest.Eventually(t, panel.Title+" shows "+want, func() bool {
			var lines strings.Builder
			for _, target := range panel.Targets {
				plotted := prometheus.plot(t, variables.Replace(target.Expr), target.LegendFormat)
				if lines.WriteString(plotted); plotted == "" {
					return false
				}
			}
			return known && strings.Contains(lines.String(), want)
		})
	}
}
