// Package coretest holds what the tests of the core's packages share.
package coretest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// scrambles is enough to show a field that only one scramble in eight touches.
const scrambles = 200

// Peer returns a different gateway for each id.
func Peer(id skipplus.ID) wire.Pointer {
	ip := netip.AddrFrom4([4]byte{10, byte(id >> 16), byte(id >> 8), byte(id)})
	return wire.Pointer{ID: id, Address: netip.AddrPortFrom(ip, 7470)}
}

// Scrambler returns a source of junk that replays from a seed.
func Scrambler(seed uint64, now base.Time) base.Scrambler {
	return base.Scrambler{Rand: rand.New(rand.NewPCG(seed, 0)), Now: now, Junk: []wire.Pointer{Peer(901), Peer(902), Peer(903), Peer(904)}}
}

// MustScrambleAll fails for each field under state that scramble leaves out, be it by not touching
// it or by resetting it to a constant. state is a pointer to a struct whose tables are not empty.
//
// It follows the types of state's own package. A value of another package's type counts as one field;
// functions, interfaces and pointers into other packages are wiring. spared maps "Type.field" to
// the reason why that field, and all under it, is no protocol state.
func MustScrambleAll(t testing.TB, state any, scramble func(base.Scrambler), spared map[string]string) {
	t.Helper()
	root := reflect.ValueOf(state)
	c := census{home: root.Type().Elem().PkgPath(), spared: spared, fields: map[string]*field{}, declared: map[string]bool{}}
	c.declare(root.Type().Elem())
	c.take(root, func(f *field, _ uintptr, value string) { f.before[value] = true })
	for seed := range uint64(scrambles) {
		scramble(Scrambler(seed, time.Hour))
		c.take(root, (*field).note)
	}
	for _, name := range slices.Sorted(maps.Keys(c.fields)) {
		switch f := c.fields[name]; {
		case len(f.after) == 0:
			t.Errorf("%s was never seen: give the test's state one", name)
		case len(f.after) == 1 || !f.novel && !f.changedInPlace:
			t.Errorf("%s is not scrambled: add it to Scramble, and see that it recovers", name)
		}
	}
	for name := range spared {
		if !c.declared[name] {
			t.Errorf("%s is spared, but there is no such field", name)
		}
	}
}

// field is what has been seen of one field, over all its instances.
type field struct {
	zero          string
	before, after map[string]bool
	// last is by address. Entries that are only moved or copied show neither a novel value nor a change in place.
	last                  map[uintptr]string
	novel, changedInPlace bool
}

func (f *field) note(address uintptr, value string) {
	f.after[value] = true
	f.novel = f.novel || !f.before[value] && value != f.zero
	if last, seen := f.last[address]; seen && address != 0 && last != value {
		f.changedInPlace = true
	}
	f.last[address] = value
}

type census struct {
	home     string
	spared   map[string]string
	declared map[string]bool
	fields   map[string]*field
}

// inner returns the struct of the home package that a type holds, or nil.
func (c *census) inner(t reflect.Type) reflect.Type {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return c.inner(t.Elem())
	case reflect.Struct:
		if t.PkgPath() == c.home || t.Name() == "" {
			return t
		}
	default:
	}
	return nil
}

func (c *census) declare(t reflect.Type) {
	for member := range t.Fields() {
		name, kind := t.Name()+"."+member.Name, member.Type.Kind()
		if c.declared[name] {
			continue
		}
		c.declared[name] = true
		switch inner := c.inner(member.Type); {
		case c.spared[name] != "":
		case inner != nil:
			c.declare(inner)
		case kind != reflect.Func && kind != reflect.Interface && kind != reflect.Pointer:
			c.fields[name] = &field{
				zero: fmt.Sprint(reflect.Zero(member.Type)), before: map[string]bool{}, after: map[string]bool{}, last: map[uintptr]string{},
			}
		}
	}
}

// take shows each instance of each field to visit, with its address unless it lies in a slice or map, where entries move.
func (c *census) take(root reflect.Value, visit func(f *field, address uintptr, value string)) {
	type place struct {
		address uintptr
		reflect.Type
	}
	visited := map[place]bool{}
	var walk func(v reflect.Value, fixed bool)
	walk = func(v reflect.Value, fixed bool) {
		switch v.Kind() {
		case reflect.Pointer:
			if at := (place{v.Pointer(), v.Type()}); !v.IsNil() && !visited[at] {
				visited[at] = true
				walk(v.Elem(), true)
			}
		case reflect.Slice, reflect.Array, reflect.Map:
			for _, entry := range v.Seq2() {
				walk(entry, fixed && v.Kind() == reflect.Array)
			}
		default:
			for member, value := range v.Fields() {
				name := v.Type().Name() + "." + member.Name
				if f := c.fields[name]; f != nil {
					visit(f, addressOf(value, fixed), fmt.Sprint(value))
				} else if c.spared[name] == "" && c.inner(member.Type) != nil {
					walk(value, fixed)
				}
			}
		}
	}
	walk(root, true)
}

func addressOf(v reflect.Value, fixed bool) uintptr {
	if fixed {
		return v.UnsafeAddr()
	}
	return 0
}
