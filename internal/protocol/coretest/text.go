package coretest

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Pointers returns the arguments of a scenario's command that are pointers, as Name writes them.
func Pointers(d *datadriven.TestData) (pointers []wire.Pointer) {
	for _, arg := range d.CmdArgs {
		var id, place skipplus.ID
		switch read, _ := fmt.Sscanf(arg.Key, "%d@%d", &id, &place); read {
		case 1:
			pointers = append(pointers, Peer(id))
		case 2:
			pointers = append(pointers, wire.Pointer{ID: id, Address: Peer(place).Address})
		}
	}
	return pointers
}

// IDs returns the ids of those arguments.
func IDs(d *datadriven.TestData) (ids []skipplus.ID) {
	for _, pointer := range Pointers(d) {
		ids = append(ids, pointer.ID)
	}
	return ids
}

// Place writes the address of a Peer as @ and its id.
func Place(address netip.AddrPort) string {
	ip := address.Addr().As16()
	return fmt.Sprint("@", int(ip[13])<<16|int(ip[14])<<8|int(ip[15]))
}

// Name writes a pointer as its id, and adds the place unless it is that of the id's Peer.
func Name(pointer wire.Pointer) string {
	name := strconv.FormatUint(uint64(pointer.ID), 10)
	if pointer != Peer(pointer.ID) {
		name += Place(pointer.Address)
	}
	return name
}

// Names writes a list of pointers.
func Names(pointers []wire.Pointer) string {
	names := make([]string, len(pointers))
	for i, pointer := range pointers {
		names[i] = Name(pointer)
	}
	return fmt.Sprint(names)
}

// Describe writes a message's kind and the fields that are set, less the hidden. Numbers
// other than ids go by name alone, so that a scenario does not depend on nonces and digests.
func Describe(message wire.Message, hidden ...string) string {
	fields := reflect.ValueOf(message).Elem()
	var words []string
	for field, value := range fields.Fields() {
		if value.IsZero() || value.Kind() == reflect.Slice && value.Len() == 0 || slices.Contains(hidden, field.Name) {
			continue
		}
		word := field.Name
		switch v := value.Interface().(type) {
		case []wire.Pointer:
			word += "=" + Names(v)
		case netip.AddrPort:
			word += "=" + Place(v)
		case skipplus.ID, []skipplus.ID:
			word += fmt.Sprintf("=%d", v)
		}
		words = append(words, word)
	}
	return fields.Type().Name() + "{" + strings.Join(words, " ") + "}"
}
