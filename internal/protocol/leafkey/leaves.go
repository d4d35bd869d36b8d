package leafkey

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxLeaves is as many as a host has leases for. Those that have none make room.
	maxLeaves = 1 << 17
	// hostSealers take about 5 MB.
	hostSealers = 4096
	// followGap keeps a long fetch of revocations from having all leaves looked at for each datagram.
	followGap = 500 * time.Millisecond
)

// HostParts are the layers below a host's keys.
type HostParts struct {
	Self  *base.Self
	Port  *session.Port
	Pacer *pacer.Pacer
	Own   *credential.Credentials
	// Revocations returns those that the gateway holds.
	Revocations func() keyring.Saved
	// MayHaveLapsed is [keyring.Keyring.MayHaveLapsed].
	MayHaveLapsed func(credential.Holder) bool
	// Leased reports whether a leaf has a lease, and Expel ends that of a run.
	Leased func(leaf skipplus.ID) bool
	Expel  func(leaf skipplus.ID, boot uint64, revoked bool)
}

// Leaves are the keys that a host has with its leaves. Any may be dropped at any time, since a leaf is then asked again.
type Leaves struct {
	HostParts
	own *own
	// byID has two runs for each leaf, which may be twins. The one that was last heard is the first.
	byID map[skipplus.ID]*[2]run
	// bySource has who last spoke from an address.
	bySource map[netip.AddrPort]skipplus.ID
	sealers  sealers
	// followed sums up the revocations that the runs have been held against.
	followed   base.Checked[[2]wire.Copy]
	followedAt base.Time
	desk       desk
}

// run is one whose badge has been checked.
type run struct {
	certified
	check base.Check
	// last is its last datagram, which came from source.
	last   wire.Header
	source netip.AddrPort
	// met is what it has last said of that.
	met              []wire.Acquaintance
	warnings, offers reminders
}

// agreed is a run's key with the host's badge that has a tag.
type agreed struct {
	key  wire.Key
	with uint32
}

type certified struct {
	boot   uint64
	holder credential.Holder
	agreed
	// next is for after the host's reload.
	next agreed
	// public is that of its badge, and tag names that.
	public string
	tag    uint32
	// chain is kept to be passed on with located, which is its signature for an address.
	chain, located string
	address        netip.AddrPort
}

func (r *run) seal()       { r.check = base.CheckOf(r.certified) }
func (r *run) sound() bool { return r.check == base.CheckOf(r.certified) }

// NewLeaves returns a host's keys, of which it has none yet.
func NewLeaves(parts HostParts) *Leaves {
	return &Leaves{
		HostParts: parts, own: hostsOwn(parts.Own),
		byID: map[skipplus.ID]*[2]run{}, bySource: map[netip.AddrPort]skipplus.ID{}, sealers: make(sealers, hostSealers),
	}
}

// find returns nil for a run that has no key.
func (l *Leaves) find(id skipplus.ID, boot uint64) *run {
	runs := l.byID[id]
	for i := 0; runs != nil && i < len(runs); i++ {
		if r := &runs[i]; r.boot == boot && r.holder.ID == id && r.sound() {
			return r
		}
	}
	return nil
}

// at returns the run that last spoke from an address, or nil.
func (l *Leaves) at(source netip.AddrPort) *run {
	id, known := l.bySource[source]
	runs := l.byID[id]
	for i := 0; known && runs != nil && i < len(runs); i++ {
		if runs[i].source == source {
			return l.find(id, runs[i].boot)
		}
	}
	return nil
}

// Open reports whether a datagram is of a leaf with a certificate. It returns a payload only if that is under the
// key of the very run that the header names, and deals with any other itself.
func (l *Leaves) Open(source netip.AddrPort, datagram []byte) (header wire.Header, payload []byte, ours bool) {
	if wire.IsBrief(datagram) {
		r := l.at(source)
		if r == nil {
			return header, nil, false
		}
		last := wire.Header{Sender: r.holder.ID, Boot: r.boot, Counter: r.last.Counter}
		ours = l.opens(r, func(sealer *wire.Sealer) bool {
			var err error
			header, payload, err = sealer.OpenBrief(nil, datagram, last)
			return err == nil
		})
		if ours {
			l.hear(r, source, header)
		}
		return header, payload, ours
	}
	header, err := l.own.greeter.Peek(datagram)
	if err != nil || hostid.Reserved.Contains(header.Sender) {
		return header, nil, false
	}
	open := func(sealer *wire.Sealer) bool {
		_, payload, err = sealer.Open(nil, datagram)
		return err == nil
	}
	if r := l.find(header.Sender, header.Boot); r != nil && l.opens(r, open) {
		l.hear(r, source, header)
		return header, payload, true
	}
	l.attend(source, header, datagram)
	return header, nil, true
}

