package model

import (
	"flag"
	"strings"
	"testing"
)

var deep = flag.Bool("deep", false, "also search the fleets with millions of states, which takes minutes and 4 GB")

// line reads the roles from their initials.
func line(initials string) (roles []Role) {
	for _, initial := range initials {
		roles = append(roles, Role(strings.IndexRune("LMN", initial)))
	}
	return roles
}

type search struct {
	name string
	Fleet
	Rules
}

var oneSide = Rules{OneSideAdmits: true}

var quickSearches = []search{
	{"both flanks die, and a notice is lost", Fleet{Roles: line("LMNML"), Crashes: 2, Losses: 1}, Rules{}},
	{"both flanks die, and one side admits", Fleet{Roles: line("LMNML"), Crashes: 2}, oneSide},
	{"a flank and its heir die", Fleet{Roles: line("LMMNL"), Crashes: 2}, oneSide},
	{"two joiners, of which one dies", Fleet{Roles: line("LNNL"), Crashes: 1}, oneSide},
	{"the last gateway restarts, and one joins beyond it", Fleet{Roles: line("LMN"), Crashes: 1, Restarts: 1}, Rules{}},
	{"a notice is lost beyond the last gateway", Fleet{Roles: line("LMN"), Crashes: 1, Losses: 1}, Rules{}},
}

var deepSearches = []search{
	{"two joiners, and a notice is lost", Fleet{Roles: line("LNNL"), Crashes: 1, Losses: 1}, Rules{}},
	{"two joiners, and their granter dies", Fleet{Roles: line("LMNNL"), Crashes: 1}, oneSide},
	{"a restart, and one side admits", Fleet{Roles: line("LMNL"), Crashes: 1, Restarts: 1}, oneSide},
	{"a restart, and a notice is lost", Fleet{Roles: line("LMNL"), Crashes: 1, Restarts: 1, Losses: 1}, Rules{}},
}

func mustBeSafe(t *testing.T, searches []search) {
	for _, s := range searches {
		t.Run(s.name, func(t *testing.T) {
			result := Check(s.Fleet, s.Rules)
			t.Logf("%d states", result.States)
			if result.Counterexample != nil {
				t.Fatalf("a false denial:\n%s", strings.Join(result.Counterexample, "\n"))
			}
			if !result.Joins || !result.Denies {
				t.Errorf("it is safe by doing nothing: %+v", result)
			}
		})
	}
}

func mustFail(t *testing.T, searches []search) {
	for _, s := range searches {
		t.Run(s.name, func(t *testing.T) {
			result := Check(s.Fleet, s.Rules)
			if result.Counterexample == nil {
				t.Fatalf("no false denial in %d states", result.States)
			}
			t.Log(strings.Join(result.Counterexample, "; "))
		})
	}
}

func TestNoAcknowledgedGatewayIsDenied(t *testing.T) {
	if mustBeSafe(t, quickSearches); *deep {
		mustBeSafe(t, deepSearches)
	}
}

// The fleet is that of the first quick search, which is safe with all of them.
func TestEachSafeguardIsNeeded(t *testing.T) {
	fleet := quickSearches[0].Fleet
	mustFail(t, []search{
		{"the arrival", fleet, Rules{NoArrival: true}},
		{"the wait for publishing", fleet, Rules{NoPublishing: true}},
		{"the wait for those between", fleet, Rules{NoVerdictWait: true}},
		{"a claim from each side", fleet, Rules{OneClaimDenies: true}},
	})
}

// These are the limits of the protocol as it is. Should one become safe, the docs can promise more.
func TestEachAssumptionIsNeeded(t *testing.T) {
	mustFail(t, []search{
		{"no two notices are lost", Fleet{Roles: line("LMNML"), Crashes: 2, Losses: 2}, Rules{}},
		{"none is lost where one side admits", Fleet{Roles: line("LMNML"), Crashes: 2, Losses: 1}, oneSide},
		{"both sides admit there", Fleet{Roles: line("LNN"), Crashes: 1}, oneSide},
		{"an arrival finds the dead heirs too", Fleet{Roles: line("LMMNL"), Crashes: 2}, Rules{OneSideAdmits: true, NearestOnly: true}},
		{"a dead granter's witnesses are told in time", Fleet{Roles: line("LMNNL"), Crashes: 1}, Rules{OneSideAdmits: true, SilentGranter: true}},
		{"the hold-down is long enough", Fleet{Roles: line("LMNML")}, Rules{HastyHoldDown: true}},
	})
}
