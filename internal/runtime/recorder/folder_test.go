package recorder

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAFolderIsSetAsideOnlyOnTheWordOfAWholeFleetThatNeverHadItsKey(t *testing.T) {
	const old, present = 1, 2
	const overdue = "seeds that never answer"
	d := DoubtedFolder{Tags: []uint32{old}, Size: 8}
	stranger, rotated := Referee{Heritage: wire.Heritage{Tags: []uint32{present}}}, Referee{Heritage: wire.Heritage{Tags: []uint32{old, present}}}
	unsure, fellow := Referee{Heritage: wire.Heritage{Tags: stranger.Tags, Unsure: true}}, Referee{stranger.Heritage, true}
	for name, c := range map[string]struct {
		Survey
		want Owner
	}{
		"a spare":                      {Survey{Listed: 20, Shared: 2, Referees: []Referee{stranger, fellow, {}}}, OtherFleet},
		"a spare with a dead seed":     {Survey{Listed: 9, Shared: 1, LacksFleet: true, Referees: []Referee{stranger}}, OtherFleet},
		"a missed rotation":            {Survey{Listed: 20, Shared: 1, CutOff: true, Referees: []Referee{stranger, rotated}}, OwnFleet},
		"beside newcomers, in a cut":   {Survey{Listed: 3, Shared: 1, CutOff: true, Referees: []Referee{stranger}}, UnknownOwner},
		"at a site with no backhaul":   {Survey{Listed: 9, Shared: 1, Referees: []Referee{unsure}}, UnknownOwner},
		"few answer":                   {Survey{Listed: 20, Shared: 9, Unanswered: 3, Referees: []Referee{stranger}}, UnknownOwner},
		"a companion that cannot tell": {Survey{Listed: 20, Shared: 2, Referees: []Referee{stranger, {Companion: true}}}, OwnFleet},
		"a fleet that cannot tell":     {Survey{Listed: 20, Shared: 1, Referees: []Referee{{}}}, OwnFleet},
		"visitors to a small bench":    {Survey{Listed: 3, Shared: 2, Referees: []Referee{fellow, stranger}}, UnknownOwner},
		"a new key for all":            {Survey{Listed: 5, Shared: 5, Referees: []Referee{fellow}}, OwnFleet},
		"spares with no backhaul":      {Survey{Listed: 5, Shared: 5, LacksFleet: true, Referees: []Referee{fellow}}, UnknownOwner},
		overdue:                        {Survey{Listed: 5, Shared: 5, LacksFleet: true, Referees: []Referee{fellow}}, OwnFleet},
	} {
		if got := d.owner(c.Survey, name == overdue); got != c.want {
			t.Errorf("%s: got owner %d, want %d", name, got, c.want)
		}
	}
}

func TestAFleetThatHasShrunkKeepsItsFoldersAtANewKey(t *testing.T) {
	d := DoubtedFolder{Size: 16, Stayed: true}
	if got := d.owner(Survey{Listed: 6, Shared: 6, Referees: []Referee{{wire.Heritage{Tags: []uint32{2}}, true}}}, false); got != OwnFleet {
		t.Errorf("got owner %d", got)
	}
}

func TestAFolderIsSetAsideOnlyAfterThreeRoundsInARow(t *testing.T) {
	c := NewFolderCheck(0, DoubtedFolder{Tags: []uint32{1}})
	foreign := Survey{Present: []uint32{2}, Joined: true, Listed: 20, Shared: 1, Referees: []Referee{{Heritage: wire.Heritage{Tags: []uint32{2}}}}}
	for round, s := range []Survey{foreign, foreign, {}, foreign, foreign, foreign} {
		c.Step(c.Ready().WakeAt, s)
		if (c.Ready().Owner == OtherFleet) != (round == 5) {
			t.Errorf("after round %d it has %+v", round, c.Ready())
		}
	}
}
