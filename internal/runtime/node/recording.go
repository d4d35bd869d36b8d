package node

import (
	"math/rand/v2"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// This file drives the recorder, which decides what is saved and when. It runs under the node's mutex, and each piece of its work in a goroutine.

// recording is under the node's mutex.
type recording struct {
	*recorder.Recorder
	// alarm rings at alarmAt.
	alarm   *time.Timer
	alarmAt base.Time
}

// host is the node as the recorder sees it.
type host Node

func (h *host) Core() *gateway.Gateway { return h.core }

func (h *host) Situation() recorder.Situation {
	n := (*Node)(h)
	s := recorder.Situation{
		Paused: n.paused, Leaving: n.closing || n.rejoin != nil, Gasping: n.afterGoodbyes != nil, Starved: n.starved(),
		Loading: n.Recalling(), Remembers: n.remembers, Inventoried: n.memory.inventoried,
	}
	if d := n.heritage.doubted(); d != nil {
		s.Doubted = &recorder.Doubted{Roster: d.roster, Retirements: n.retirements()}
	}
	return s
}

func (n *Node) startRecorder(config Config) {
	hasFolder := config.DataDir != ""
	n.recording.Recorder = recorder.New(recorder.Config{
		Host: (*host)(n), Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), HasFolder: hasFolder, Shared: hasFolder && !config.SkipLock,
	})
	n.recording.alarm, n.recording.alarmAt = time.AfterFunc(time.Hour, n.runRecorder), base.Never
	n.recording.alarm.Stop()
}

// record gives the recorder an input, under the node's mutex.
func (n *Node) record(in recorder.Input) {
	n.recording.Step(clock.Now(), in)
	n.setRecorderAlarm()
}

// report is record for one who does not hold the mutex.
func (n *Node) report(in recorder.Input) { n.turn(func() { n.record(in) }) }

func (n *Node) setRecorderAlarm() {
	r := &n.recording
	at := r.WakeAt()
	if at < r.alarmAt && !n.stopped {
		r.alarmAt = at
		r.alarm.Reset(at - clock.Now())
	}
}

func (n *Node) runRecorder() {
	n.turn(func() {
		ready := n.recording.Ready(n.now)
		n.recording.alarmAt = base.Never
		n.setRecorderAlarm()
		if ready.SavePeers {
			go n.savePeers(n.starved())
		}
		if ready.Sightings != nil {
			go n.saveSightings(*ready.Sightings)
		}
		if ready.Tick != nil {
			n.beginTick(*ready.Tick)
		}
		if ready.SaveRecord != nil {
			go func() { _ = n.saveRecord(*ready.SaveRecord, false, nil) }() // It is logged.
		}
	})
}
