package scramble

import (
	"math"
	"reflect"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	setting   = "a setting"
	scratch   = "valid only during a call"
	wiring    = "it leads to state that is scrambled where it is kept"
	link      = "a scrambled fleet must stay connected, and planting sets pointers"
	clients   = "it is what clients have asked for or been told, and ends with them"
	sent      = "what has been sent is a fact, and forgetting it would break the budget"
	anyIsGood = "any state is as good as another"
	derived   = "each is held against its key when it is used"
	reported  = "it is only reported"
)

// spared gives the reason why a field is no protocol state. Functions, interfaces and pointers into other packages need none.
var spared = map[string]string{
	"gateway.Gateway.config":   setting,
	"gateway.Gateway.wakeAt":   "the next Advance replaces it",
	"gateway.Gateway.farewell": "the process is about to end",
	"gateway.Gateway.entropy":  anyIsGood,

	"base.Self.ID":       setting,
	"base.Self.Network":  setting,
	"base.Self.Round":    setting,
	"base.Self.Budget":   setting,
	"base.Self.Now":      "every call sets it",
	"base.Self.Joined":   "the driver is told of each change, so the rule for Self sees to it",
	"base.Self.Random":   anyIsGood,
	"base.Self.Counters": reported,

	"session.Port.listen":     setting,
	"session.Port.advertise":  setting,
	"session.Port.work":       scratch,
	"session.Port.payload":    scratch,
	"session.Port.via":        scratch,
	"session.Port.brief":      scratch,
	"session.Port.bare":       scratch,
	"session.Port.bareSealer": scratch,
	"session.Port.sealed":     scratch,
	"session.Port.unread":     scratch,

	"pacer.timing.floor":    setting,
	"pacer.capacity.most":   setting,
	"pacer.capacity.stated": setting,
	"pacer.gate.round":      setting,
	"pacer.gate.limit":      setting,
	"pacer.gate.recent":     sent,
	"pacer.gate.head":       sent,
	"pacer.gate.total":      sent,
	"pacer.gate.lookup":     sent,
	"pacer.gate.peak":       reported,

	"roster.Roster.work":        scratch,
	"overlay.Table.lists":       scratch,
	"overlay.Neighbor.Pointer":  link,
	"contact.candidate.Pointer": link,
	"contact.candidate.name":    setting,
	"contact.table.reserve":     link,
	"contact.backlog.retrials":  link,
	"contact.table.unresolved":  setting,
	"contact.parts.candidates":  wiring,
	"contact.Twin.contacts":     wiring,

	"detector.Own.Steady":      setting,
	"census.Census.expected":   setting,
	"inquiry.inquiry.request":  clients,
	"reply.bundle.encoded":     "it follows from the report, and ends with the bundle",
	"register.Register.config": setting,
	"register.Register.began":  "it is fixed at the start",
	"route.Parts.Profile":      setting,
	"search.Searches.table":    clients,
	"search.lobby.guests":      clients,
	"search.Searches.stopped":  "it is the driver's order",

	"gateway.identity.stored":  reported,
	"base.Self.LongChain":      setting,
	"keyring.Keyring.fileKeys": setting,
	"keyring.exchange.sending": scratch,

	"leaf.Leaf.config":       setting,
	"leaf.Leaf.entropy":      anyIsGood,
	"leaf.Leaf.errands":      clients,
	"leaf.Leaf.leaving":      "it is the driver's order",
	"leaf.port.recent":       sent,
	"leafkey.Hosts.own":      setting,
	"leafkey.Hosts.sealers":  derived,
	"leafkey.Leaves.own":     setting,
	"leafkey.Leaves.sealers": derived,
	"leaf.port.waiting":      "it is sent within a few rounds",

	"gateway.Gateway.watches":      clients,
	"gateway.Gateway.hostSeek":     "it has clients' answers, and the rest counts only beside an older release",
	"leafwatch.Follower.clients":   wiring,
	"leafwatch.Follower.leaves":    clients,
	"gateway.leaves.toSelf":        scratch,
	"gateway.leaves.g":             wiring,
	"leafsearch.Searches.requests": clients,
	"host.Host.config":             setting,
	"host.Host.calls":              "it is what origins have asked for, and ends within a few seconds",
	"host.Host.joiners":            reported,
	"host.Host.errands":            clients,
	"host.Host.members":            "each ends within seconds",
	"host.Host.pairs":              "each ends within half a second",
	"host.Host.helds":              "it is sent within a few rounds",
	"host.Host.outcomes":           clients,

	"watch.Publisher.Parts":   wiring,
	"watch.Publisher.run":     "it is fixed at the start",
	"watch.Publisher.profile": setting,
	"watch.Publisher.revised": setting,
	"watch.Caller.Parts":      wiring,
	"watch.Watcher.Parts":     wiring,
	"watch.ownLink.Parts":     wiring,
	"watch.Watcher.clients":   clients,
	"watch.Watcher.covered":   clients,
	"watch.member.listing":    clients,
}

