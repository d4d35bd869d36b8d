package replacement

import (
	"errors"
	"fmt"
	"testing"

	"fernmoor.example/fernmoor/directory"
)

func TestTheNextStepWaitsForTheLastGateway(t *testing.T) {
	setups := map[rune]directory.Setup{
		'k': {},
		'1': {Issuer: "old", Trusts: []string{"old"}},
		'r': {Issuer: "old", Trusts: []string{"old", "new"}},
		'2': {Issuer: "old", Trusts: []string{"new", "old"}},
		'?': {Trusts: []string{"new", "old"}},
		'4': {Issuer: "new", Trusts: []string{"new", "old"}},
		'5': {Issuer: "new", Trusts: []string{"new"}},
	}
	for _, c := range []struct {
		// gateways has a letter for each setup, or a dash for one that does not answer.
		gateways           string
		takenOver, trimmed bool
		want               string
	}{
		{"11", false, false, "2 0 []"},
		{"1-", false, false, "2 0 [1 no_answer]"},
		{"2k", false, false, "3 2 [1 no_certificate]"},
		{"21r", false, false, "3 2 [1 lacks_new_authority 2 lacks_new_authority]"},
		{"22", false, false, "3 0 []"},
		{"24", false, false, "3 0 []"},
		{"21", true, false, "4 2 [1 lacks_new_authority]"},
		{"2-", true, false, "4 0 [1 no_answer]"},
		{"42?", true, false, "5 4 [1 old_certificate 2 unknown_issuer]"},
		{"44", true, false, "5 0 []"},
		{"452", true, true, "5 4 [2 old_certificate]"},
		{"45", true, true, "0 5 [0 trusts_old_authority]"},
		{"55", true, false, "0 5 []"},
		{"5-", true, true, "0 0 [1 no_answer]"},
		{"55", false, true, "0 0 []"},
	} {
		facts := Facts{Staying: []string{"new"}, Issuer: "new", TakenOver: c.takenOver}
		if !c.trimmed {
			facts.Replaced = []string{"old"}
		}
		for i, letter := range c.gateways {
			if facts.Expected = append(facts.Expected, directory.ID(i)); letter != '-' {
				facts.Health.Gateways = append(facts.Health.Gateways, directory.GatewaySetup{ID: directory.ID(i), Setup: setups[letter]})
			}
		}
		report, err := Judge(facts)
		var obstacles []any
		for _, o := range report.NotReady {
			obstacles = append(obstacles, int(o.ID), o.Reason)
		}
		got := fmt.Sprint(report.Next, report.Finish, obstacles)
		if err != nil || got != c.want || report.Ready != (len(obstacles) == 0 && report.Finish == None) {
			t.Errorf("%+v: got %s, ready: %t, %v", c, got, report.Ready, err)
		}
	}
}

func TestAReportThatMayLackGatewaysIsNotReady(t *testing.T) {
	done := []directory.GatewaySetup{{Setup: directory.Setup{Trusts: []string{"new"}}}}
	for _, health := range []directory.Health{{Partitioned: true}, {Unlisted: []directory.Stretch{{}}}, {Unanswered: []directory.ID{1}}} {
		health.Gateways = done
		if report, _ := Judge(Facts{Staying: []string{"new"}, Health: health}); report.Ready {
			t.Errorf("%+v is ready", health)
		}
	}
	done[0].Trusts = []string{"newer", "new"}
	if _, err := Judge(Facts{Staying: []string{"new"}, Health: directory.Health{Gateways: done}}); !errors.Is(err, ErrOlderAuthority) {
		t.Errorf("the older authority's folder gives %v", err)
	}
}

func TestNoStepIsReadyWhileAKeyFileIsInUse(t *testing.T) {
	health := directory.Health{
		Gateways: []directory.GatewaySetup{{ID: 1, Setup: directory.Setup{Trusts: []string{"new", "old"}}}},
		Warnings: []directory.Group{{Value: "fleet_key_in_use", IDs: []directory.ID{1}}},
	}
	if report, _ := Judge(Facts{Staying: []string{"new"}, Replaced: []string{"old"}, Health: health}); report.Ready {
		t.Errorf("got %+v", report)
	}
}
