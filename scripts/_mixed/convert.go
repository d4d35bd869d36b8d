package sim

import (
	"reflect"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	oldroster "fernmoor.example/fernmoor/out/_mixed/protocol/roster"
)

// as copies a value into the other release's type for it. Fields go by name, and those that one release lacks stay zero.
func as[T any](from any) (to T) {
	convert(reflect.ValueOf(&to).Elem(), reflect.ValueOf(from))
	return to
}

func convert(to, from reflect.Value) {
	if from.IsZero() {
		return
	}
	if from.CanConvert(to.Type()) {
		to.Set(from.Convert(to.Type()))
		return
	}
	// A set's fields are its own.
	switch set := from.Interface().(type) {
	case roster.Set:
		same, _ := oldroster.Set{}.With(slices.Collect(set.Within(skipplus.WholeLine))...)
		to.Set(reflect.ValueOf(same))
		return
	case oldroster.Set:
		same, _ := roster.Set{}.With(slices.Collect(set.Within(skipplus.WholeLine))...)
		to.Set(reflect.ValueOf(same))
		return
	}
	switch to.Kind() {
	case reflect.Struct:
		for field, value := range from.Fields() {
			if target := to.FieldByName(field.Name); field.IsExported() && target.IsValid() {
				convert(target, value)
			}
		}
	case reflect.Slice, reflect.Array:
		if to.Kind() == reflect.Slice {
			to.Set(reflect.MakeSlice(to.Type(), from.Len(), from.Len()))
		}
		for i := range min(to.Len(), from.Len()) {
			convert(to.Index(i), from.Index(i))
		}
	case reflect.Pointer:
		to.Set(reflect.New(to.Type().Elem()))
		convert(to.Elem(), from.Elem())
	case reflect.Func:
		to.Set(reflect.MakeFunc(to.Type(), func(args []reflect.Value) []reflect.Value {
			return convertAll(to.Type().Out, from.Call(convertAll(from.Type().In, args)))
		}))
	default:
		panic("cannot convert " + from.Type().String() + " to " + to.Type().String())
	}
}

func convertAll(typeOf func(int) reflect.Type, from []reflect.Value) (to []reflect.Value) {
	for i, value := range from {
		to = append(to, reflect.New(typeOf(i)).Elem())
		convert(to[i], value)
	}
	return to
}