// rule scrambles one value.
type rule func(Scrambler, reflect.Value)

// The rules for types, and for single fields. They are filled in by init, since some lead back to the walk.
var typeRules, fieldRules map[string]rule

func init() {
	typeRules = map[string]rule{
		"time.Duration":  drawn(Scrambler.time),
		"wire.Pointer":   drawn(Scrambler.pointer),
		"ids.Range":      drawn(Scrambler.stretch),
		"ids.ID":         drawn(func(s Scrambler) skipplus.ID { return s.pointer().ID }),
		"netip.AddrPort": func(s Scrambler, v reflect.Value) { v.Set(reflect.ValueOf(s.pointer().Address)) },
		"search.book": func(s Scrambler, v reflect.Value) {
			v.Set(reflect.MakeMap(v.Type()))
			for range len(s.Junk) {
				v.SetMapIndex(s.fresh(v.Type().Key()), s.fresh(v.Type().Elem()))
			}
		},
		// A message is well formed, or it could not have been taken in.
		"wire.Query":  drawn(Scrambler.query),
		"wire.Report": drawn(func(s Scrambler) wire.Report { return wire.Report{Finding: wire.Result, Range: s.stretch()} }),
		"wire.Asker": drawn(func(s Scrambler) wire.Asker {
			return wire.Asker{Origin: s.pointer().Address, Ticket: wire.Ticket{Search: s.Uint32()}}
		}),
		"string":               func(s Scrambler, v reflect.Value) { v.SetString(string(make([]byte, s.IntN(8)))) },
		"base.Self":            self,
		"roster.Set":           idSet,
		"wire.Note":            drawn(func(s Scrambler) wire.Note { return wire.Note(make([]byte, s.IntN(8))) }),
		"credential.PublicKey": func(s Scrambler, v reflect.Value) { v.SetString(string(make([]byte, anyOf(s, 0, 32, 65)))) },
		"credential.Signer":    drawn(func(s Scrambler) credential.Signer { return credential.Signer(make([]byte, s.IntN(8))) }),
		"peer.State":           below(3), // a neighbor leaves the table as it enters a later one
	}
	fieldRules = map[string]rule{
		"base.Self.warnings":          warnings,
		"leaf.port.header":            header,
		"session.Port.header":         header,
		"pacer.parcel.payload":        payload,
		"gateway.Gateway.identity":    ifAny,
		"gateway.Gateway.leaves":      ifAny,
		"gateway.leaves.keys":         ifAny,
		"leaf.port.keys":              ifAny,
		"leafkey.reply.payload":       payload,
		"gateway.leaves.host":         ifAny,
		"proof.parcel.payload":        payload,
		"proof.held.messages":         payload,
		"overlay.Table.Neighbors":     links,
		"overlay.Hints.Entries":       altered,
		"overlay.addressBook.packed":  damaged,
		"contact.table.active":        links,
		"contact.table.lost":          links,
		"contact.table.seeds":         links,
		"contact.candidate.duty":      duty,
		"contact.Twin.yielding":       seldom, // a gateway that has yielded drops all else
		"inquiry.Inquiries.open":      Scrambler.eachEntry,
		"reply.Asker.lane":            below(2),
		"watch.Publisher.subscribers": altered,
		"watch.Watcher.members":       members,
	}
}

