//go:build unix

package main

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

func (p *process) replay(t *testing.T, request fernmoor.HistoryRequest) (events []fernmoor.StoredEvent, failure error) {
	agent, err := client.New(client.Config{Address: p.API})
	must(t, err)
	defer agent.Close()
	for event, err := range agent.History(t.Context(), request) {
		if err != nil {
			return events, err
		}
		events = append(events, event)
	}
	return events, nil
}

func (p *process) history(t *testing.T) []fernmoor.StoredEvent {
	events, err := p.replay(t, fernmoor.HistoryRequest{})
	must(t, err)
	return events
}

func TestAnOutageThatNoClientSawCanBeReplayed(t *testing.T) {
	t.Parallel()
	s := startStation(t)
	before := s.history(t)
	must(t, s.fleet[3].Close())
	s.awaitDark(t, "1")
	s.revive(t, 3)
	s.awaitDark(t, "0")
	must(t, s.fleet[4].Close())
	s.awaitDark(t, "1")
	s.stop(t)
	s.startAgain(t)
	s.awaitDark(t, "1")

	request := fernmoor.HistoryRequest{After: before[len(before)-1].Cursor, Ranges: []fernmoor.Range{{From: 0x40, To: 0x40}}}
	if events, err := s.replay(t, request); err != nil || len(events) < 3 || events[0].Kind != "down" || events[1].Kind != "up" || events[2].Kind != "gap" {
		t.Errorf("got %+v, %v", events, err)
	}
	if _, err := s.replay(t, fernmoor.HistoryRequest{After: "3-00000000"}); !errors.Is(err, fernmoor.ErrCursorGone) {
		t.Errorf("another agent's cursor: %v", err)
	}
	s.outageSays(t, "--history", 0, `START.*\n.* \d+s  left +0+40 .*\n.*still dark +~\d+s  left +0+50 .*\nOutages: 2. Still dark: 1`)
	s.outageSays(t, "--history --csv 40", 0, `kept_running,outage\n0x0+40,,127[^,]*,left,20[^,]*Z,20[^,]*Z,[\d.]+,up,true,,false,false,0+40-\w{8}-0\n$`)
	s.outageSays(t, "--history --json --since 0s", 0, `^\{"outages":\[\{"gateway":\{"id":"0+50"[^\]]*\],"gaps":\[\],"complete":true\}`)
	s.outageSays(t, "--history 0/0", 3, `Outages: 2`)
	s.outageSays(t, "--history ff00000000000000/8", 2, `^$`)
	s.outageSays(t, "--history --since 7d", 0, `still dark`)
	s.outageSays(t, "--history --since yesterday", 2, `^$`)
}