// OpenTick returns a tick that is later than a run's last datagram, and that run's sealer, or nil.
func (l *Leaves) OpenTick(source netip.AddrPort, datagram []byte, last wire.Header) (wire.Tick, *wire.Sealer) {
	var tick wire.Tick
	open := func(sealer *wire.Sealer) (ok bool) {
		tick, ok = sealer.OpenTick(datagram, last)
		return ok
	}
	r := l.find(last.Sender, last.Boot)
	if r == nil || !l.opens(r, open) {
		return wire.Tick{}, nil
	}
	sealer := l.sealerOf(r)
	l.hear(r, source, tick.Header)
	return tick, sealer
}

func (l *Leaves) sealerOf(r *run) *wire.Sealer { return l.sealers.of(l.own.network, r.key) }

// hear takes no replay for the run's last word.
func (l *Leaves) hear(r *run, source netip.AddrPort, header wire.Header) {
	if r.last.Boot == header.Boot && header.Counter <= r.last.Counter && l.at(r.source) == r {
		return
	}
	id := header.Sender
	if r.source != source && l.at(r.source) == r {
		delete(l.bySource, r.source)
	}
	r.last, r.source, l.bySource[source] = header, source, id
	l.warn(r)
	l.offerBadge(r)
	if runs := l.byID[id]; r != &runs[0] {
		runs[0], runs[1] = runs[1], runs[0]
	}
}

// add displaces the run that was not heard last. A badge may be a replay.
func (l *Leaves) add(c certified) bool {
	runs := l.byID[c.holder.ID]
	if runs == nil {
		if len(l.byID) >= maxLeaves {
			return false
		}
		runs = new([2]run)
		l.byID[c.holder.ID] = runs
	}
	r := &runs[1]
	if !runs[0].sound() || runs[0].boot == c.boot {
		r = &runs[0]
	}
	*r = run{certified: c}
	r.seal()
	return true
}

// SealerFor returns that of the leaf at an address, or nil.
func (l *Leaves) SealerFor(to netip.AddrPort) *wire.Sealer {
	if r := l.at(to); r != nil {
		return l.sealerOf(r)
	}
	return nil
}

// Forget takes in that the leaf at an address speaks under a key file.
func (l *Leaves) Forget(source netip.AddrPort) { delete(l.bySource, source) }

// follow expels the leaves that have been revoked, and warns those whose hosts have. That costs little if the revocations are as before.
func (l *Leaves) follow() {
	held := l.Revocations()
	sum := [...]wire.Copy{keyring.CopyOf(held.Revocations), keyring.CopyOf(held.Aside)}
	if l.followed.Held() && l.followed.Get() == sum || (l.Self.Now-l.followedAt).Abs() < followGap {
		return
	}
	l.followedAt = l.Self.Now
	l.followed.Set(sum)
	l.expel(l.revoked)
	for _, id := range slices.Sorted(maps.Keys(l.byID)) {
		if runs := l.byID[id]; runs != nil && runs[0].sound() && l.Leased(id) {
			l.warn(&runs[0])
		}
	}
}

func (l *Leaves) revoked(r *run) bool { return len(l.Revocations().Ending(r.holder)) > 0 }

func (l *Leaves) expel(chosen func(*run) bool) {
	for id, runs := range l.byID {
		for i := 0; runs != nil && i < len(runs); i++ {
			if r := &runs[i]; r.boot != 0 && chosen(r) {
				l.Expel(id, r.boot, l.revoked(r))
				*r = run{}
			}
		}
	}
}

// Audit drops junk, and the leaves that have no lease if the table is nearly full.
func (l *Leaves) Audit() {
	l.desk.chains.Age()
	full := len(l.byID) > maxLeaves/8*7
	maps.DeleteFunc(l.byID, func(id skipplus.ID, runs *[2]run) bool {
		return runs == nil || !runs[0].sound() && !runs[1].sound() || full && !l.Leased(id)
	})
	maps.DeleteFunc(l.bySource, func(source netip.AddrPort, _ skipplus.ID) bool { return l.at(source) == nil })
}

// Locates reports whether a run has signed for an address, or has no certificate to do so with.
// It takes in a signature that has just come, if any.
func (l *Leaves) Locates(leaf wire.Pointer, boot uint64, signature []byte) bool {
	r := l.find(leaf.ID, boot)
	if r == nil {
		return true
	}
	if r.address != leaf.Address && proof.Location(l.Self.Network, leaf).SignedBy(r.holder.Key, signature) {
		r.address, r.located = leaf.Address, string(signature)
		r.seal()
	}
	return r.address == leaf.Address
}

// Location returns a leaf's signature for an address, and its chain, if the host has them.
func (l *Leaves) Location(leaf wire.Pointer) (located *wire.Proof, chain []byte) {
	runs := l.byID[leaf.ID]
	for i := 0; runs != nil && i < len(runs); i++ {
		if r := &runs[i]; r.address == leaf.Address && r.sound() {
			located = &wire.Proof{Step: wire.Located, Pointer: leaf, Number: uint64(r.holder.Number)}
			located.Signature = []byte(r.located)
			return located, []byte(r.chain)
		}
	}
	return nil, nil
}
