package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// play gives a feeder of 8 gateways, with reclosers at 1, 3 and 7, a script: events as KIND[NUMBER][!marked], and waits.
// It returns each report as the last digits of the gateway and of the recloser.
func play(script string) string {
	fleet := directorytest.NewFake(1, 8)
	for _, number := range []int{1, 3, 7} {
		fleet.Profiles[directorytest.FeederID(1, number)] = fernmoor.Profile{Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"recloser"}}
	}
	events := func(yield func(fernmoor.Event, error) bool) {
		for word := range strings.FieldsSeq("up1 up3 up5 up7 synced " + script) {
			parts := regexp.MustCompile(`^([a-z]*)(\d?)(!?)`).FindStringSubmatch(word)
			event := fernmoor.Event{Kind: fernmoor.EventKind(parts[1])}
			if wait, err := time.ParseDuration(word); err == nil {
				time.Sleep(wait)
				event.Kind = fernmoor.EventHeartbeat
			} else if parts[2] != "" {
				event = fleet.Event(event.Kind, fleet.Members[parts[2][0]-'1'])
			}
			if event.Partitioned = parts[3] != ""; event.Kind == "left" {
				event.Kind, event.Reason = fernmoor.EventDown, "left"
			}
			yield(event, nil)
		}
	}
	var printed strings.Builder
	f := newFeeder(&printed)
	for event, err := range fernmoor.DownAfter(downAfter, events) {
		if err != nil {
			return err.Error()
		}
		f.note(event)
	}
	var reports []string
	for _, match := range regexp.MustCompile(`(\d) is gone: .* recloser \d+(\d), DNP3 at 10.0.0.\d:20000`).FindAllStringSubmatch(printed.String(), -1) {
		reports = append(reports, fmt.Sprint(match[1], ":", match[2]))
	}
	return strings.Join(reports, " ")
}

func TestOnlyALastingLossOnAWholeListIsReported(t *testing.T) {
	for script, want := range map[string]string{
		"down5 16s 1m":                             "5:3 5:7",
		"down5 down3 16s":                          "5:1 5:7 3:1 3:7",
		"suspect5 down5 4s up5 1m":                 "",
		"left5 1m":                                 "",
		"stale down5 1m":                           "",
		"stale down5 1m synced":                    "5:3 5:7",
		"down5! 1m stale synced! 1m":               "",
		"down5! stale synced! 1m stale up5 synced": "",
		"down5! stale synced! 1m stale synced":     "5:3 5:7",
		"stale synced! down5! stale synced 16s":    "5:3 5:7",
		"down5! 16s down3 16s":                     "3:1 3:7",
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := play(script); got != want {
				t.Errorf("%s: got %q, want %q", script, got, want)
			}
		})
	}
}
