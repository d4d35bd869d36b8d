package coretest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

type table struct {
	wiring    *base.Self
	setting   int
	flag      bool
	forgotten base.Time
	rows      []row
	peers     []*peer
	empty     map[int]absent
}

type row struct{ junked, moved, zeroed int }

type peer struct{ toggled, kept bool }

type absent struct{ value int }

// complaints keeps the first word of each failure.
type complaints struct {
	testing.TB
	names []string
}

func (c *complaints) Errorf(format string, args ...any) {
	c.names = append(c.names, strings.Fields(fmt.Sprintf(format, args...))[0])
}

func TestEachWayOfLeavingAFieldOutIsCaught(t *testing.T) {
	state := table{
		wiring: new(base.Self), setting: 1, forgotten: 1, empty: map[int]absent{0: {value: 1}},
		rows: []row{{1, 1, 1}, {2, 2, 2}}, peers: []*peer{{true, true}, {false, false}},
	}
	got := complaints{TB: t}
	MustScrambleAll(&got, &state, func(s base.Scrambler) {
		state.flag, state.empty = s.Flag(), nil
		state.rows = append(state.rows, row{junked: s.Int(), moved: 1})
		slices.Reverse(state.rows)
		for _, p := range state.peers {
			*p = peer{toggled: s.Flag(), kept: p.kept}
		}
	}, map[string]string{"table.setting": "a setting", "table.gone": "removed long ago"})
	if want := []string{"absent.value", "peer.kept", "row.moved", "row.zeroed", "table.forgotten", "table.gone"}; !slices.Equal(got.names, want) {
		t.Errorf("it names %v, want %v", got.names, want)
	}
}
