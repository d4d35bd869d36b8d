package veto

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

func TestEachSignGetsItsDeadlineAndReason(t *testing.T) {
	const second, deadline = time.Second, safety.HoldDeadline
	slowWord := evidence{sign: wordOfALoss, trip: 3 * second, crossing: &crossing{livedAt: 4 * second}}
	for name, c := range map[string]struct {
		evidence
		news
		want ruling
	}{
		"a slow suspect":           {evidence{sign: slowSuspect, trip: second}, noNews, ruling{hold{0, 5500 * time.Millisecond, false}, base.HoldSlowSuspect, false}},
		"the same among the quick": {evidence{sign: slowSuspect, trip: second, quickLinks: true}, noNews, ruling{hold{0, 5500 * time.Millisecond, true}, base.HoldSlowSuspect, false}},
		"a weak gateway's":         {evidence{sign: slowSuspect, trip: second, weak: true, healing: true}, noNews, ruling{hold{0, 5500 * time.Millisecond, false}, base.HoldSlowSuspect, true}},
		"a quick witness":          {evidence{sign: accusedSuspect, quickLinks: true}, noNews, ruling{}},
		"word of another":          {evidence{sign: accusedSuspect, quickLinks: true, hasWord: true}, noNews, ruling{hold{0, safety.VetoLasts, true}, base.HoldWordAcross, false}},
		"a block that has grown":   {evidence{sign: accusedSuspect, quickLinks: true, grown: true}, noNews, ruling{hold{0, deadline, false}, base.HoldGrownBlock, false}},
		"slow word, and no news":   {slowWord, noNews, ruling{hold{0, deadline, false}, base.HoldSlowCrossing, false}},
		"slow word, news awaited":  {slowWord, newsAwaited, ruling{hold{0, deadline + retellAfter, false}, base.HoldSlowCrossing, false}},
		"slow word, with news":     {slowWord, newsCome, ruling{hold{0, 12 * second, false}, base.HoldSlowCrossing, false}},
		"a way":                    {evidence{sign: trafficBetweenSides}, noNews, ruling{hold{0, safety.VetoLasts, false}, base.HoldAsWay, false}},
		"a way in a heal":          {evidence{sign: trafficBetweenSides, healing: true}, noNews, ruling{}},
		"a sign that is too old":   {evidence{sign: trafficBetweenSides, now: safety.VetoLasts}, noNews, ruling{}},
	} {
		if got := rule(&c.evidence, func(base.Time) news { return c.news }); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
