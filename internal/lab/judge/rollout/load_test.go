package rollout

import (
	"errors"
	"io"
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func TestOnlyARestartExcusesAnAbsence(t *testing.T) {
	s := &site{Gateway: scenario.Gateway{ID: 7}, ip: netip.MustParseAddr("127.0.0.7")}
	right, shifted := fernmoor.Peer{ID: 7, Address: s.at(listenPort)}, fernmoor.Peer{ID: 7, Address: s.at(listenPort + 1)}
	for name, c := range map[string]struct {
		before, after uint32
		found         []fernmoor.Peer
		err, want     error
	}{
		"found":                {found: []fernmoor.Peer{right}},
		"at the wrong address": {found: []fernmoor.Peer{shifted}, want: ErrWrong},
		"denied":               {want: ErrDenied},
		"denied once back":     {before: 2, after: 2, want: ErrDenied},
		"restarting":           {before: 1, after: 1},
		"restarted meanwhile":  {after: 2},
		"refused":              {before: 1, after: 1, err: io.EOF, want: ErrUnanswered},
	} {
		s.turns.Store(c.before)
		truth := truthOf([]*site{s}, fernmoor.Range{To: 9})
		s.turns.Store(c.after)
		if got := truth.judge(c.found, c.err); !errors.Is(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
