package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// parser fills a script from its lines, and keeps the first error.
type parser struct {
	*Script
	ids map[string]skipplus.ID
	// standing holds the faults that have yet to be undone, by what undoes them.
	standing map[undoing]bool
	err      error
}

type undoing struct {
	op        scenario.Op
	id        skipplus.ID
	group, to string
}

// Parse reads the text of a [Script].
func Parse(text string) (*Script, error) {
	p := parser{Script: newScript(), ids: map[string]skipplus.ID{}, standing: map[undoing]bool{}}
	for i, line := range strings.Split(text, "\n") {
		if words := strings.Fields(line); len(words) > 0 && !strings.HasPrefix(words[0], "#") {
			p.line(words)
		}
		if p.err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, p.err)
		}
	}
	switch {
	case p.mode != Clean && p.mode != Garbage:
		return nil, errors.New("a script begins with `run clean` or `run garbage`")
	case len(p.scenario.Fleet) < minGateways:
		return nil, fmt.Errorf("a script has at least %d gateways", minGateways)
	case len(p.standing) > 0:
		return nil, errors.New("a pause, a steal or a fault of links is never undone")
	}
	return p.Script, nil
}

func (p *parser) note(err error) { p.err = cmp.Or(p.err, err) }

func (p *parser) require(holds bool, format string, args ...any) {
	if !holds {
		p.note(fmt.Errorf(format, args...))
	}
}

func (p *parser) line(words []string) {
	sc := p.scenario
	switch kind, rest := words[0], words[1:]; kind {
	case "run":
		p.fields(rest, p.runFields())
	case "link":
		name, link := "", scenario.Link{}
		p.fields(rest, linkFields(field{"", &name}, &link))
		sc.Links[name] = link
	case "gateway":
		p.gateway(rest)
	case "holds":
		var h scenario.Holding
		p.fields(rest, holdsFields(&h))
		p.requireMembers(h.Holder)
		sc.Pointers = append(sc.Pointers, h)
	case "roster":
		var r storedRoster
		p.fields(rest, rosterFields(&r))
		p.requireMembers(r.holders...)
		p.require(r.more <= maxMoreIDs, "a roster has at most %d more ids", maxMoreIDs)
		p.rosters = append(p.rosters, r)
	case "watch":
		origin, ids := skipplus.ID(0), skipplus.Range{}
		p.fields(rest, watchFields(&origin, &ids))
		p.requireMembers(origin)
		sc.Watches[origin] = append(sc.Watches[origin], ids)
	default:
		at, err := time.ParseDuration(kind)
		p.require(err == nil && at >= 0 && len(rest) > 0, "want run, link, gateway, holds, roster, watch, or a time and what happens then, not %q", kind)
		if p.err == nil {
			p.timed(at, rest[0], rest[1:])
		}
	}
}

func (p *parser) gateway(words []string) {
	name, g := "", scenario.Gateway{}
	p.fields(words, gatewayFields(&name, &g))
	_, nameTaken := p.ids[name]
	_, linkKnown := p.scenario.Links[g.Link]
	p.require(!nameTaken && p.names[g.ID] == "", "%s has the name or id of another gateway", name)
	p.require(linkKnown, "no link is called %q", g.Link)
	p.ids[name], p.names[g.ID], p.scenario.Fleet = g.ID, name, append(p.scenario.Fleet, g)
}

func (p *parser) timed(at time.Duration, op string, words []string) {
	if op != opLookup && op != opRange {
		p.fault(scenario.Fault{At: at, Op: scenario.Op(op)}, words)
		return
	}
	a := ask{at: at, isRange: op == opRange}
	p.fields(words, askFields(&a))
	p.require(len(a.origins) > 0, "a request needs from=")
	p.require(a.isRange || a.ids.From == a.ids.To, "a lookup takes one id")
	p.requireMembers(a.origins...)
	p.asks = append(p.asks, a)
}

var undoneBy = map[scenario.Op]scenario.Op{
	scenario.OpPause: scenario.OpResume, scenario.OpPartition: scenario.OpHeal,
	scenario.OpBlock: scenario.OpUnblock, scenario.OpDegrade: scenario.OpUndegrade, scenario.OpSteal: scenario.OpUnsteal,
}

