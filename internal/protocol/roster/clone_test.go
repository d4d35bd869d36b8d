package roster_test

import "testing"

func TestAnothersDiskIsSavedAsSuchUntilTheJoin(t *testing.T) {
	m := newFleet(t, saved(0)).members[0]
	if m.restart(saved(0, 7001, 7002)); !m.Saved().Another(m.Self.ID) {
		t.Error("the next start would take it for this gateway's own")
	}
}
