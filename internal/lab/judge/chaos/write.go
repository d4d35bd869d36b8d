package chaos

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// field is a word of a script's line: NAME=VALUE, a bare name for true, or with no name the line's subject.
type field struct {
	name string
	// value is a pointer.
	value any
}

type (
	// bareID is written in hex, where any other id is written as a gateway's name.
	bareID    skipplus.ID
	groupName string
)

const wrongBits = "!"

// writer puts the parts of a script into words.
type writer struct {
	*Script
	groups map[groupName]string
}

func newWriter(s *Script) writer {
	w, uses := writer{s, map[groupName]string{scenario.GroupAll: scenario.GroupAll}}, map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(s.scenario.Groups)) {
		text := joined(s.scenario.Groups[name], w.id)
		uses[text]++
		if uses[text] > 1 {
			text = fmt.Sprintf("%s/%d", text, uses[text])
		}
		w.groups[groupName(name)] = text
	}
	return w
}

// setting returns the lines that have no time.
func (w writer) setting() []string {
	sc := w.scenario
	lines := []string{w.line("run", w.runFields())}
	for _, name := range slices.Sorted(maps.Keys(sc.Links)) {
		if slices.ContainsFunc(sc.Fleet, func(g scenario.Gateway) bool { return g.Link == name }) {
			lines = append(lines, w.line("link", linkFields(field{"", &name}, new(sc.Links[name]))))
		}
	}
	for _, g := range sc.Fleet {
		lines = append(lines, w.line("gateway", gatewayFields(new(w.names[g.ID]), &g)))
	}
	for _, h := range sc.Pointers {
		lines = append(lines, w.line("holds", holdsFields(&h)))
	}
	for _, r := range w.rosters {
		lines = append(lines, w.line("roster", rosterFields(&r)))
	}
	for _, g := range sc.Fleet {
		for _, ids := range sc.Watches[g.ID] {
			lines = append(lines, w.line("watch", watchFields(&g.ID, &ids)))
		}
	}
	return lines
}

func (w writer) fault(index int) string {
	f := w.scenario.Faults[index]
	if junk := w.scrambles[index]; junk != nil {
		f.Op, f.Pointers = opScramble, junk
	}
	return w.line(string(f.Op), faultFields(&f))
}

func (w writer) ask(a ask) string {
	if a.isRange {
		return w.line(opRange, askFields(&a))
	}
	return w.line(opLookup, askFields(&a))
}

func (w writer) line(kind string, fields []field) string {
	words := []string{kind}
	for _, f := range fields {
		switch text := w.value(reflect.ValueOf(f.value).Elem()); {
		case text == "":
		case f.name == "":
			words = append(words, text)
		case text == "true":
			words = append(words, f.name)
		default:
			words = append(words, f.name+"="+text)
		}
	}
	return strings.Join(words, " ")
}

// value returns "" for what need not be written.
func (w writer) value(value reflect.Value) string {
	switch v := value.Interface().(type) {
	case bareID:
		return fmt.Sprintf("%#x", uint64(v))
	case skipplus.ID:
		return w.id(v)
	case skipplus.Range:
		if v.From == v.To {
			return w.id(v.From)
		}
		return w.id(v.From) + ".." + w.id(v.To)
	case groupName:
		return w.groups[v]
	case scenario.Slot:
		return slotText(v)
	case []skipplus.ID:
		return joined(v, w.id)
	case []scenario.Slot:
		return joined(v, slotText)
	case []scenario.Planted:
		return joined(v, w.planted)
	default:
		if value.IsZero() {
			return ""
		}
		return fmt.Sprint(v)
	}
}

func (w writer) id(id skipplus.ID) string {
	switch {
	case w.names[id] != "":
		return w.names[id]
	case id > 0 && w.names[id-1] != "":
		return w.names[id-1] + "+1"
	case id < skipplus.MaxID && w.names[id+1] != "":
		return w.names[id+1] + "-1"
	default:
		return fmt.Sprintf("%#x", uint64(id))
	}
}

func (w writer) pointer(p scenario.Pointer) string { return w.id(p.ID) + "@" + slotText(p.Slot) }

func (w writer) planted(p scenario.Planted) string {
	if p.WrongBits {
		return w.pointer(p.Pointer) + wrongBits
	}
	return w.pointer(p.Pointer)
}

func slotText(slot scenario.Slot) string { return fmt.Sprint(int(slot)) }

func joined[T any](items []T, text func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = text(item)
	}
	return strings.Join(texts, ",")
}
