package main

import (
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// play gives a feeder of 8 gateways, with reclosers at 1, 3 and 7, a script. That has the watch's events as KIND[NUMBER], and what
// befalls the fleet: dieNUMBER, cut, heal, repairing and repaired. It returns each report of a loss as the last digits of the gateway and of the recloser.
func play(t *testing.T, script string) string {
	fleet := directorytest.NewFake(1, 8)
	for _, number := range []int{1, 3, 7} {
		fleet.Profiles[directorytest.FeederID(1, number)] = fernmoor.Profile{Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"recloser"}}
	}
	var printed strings.Builder
	f, all := newFeeder(&printed), fernmoor.Prefix(0, 0)
	for word := range strings.FieldsSeq("synced " + script) {
		kind, id := strings.TrimRight(word, "12345678"), directorytest.FeederID(1, int(word[len(word)-1]-'0'))
		event := fleet.Event(fernmoor.EventKind(kind), fernmoor.Peer{ID: id})
		switch event.Partitioned = fleet.Partitioned; kind {
		case "die":
			fleet.Silence(id)
		case "cut", "heal":
			fleet.Partitioned = kind == "cut"
		case "repairing":
			fleet.Repairing = []fernmoor.Range{all}
		case "repaired":
			fleet.Repairing = nil
		case "left":
			event.Kind, event.Reason = fernmoor.EventDown, "left"
		}
		if f.note(event) {
			f.survey(fleet.Stream(t.Context(), fernmoor.StreamRequest{Range: all, Tags: []string{"recloser"}}))
		}
	}
	var reports []string
	for _, match := range regexp.MustCompile(`(\d) is gone: .* recloser \d+(\d), DNP3 at 10.0.0.\d:20000`).FindAllStringSubmatch(printed.String(), -1) {
		reports = append(reports, match[1]+":"+match[2])
	}
	return strings.Join(reports, " ")
}

func TestOnlyACleanVerdictReportsALossAndOnlyOnce(t *testing.T) {
	for script, want := range map[string]string{
		"die5 suspect5 down5 heartbeat":                  "5:3 5:7",
		"die3 die5 down5 down3":                          "5:1 5:7 3:1 3:7",
		"suspect5 down5 up5":                             "",
		"die5 left5":                                     "",
		"stale die5 down5":                               "",
		"stale die5 down5 synced":                        "5:3 5:7",
		"repairing die5 suspect5 heartbeat":              "",
		"repairing die5 suspect5 repaired":               "5:3 5:7",
		"cut die5 down5 stale synced":                    "",
		"cut down5 stale synced stale heal up5 synced":   "",
		"cut die5 down5 stale synced stale heal synced":  "5:3 5:7",
		"cut stale synced stale heal synced die3 down3 ": "3:1 3:7",
	} {
		if got := play(t, script); got != want {
			t.Errorf("%s: got %q, want %q", script, got, want)
		}
	}
}

func TestARecloserWithNoAddressIsPassedOver(t *testing.T) {
	line := func(state fernmoor.State, id fernmoor.ID, address netip.AddrPort) fernmoor.Line {
		profile := fernmoor.Profile{Ports: map[string]uint16{"dnp3": 20000}}
		return fernmoor.Line{State: state, Gateway: fernmoor.Record{Peer: fernmoor.Peer{ID: id, Address: address}, Profile: profile}}
	}
	var printed strings.Builder
	f, pole := newFeeder(&printed), netip.MustParseAddrPort("10.0.0.1:7470")
	f.missing[3] = false
	f.survey(func(yield func(fernmoor.Line, error) bool) {
		_ = yield(line("up", 1, pole), nil) && yield(line("up", 2, netip.AddrPort{}), nil) && yield(line("down", 3, pole), nil)
	})
	if !strings.HasSuffix(printed.String(), "0001, DNP3 at 10.0.0.1:20000\n") {
		t.Errorf("got %q", &printed)
	}
}
