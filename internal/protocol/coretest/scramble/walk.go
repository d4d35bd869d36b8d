package scramble

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Scramble sets all state under a pointer to junk. It keeps the addresses in the tables, so a fleet stays connected.
func (s Scrambler) Scramble(state any) { s.set(reflect.ValueOf(state).Elem()) }

// set scrambles a value by the rule for its type, or else by its kind.
func (s Scrambler) set(v reflect.Value) {
	if rule := typeRules[v.Type().String()]; rule != nil {
		rule(s, v)
		return
	}
	switch {
	case v.Kind() == reflect.Bool:
		v.SetBool(s.oneIn(2))
	case v.CanUint():
		v.SetUint(s.number(v.Uint()))
	case v.CanInt():
		v.SetInt(int64(s.number(uint64(v.Int()))))
	case v.CanFloat():
		v.SetFloat(s.fraction())
	case v.Kind() == reflect.Array:
		s.eachEntry(v)
	case v.Kind() == reflect.Slice:
		s.queue(v)
	case v.Kind() == reflect.Map:
		s.cache(v)
	case v.Kind() == reflect.Pointer:
		s.optional(v)
	case v.Kind() == reflect.Struct && ofTheCore(v.Type()):
		s.fields(v)
	default:
		panic(fmt.Sprintf("scramble has no junk for %v: give the field or its type a rule", v.Type()))
	}
}

func ofTheCore(t reflect.Type) bool {
	return t.Name() == "" || strings.Contains(t.PkgPath(), "/internal/protocol/")
}

func (s Scrambler) fields(v reflect.Value) {
	for field := range v.Type().Fields() {
		name := v.Type().String() + "." + field.Name
		switch rule := fieldRules[name]; {
		case rule != nil:
			rule(s, fieldOf(v, field.Name))
		case field.Anonymous && field.Type.Kind() == reflect.Pointer:
			if jobOwners[v.Type().String()] {
				s.set(fieldOf(v, field.Name).Elem())
			}
		case spared[name] == "" && !isWiring(v.Type(), field.Type):
			s.set(fieldOf(v, field.Name))
		}
	}
}

// jobOwners keep their state behind embedded pointers. Anywhere else, such a pointer is wiring.
var jobOwners = map[string]bool{"veto.Vetoes": true}

// isWiring reports whether a field leads to another layer, which is scrambled where it is kept.
func isWiring(holder, field reflect.Type) bool {
	kind := field.Kind()
	return kind == reflect.Func || kind == reflect.Interface || kind == reflect.Pointer && field.Elem().PkgPath() != holder.PkgPath()
}

// fieldOf returns a field that can be set, though it is not exported.
func fieldOf(v reflect.Value, name string) reflect.Value {
	field := reflect.Indirect(v).FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// fresh makes up a value of a type, or of the type that it points to.
func (s Scrambler) fresh(t reflect.Type) reflect.Value {
	if t.Kind() == reflect.Pointer {
		return s.fresh(t.Elem()).Addr()
	}
	v := reflect.New(t).Elem()
	s.set(v)
	return v
}

// optional replaces what a pointer leads to, which others may share.
func (s Scrambler) optional(v reflect.Value) {
	if v.SetZero(); !s.oneIn(3) {
		v.Set(s.fresh(v.Type()))
	}
}

// eachEntry scrambles the entries of a table where they are.
func (s Scrambler) eachEntry(table reflect.Value) {
	for i := range table.Len() {
		s.set(reflect.Indirect(table.Index(i)))
	}
}

// queue loses entries, gains junk ones and is put out of order. No entry is altered: junk under a true ticket would be a lie, and no fault.
func (s Scrambler) queue(table reflect.Value) {
	keepsSome := s.oneIn(2)
	entries := slices.DeleteFunc(entriesOf(table), func(reflect.Value) bool { return !keepsSome || s.oneIn(2) })
	for range 1 + s.IntN(anyOf(s, 1, 3, 32)) {
		entries = append(entries, s.fresh(table.Type().Elem()))
	}
	setEntries(table, entries)
	s.disorder(table)
}

// cache loses entries, has junk under true keys, and gains junk ones.
func (s Scrambler) cache(table reflect.Value) {
	keys, next := table.MapKeys(), reflect.MakeMap(table.Type())
	slices.SortFunc(keys, func(a, b reflect.Value) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	for _, key := range keys {
		next.SetMapIndex(key, anyOf(s, table.MapIndex(key), s.fresh(table.Type().Elem()), reflect.Value{}))
	}
	for range s.IntN(4) {
		next.SetMapIndex(s.fresh(table.Type().Key()), s.fresh(table.Type().Elem()))
	}
	table.Set(next)
}

// disorder swaps two entries, half the time, and as often puts a double of one anywhere.
func (s Scrambler) disorder(table reflect.Value) {
	entries := entriesOf(table)
	if len(entries) > 0 && s.oneIn(2) {
		i, j := s.IntN(len(entries)), s.IntN(len(entries))
		entries[i], entries[j] = entries[j], entries[i]
	}
	if len(entries) > 0 && s.oneIn(2) {
		double := anyOf(s, entries...)
		if double.Kind() != reflect.Pointer || s.oneIn(2) {
			double = copyOf(double)
		}
		entries = slices.Insert(entries, s.IntN(len(entries)+1), double)
	}
	setEntries(table, entries)
}

// copyOf gives the copy lists of its own, as two entries that grew into one array would be no state that memory can fall into.
func copyOf(v reflect.Value) reflect.Value {
	if v.Kind() == reflect.Pointer {
		return copyOf(v.Elem()).Addr()
	}
	double := reflect.New(v.Type()).Elem()
	double.Set(v)
	for i := 0; v.Kind() == reflect.Struct && i < v.NumField(); i++ {
		if list := fieldOf(double, v.Type().Field(i).Name); list.Kind() == reflect.Slice {
			setEntries(list, entriesOf(list))
		}
	}
	return double
}

func entriesOf(table reflect.Value) (entries []reflect.Value) {
	for i := range table.Len() {
		entries = append(entries, table.Index(i))
	}
	return entries
}

// setEntries leaves the old array alone, which others may share.
func setEntries(table reflect.Value, entries []reflect.Value) {
	table.Set(reflect.Append(reflect.Zero(table.Type()), entries...))
}