func drawn[T any](draw func(Scrambler) T) rule {
	return func(s Scrambler, v reflect.Value) { v.Set(reflect.ValueOf(draw(s))) }
}

func below(limit uint64) rule {
	return func(s Scrambler, v reflect.Value) { v.SetUint(s.Uint64N(limit)) }
}

func seldom(s Scrambler, v reflect.Value) {
	if s.oneIn(4) {
		s.set(v)
	}
}

// ifAny is for a part that the settings give a gateway, or do not.
func ifAny(s Scrambler, v reflect.Value) {
	if !v.IsNil() {
		s.set(v.Elem())
	}
}

// links are entries that may not be lost, and that planting adds to.
func links(s Scrambler, table reflect.Value) {
	s.disorder(table)
	s.eachEntry(table)
}

// altered is a queue that holds no message, so some of its entries are altered too.
func altered(s Scrambler, table reflect.Value) {
	s.queue(table)
	for _, entry := range entriesOf(table) {
		if field := s.IntN(4 * entry.NumField()); field < entry.NumField() {
			s.set(fieldOf(entry, entry.Type().Field(field).Name))
		}
	}
}

// self may withdraw a join, but never makes one up.
func self(s Scrambler, v reflect.Value) {
	s.fields(v)
	if own := v.Addr().Interface().(*base.Self); own.Joined && s.oneIn(2) {
		own.Joined = false
		own.Notice(base.Event{Kind: base.EventUnjoined})
	}
}

func warnings(s Scrambler, raised reflect.Value) {
	for _, code := range []base.WarningCode{base.WarnDuplicateID, base.WarnOverBudget} {
		raised.SetMapIndex(reflect.ValueOf(code), s.fresh(raised.Type().Elem()))
	}
}

// header never takes the counter back, as that would reuse a cipher nonce. The rest names the run.
func header(s Scrambler, v reflect.Value) {
	h := v.Addr().Interface().(*wire.Header)
	h.Counter = max(h.Counter, anyOf(s, s.Uint32(), math.MaxUint32-1))
}

func payload(s Scrambler, v reflect.Value) {
	message := anyOf[wire.Message](s, new(s.query()), &wire.Taken{Nonce: s.Uint32()})
	v.SetBytes(new(wire.Encoder).Append(nil, message))
}

// damaged now and then has a wrong byte, and is cut short.
func damaged(s Scrambler, v reflect.Value) {
	if text := slices.Clone(v.Bytes()); len(text) > 0 && s.oneIn(4) {
		text[s.IntN(len(text))] ^= byte(s.Uint32())
		v.SetBytes(text[:len(text)-s.IntN(2)])
	}
}

// duty gives a held candidate no lower one, which would be to erase a link.
func duty(s Scrambler, v reflect.Value) {
	const held = 4
	wasHeld := v.Uint() >= held
	if v.SetUint(s.number(v.Uint())); wasHeld {
		v.SetUint(max(v.Uint(), held))
	}
}

// idSet is erased or not, and gains an id. Its pieces are shared among all gateways of a process, and never change.
func idSet(s Scrambler, v reflect.Value) {
	if s.oneIn(2) {
		v.SetZero()
	}
	v.Set(v.MethodByName("With").Call([]reflect.Value{reflect.ValueOf(s.pointer().ID)})[0])
}

// members stay in order, as clients have been told of each. One may be added that they have not.
func members(s Scrambler, table reflect.Value) {
	entries, junk := entriesOf(table), s.pointer()
	idOf := func(member reflect.Value) skipplus.ID { return skipplus.ID(fieldOf(member, "ID").Uint()) }
	place := len(slices.DeleteFunc(slices.Clone(entries), func(member reflect.Value) bool { return idOf(member) >= junk.ID }))
	if s.oneIn(2) && (place == len(entries) || idOf(entries[place]) != junk.ID) {
		member := reflect.New(table.Type().Elem().Elem())
		fieldOf(member, "Pointer").Set(reflect.ValueOf(junk))
		fieldOf(member, "provedAt").SetInt(int64(base.LongAgo))
		setEntries(table, slices.Insert(entries, place, member))
	}
	s.eachEntry(table)
}
