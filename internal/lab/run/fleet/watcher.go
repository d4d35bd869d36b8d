package fleet

import (
	"context"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

var newsOf = map[fernmoor.EventKind]record.News{
	fernmoor.EventUp: record.Up, fernmoor.EventSuspect: record.Suspect, fernmoor.EventDown: record.Silent,
	fernmoor.EventSynced: record.Synced, fernmoor.EventStale: record.Stale,
}

// startWatcher records the events of a gateway's watch, if the scenario gives it one, for as long as its life and the record last.
func (p *Player) startWatcher(m *member, l *life) {
	ranges := p.scenario.Watches[m.ID]
	if len(ranges) == 0 || p.recorder == nil {
		return
	}
	l.watch.writeNews(record.Watched{News: record.Begun})
	go func() {
		l.Watch(context.Background(), ranges, func(event fernmoor.Event) {
			news, known := newsOf[event.Kind]
			if event.Reason == "left" || event.Reason == "power" {
				news = record.Left
			}
			if known {
				peer := scenario.Pointer{ID: event.Gateway.ID, Slot: p.layout.Slot(event.Gateway.Address)}
				l.watch.writeNews(record.Watched{News: news, Peer: peer, Partitioned: event.Partitioned})
			}
		})
		if !l.stopped.Load() {
			l.watch.writeNews(record.Watched{News: record.Stale}) // the stream has broken
		}
	}()
}

func (w *watch) writeNews(event record.Watched) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.recorder != nil {
		event.At, event.Gateway = w.recorder.now(), w.id
		w.recorder.Write(event)
	}
}
