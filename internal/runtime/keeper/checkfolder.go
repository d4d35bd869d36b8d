package keeper

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

const (
	// So many neighbors are asked, and as many of those that the folder and the fleet both list.
	maxReferees = 8
	// refereeTimeout allows for the slowest link.
	refereeTimeout = 10 * time.Second
)

// folderCheck makes the surveys of a [recorder.FolderCheck] until that ends, or another doubt replaces its own.
type folderCheck struct {
	*recorder.FolderCheck
	k     *Keeper
	doubt *doubt
}

func (k *Keeper) checkFolder(d *doubt) {
	folder := recorder.DoubtedFolder{Tags: d.lineage.Tags, Size: d.size, Stayed: d.stayed}
	k.soon(folderCheck{recorder.NewFolderCheck(k.driver.Clock(), folder), k, d}.survey)
}

func (c folderCheck) survey() {
	k, core := c.k, c.k.driver.Core()
	if k.heritage.doubt != c.doubt {
		return
	}
	status := k.status()
	if !status.Joined || k.driver.Situation().Paused || !core.RosterTrusted() {
		c.judge(recorder.Survey{})
		return
	}
	fleet := core.Roster()
	s := recorder.Survey{Joined: true, Listed: fleet.Known.Len(), CutOff: core.CutOff(), LacksFleet: !c.doubt.stayed && core.MayLackFleet()}
	var neighbors []skipplus.ID
	for _, neighbor := range status.Neighbors {
		neighbors = append(neighbors, neighbor.ID)
	}
	k.driver.Go(func() { // Two large rosters take too long to compare for a turn.
		companions := slices.DeleteFunc(slices.Collect(c.doubt.roster.Known.Within(skipplus.WholeLine)), func(id skipplus.ID) bool {
			return !fleet.Known.Has(id) || id == k.config.ID
		})
		s.Shared = 1 + len(companions)
		k.driver.Turn(func() { c.ask(s, slices.Concat(k.drawReferees(neighbors), k.drawReferees(companions))) })
	})
}

func (k *Keeper) drawReferees(ids []skipplus.ID) []skipplus.ID {
	count := min(len(ids), maxReferees)
	for i := range count {
		j := i + k.config.Random.IntN(len(ids)-i)
		ids[i], ids[j] = ids[j], ids[i]
	}
	return ids[:count]
}

// ask completes a survey with what some gateways say of themselves.
func (c folderCheck) ask(s recorder.Survey, referees []skipplus.ID) {
	slices.Sort(referees)
	referees = slices.Compact(referees)
	open, ask := len(referees), &asker{k: c.k}
	if open == 0 {
		c.judge(s)
	}
	for _, id := range referees {
		ask.question(id, func(a search.Answer) {
			if a.Condition != nil {
				s.Referees = append(s.Referees, recorder.Referee{Heritage: a.Condition.Heritage, Companion: c.doubt.roster.Known.Has(id)})
			} else if a.Outcome != search.NotFound {
				s.Unanswered++
			}
			open--
			if open == 0 {
				c.judge(s)
			}
		})
	}
}

// question looks a gateway up, and adds its condition to the answer.
func (a *asker) question(id skipplus.ID, done func(search.Answer)) {
	a.Lookup(search.LookupRequest{ID: id, Timeout: refereeTimeout}, func(found search.Answer) {
		if found.Outcome != search.Found {
			done(found)
			return
		}
		a.Inquire(gateway.InquiryRequest{Gateway: found.Gateway, Timeout: refereeTimeout}, func(asked search.Answer) {
			found.Condition = asked.Condition
			done(found)
		})
	})
}

func (c folderCheck) judge(s recorder.Survey) {
	k := c.k
	if k.heritage.doubt != c.doubt {
		return
	}
	s.Present = k.heritage.present.Tags
	c.Step(k.driver.Clock(), s)
	ready := c.Ready()
	switch ready.Owner {
	case recorder.OwnFleet:
		k.log.Info("the data folder is this fleet's, though the key or authority has changed")
		k.accept(c.doubt)
		k.driver.Write(k.Folder.takeBackStrays)
	case recorder.OtherFleet:
		k.write(func() error { return k.Folder.reject(c.doubt, ready.FleetTags) }, func(err error) {
			if err != nil {
				k.log.Warn("cannot set another fleet's files aside", "error", err)
				k.after(recorder.FailedSavePause, c.survey)
			}
		})
	case recorder.UnknownOwner:
		k.setTimer(&timer{ring: c.survey}, ready.WakeAt)
	}
}