func (p *parser) fault(f scenario.Fault, words []string) {
	faults, fields := p.scenario.Faults, faultFields(&f)
	p.require(fields != nil, "there is no fault or request %q", f.Op)
	p.fields(words, fields)
	p.require(f.At <= p.mendedAt && (len(faults) == 0 || faults[len(faults)-1].At <= f.At), "faults come in time order, and by mended=%v", p.mendedAt)
	if !f.Op.OnGroup() {
		p.requireMembers(f.ID)
	}
	switch f.Op {
	case opScramble:
		p.require(len(f.Pointers) > 0, "a scramble needs pointers=")
		p.scrambles[len(faults)], f.Op, f.Pointers = f.Pointers, scenario.OpCorrupt, nil
	case scenario.OpStart, scenario.OpStop:
		p.require(f.Op == scenario.OpStop || slices.Contains(disks, f.Disk), "disk must be one of %v", disks)
		delete(p.standing, undoing{op: scenario.OpResume, id: f.ID})
	case scenario.OpSteal:
		p.require(p.scenario.Machines.Gateways > 0 && f.Share < 1, "a steal needs a share below 1, and machine= in the run's line")
	default:
	}
	delete(p.standing, undoing{f.Op, f.ID, f.Group, f.To})
	if undoneBy[f.Op] != "" {
		p.standing[undoing{undoneBy[f.Op], f.ID, f.Group, f.To}] = true
	}
	p.scenario.Faults = append(p.scenario.Faults, f)
}

func (p *parser) requireMembers(ids ...skipplus.ID) {
	for _, id := range ids {
		p.require(p.names[id] != "", "no gateway has the id %v", id)
	}
}

func (p *parser) fields(words []string, fields []field) {
	p.require(len(words) > 0, "the line has no subject")
	for i, word := range words {
		name, text, hasValue := strings.Cut(word, "=")
		switch {
		case i == 0:
			name, text = "", word
		case !hasValue:
			text = "true"
		}
		place := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		p.require(place >= 0, "the line has no field %q", name)
		if p.err == nil {
			p.value(text, fields[place].value)
		}
	}
}

func (p *parser) value(text string, into any) {
	var err error
	switch v := into.(type) {
	case *bareID:
		*v = bareID(p.id(text))
	case *skipplus.ID:
		*v = p.id(text)
	case *skipplus.Range:
		from, to, _ := strings.Cut(text, "..")
		*v = skipplus.Range{From: p.id(from), To: p.id(cmp.Or(to, from))}
		p.require(v.From <= v.To, "%s ends before it begins", text)
	case *groupName:
		*v = p.group(text)
	case *scenario.Slot:
		*v = p.slot(text)
	case *[]skipplus.ID:
		*v = parseList(text, p.id)
	case *[]scenario.Slot:
		*v = parseList(text, p.slot)
	case *[]scenario.Planted:
		*v = parseList(text, p.planted)
	case *time.Duration:
		*v, err = time.ParseDuration(text)
	default:
		_, err = fmt.Sscanln(text, into)
	}
	p.require(err == nil && !strings.HasPrefix(text, "-"), "cannot read %q", text)
}

func (p *parser) id(text string) skipplus.ID {
	for suffix, offset := range map[string]skipplus.ID{"": 0, "+1": 1, "-1": skipplus.MaxID} {
		name, hasSuffix := strings.CutSuffix(text, suffix)
		if id, named := p.ids[name]; named && hasSuffix {
			return id + offset
		}
	}
	id, err := skipplus.ParseID(text)
	p.require(err == nil && strings.HasPrefix(text, "0x"), "%q is neither a gateway nor 0x and an id", text)
	return id
}

func (p *parser) group(text string) groupName {
	if members, _, _ := strings.Cut(text, "/"); text != scenario.GroupAll {
		p.scenario.Groups[text] = parseList(members, p.id)
		p.requireMembers(p.scenario.Groups[text]...)
	}
	return groupName(text)
}

func (p *parser) slot(text string) scenario.Slot {
	slot, err := strconv.Atoi(text)
	p.require(err == nil && slot >= 0 && slot < min(p.scenario.Slots, scenario.MaxSlots), "%q is none of the run's %d slots", text, p.scenario.Slots)
	return scenario.Slot(slot)
}

func (p *parser) planted(text string) scenario.Planted {
	text, wrong := strings.CutSuffix(text, wrongBits)
	id, slot, _ := strings.Cut(text, "@")
	return scenario.Planted{Pointer: scenario.Pointer{ID: p.id(id), Slot: p.slot(slot)}, WrongBits: wrong}
}

func parseList[T any](text string, parse func(string) T) (items []T) {
	for item := range strings.SplitSeq(text, ",") {
		items = append(items, parse(item))
	}
	return items
}
