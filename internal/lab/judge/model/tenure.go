package model

import (
	"fmt"
	"strings"
)

// Fleet is a few gateways, and the most faults of each kind in one run.
type Fleet struct {
	// Roles has a letter for each gateway: A is acknowledged from the start, and J starts at any time and joins.
	// One letter is in lower case. That gateway is the judge, whose denials are checked.
	Roles string
	// Any gateway may crash, and one that has may return with empty tables.
	Crashes, Returns uint8
	// A fade is a gateway's short silence. Deafness is a long one of the judge's.
	Fades, Deafness uint8
	// Block: the judge and one other may lose each other for good, with no relay.
	Block bool
	// WaitsInPlace: a joiner's wait begins once it is placed, as in the code. Otherwise any wait since its start will do, which is laxer.
	WaitsInPlace bool
}

// CheckTenure searches a fleet in every order of its roles and with every pattern of bits, less some clauses.
func CheckTenure(fleet Fleet, without Clause) (total Result) {
	for _, bits := range patterns(len(fleet.Roles)) {
		r, searched := rangesOf(bits), map[string]bool{}
		for _, roles := range orders(fleet.Roles) {
			m := &tenureModel{Fleet: fleet, design: design{without}, ranges: &r, everyone: only(len(roles)) - 1}
			m.Roles, m.judgeAt = roles, strings.IndexAny(roles, "aj")
			// A mirrored fleet comes up with the mirrored pattern. Where all are always neighbors, the order is no matter.
			if searched[mirrored(roles)] || len(searched) > 0 && m.allWanted() {
				continue
			}
			searched[roles] = true
			result := explore(m, m.start())
			total.States, total.Answers, total.Joins = total.States+result.States, total.Answers || result.Answers, total.Joins || result.Joins
			if result.Counterexample != nil {
				total.Counterexample = append([]string{fmt.Sprintf("roles %s, bits %.1s", roles, bits)}, result.Counterexample...)
				return total
			}
		}
	}
	return total
}

// orders returns the distinct orders of some letters.
func orders(letters string) (all []string) {
	if letters == "" {
		return []string{""}
	}
	for i, letter := range letters {
		if strings.IndexRune(letters, letter) == i {
			for _, rest := range orders(letters[:i] + letters[i+1:]) {
				all = append(all, string(letter)+rest)
			}
		}
	}
	return all
}

func mirrored(letters string) (mirror string) {
	for _, letter := range letters {
		mirror = string(letter) + mirror
	}
	return mirror
}

type tenureModel struct {
	Fleet
	design
	ranges   *ranges
	everyone set
	judgeAt  int
}

func (m *tenureModel) allWanted() bool {
	for g := range m.everyone.all() {
		if m.ranges[g][m.everyone]|only(g) != m.everyone {
			return false
		}
	}
	return true
}

// world is one state of a fleet.
type world struct {
	tables [maxGateways]table
	// running includes placed, which includes joined. Those in unborn have yet to start.
	running, placed, joined, unborn set
	// faded and deaf are silent now. blocked cannot exchange anything with the judge.
	faded, deaf, blocked set
	// waited are the joiners that have run through a whole wait.
	waited set
	// excused were for a moment held by nobody that could reach them, which is their own outage.
	excused set

	// tenured, former and vetoed are the judge's.
	tenured bool
	// witnesses are those whose views count for more than the judge's fresh verdict on the blocked gateway.
	witnesses      set
	former, vetoed set

	crashes, returns, fades, deafness uint8
}

// table is what one gateway knows. What can no longer matter is cleared, so that equal states compare equal.
type table struct {
	// holds are its neighbors. Of those, it leaves the suspects out of its view, and knows only an ended run of the outlived.
	holds, suspects, outlived set
	// views are its copies of the neighbors' views. Only the judge keeps them once it is acknowledged.
	views [maxGateways]set
	// A joiner notes which neighbors hold it too, and which of those are acknowledged.
	heldBy, anchors set
	// referred are those that it has been told to try.
	referred set
	// bereaved: it has lost a neighbor since the last wait. unsure: it is joining, and has been told to wait.
	// lapsed: it is joining, and the consent of one that held it is too old to count.
	bereaved, unsure, lapsed bool
}

func (t *table) view() set { return t.holds &^ t.suspects }

func (t *table) hints() (all set) {
	for _, view := range t.views {
		all |= view
	}
	return all
}

func (m *tenureModel) start() world {
	var s world
	for g, role := range strings.ToUpper(m.Roles) {
		s.running.put(g, role == 'A')
	}
	s.placed, s.joined, s.unborn, s.tenured = s.running, s.running, m.everyone&^s.running, s.running.has(m.judgeAt)
	for g := range s.running.all() {
		s.tables[g].holds = m.ranges[g][s.running] & s.running
	}
	for n := range s.tables[m.judgeAt].holds.all() {
		m.tellJudge(&s, n)
	}
	return s
}

// deniable is the rule, as in Tenure.Judge.
func (m *tenureModel) deniable(s *world) set {
	t := &s.tables[m.judgeAt]
	if !s.tenured || !s.joined.has(m.judgeAt) || t.holds == 0 || (s.faded | s.deaf).has(m.judgeAt) {
		return 0
	}
	vetoes := t.holds | s.vetoed
	if m.with(VetoByViews) {
		vetoes |= t.hints()
	}
	return m.inRange(s) &^ vetoes
}

func (m *tenureModel) inRange(s *world) set {
	t := &s.tables[m.judgeAt]
	ending := t.holds | t.hints()
	if m.with(FormerNeighbors) {
		ending |= s.former
	}
	return m.ranges[m.judgeAt][ending]
}

func (m *tenureModel) judge(s *world, result *Result) step {
	deniable := m.deniable(s)
	result.Answers = result.Answers || deniable != 0
	result.Joins = result.Joins || s.joined == m.everyone && (s.returns > 0 || strings.ContainsAny(m.Roles, "Jj"))
	for g := range (deniable & s.joined &^ s.excused).all() {
		return step{"X denies Y", m.judgeAt, g}
	}
	return step{}
}

// reach returns those with whom a gateway can exchange messages, or could but for a fade.
func (m *tenureModel) reach(s *world, g int) set {
	reach := s.running &^ s.deaf &^ only(g)
	switch {
	case s.deaf.has(g):
		return 0
	case g == m.judgeAt:
		return reach &^ s.blocked
	case s.blocked.has(g):
		return reach &^ only(m.judgeAt)
	}
	return reach
}

// repaired is what RepairInTime assumes: all hold those whom they want and can reach, and the judge has heard so from its neighbors.
// Nothing is assumed of the dead, who may still be held.
func (m *tenureModel) repaired(s *world) bool {
	if s.faded != 0 && m.with(FadesEndInTime) {
		return false
	}
	if !m.with(RepairInTime) {
		return true
	}
	judge := &s.tables[m.judgeAt]
	for g := range s.running.all() {
		t, others := &s.tables[g], m.reach(s, g)&^s.faded
		if m.ranges[g][t.view()]&others&^(t.view()&^t.outlived) != 0 && !s.faded.has(g) {
			return false
		}
		if others.has(m.judgeAt) && judge.holds.has(g) && t.view()&s.running&^only(m.judgeAt)&^judge.views[g] != 0 {
			return false
		}
	}
	return true
}
