package leafsearch

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestTheRuleForNotFound(t *testing.T) {
	const now = time.Hour
	said := map[string]word{
		"sure":    {saidAt: now, sure: true},
		"unsure":  {saidAt: now},
		"old":     {saidAt: now - safety.WordLasts, sure: true},
		"calls":   {saidAt: now, state: wire.Calling, boot: 1},
		"calls2":  {saidAt: now, state: wire.Calling, boot: 2},
		"metered": {saidAt: now, state: wire.Metered, boot: 1},
		"gasp":    {saidAt: now, state: wire.GaveUp, boot: 1, sure: true, justLeft: true},
		"goodbye": {saidAt: now, state: wire.GaveUp, boot: 1, sure: true},
	}
	// The first two hosts are one site, and the last two the other.
	hosts := []skipplus.ID{
		hostid.Reserved.From, hostid.Reserved.From + 2, hostid.Reserved.From + 1, hostid.Reserved.From + 3,
	}
	ranking := hostid.Rank(7, hosts)
	for story, want := range map[string]verdict{
		"sure sure unsure unsure":      absent,
		"sure sure missing missing":    absent,
		"sure sure unsure awaited":     open,
		"sure sure late late":          absent,
		"sure unsure sure late":        open,
		"sure old unsure unsure":       open,
		"sure unsure sure missing":     unsure,
		"missing missing missing sure": unsure,
		"sure sure calls missing":      held,
		"sure sure metered unsure":     metered,
		"sure sure metered awaited":    open,
		"goodbye sure awaited awaited": open,
		"gasp sure awaited awaited":    absent,
		"gasp unsure sure awaited":     open,
		"gasp sure calls2 awaited":     held,
		"goodbye sure calls missing":   absent,
		"goodbye sure calls2 missing":  held,
		"goodbye calls unsure missing": unsure,
	} {
		var all words
		missing, late := map[skipplus.ID]bool{}, map[skipplus.ID]bool{}
		for i, name := range strings.Fields(story) {
			if w, spoke := said[name]; spoke {
				w.host = hosts[i]
				all = append(all, w)
			}
			missing[hosts[i]], late[hosts[i]] = name == "missing", name == "late"
		}
		waitedFor := func(host skipplus.ID, briefly bool) bool { return !missing[host] && (!briefly || !late[host]) }
		if got := all.judge(now, &ranking, waitedFor); got != want {
			t.Errorf("%s: verdict %d, want %d", story, got, want)
		}
	}
}
