package leafkey

import (
	"cmp"
	"errors"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxHosts has room for a leaf's own, and for as many seeds that are not.
	maxHosts = 2 * hostid.Sites * hostid.PerSite
	// longChainGap is the least time between two greetings that bring all of a long chain. For a part of it, that is as much less.
	longChainGap = safety.LongestRoundTrip
	// A host that goes on prompting after so many badges does not accept them, and is shown one each refusedGap.
	refusedAfter, refusedGap = 12, 2 * time.Minute
)

// ErrUntrusted says that a host has no authority in common with the leaf.
var ErrUntrusted = errors.New("datagram is of a host under another authority")

// Hosts are the keys that one run of a leaf has with its hosts. Junk in them changes [Hosts.Sum].
type Hosts struct {
	self    *base.Self
	own     *own
	chains  proof.Chains
	all     []host
	sealers sealers
	met     acquaintances
	// trial is nil unless other credentials have lately been tried.
	trial *trial
	// post queues a greeting.
	post func(to netip.AddrPort, sealer *wire.Sealer, payload []byte)
}

type host struct {
	// Pointer has the address that its badge came from.
	wire.Pointer
	// tag is that of its badge, or zero if there is no key.
	tag uint32
	key wire.Key
	// certificate is the one that has signed that badge.
	certificate wire.Acquaintance
	// former, unless zero, is the key before the last change of either side's badge.
	former wire.Key
	// knows: it has this run's badge, as far as can be told. prompts: it has asked for that.
	knows, prompts bool
	// answerable: it has been tried since the leaf last answered a prompt. So no two can keep each other talking.
	answerable       bool
	askedAt, shownAt base.Time
	// inVain counts the prompts that have been answered since it last knew the badge.
	inVain uint8
	// holds are the pieces of the leaf's chain that it has, until it knows the badge.
	holds uint16
	// given and taken are the most pieces that have got through to it, and from it. A step beyond is answered at once.
	given, taken int
}

// chainAt names the pieces of a host's chain, whose id a leaf does not know if it is a seed.
func chainAt(address netip.AddrPort) wire.Pointer { return wire.Pointer{Address: address} }

// NewHosts returns the keys of a run, of which it has none yet. The seed must be fresh and secret.
func NewHosts(self *base.Self, credentials *credential.Credentials, boot uint64, seed [32]byte,
	post func(netip.AddrPort, *wire.Sealer, []byte)) *Hosts {
	h := &Hosts{self: self, own: newOwn(credentials, boot, seed), post: post}
	h.Reset()
	return h
}

// Succeed takes in the keys of the same run's last badge. What a host still seals with one is dropped, and is no sign of another authority.
func (h *Hosts) Succeed(last *Hosts) {
	for _, known := range last.all {
		h.enter(known.Pointer).former = cmp.Or(known.key, known.former)
	}
	// A revocation may lapse with its signer.
	if slices.Equal(h.own.credentials.Trust.Tags(), last.own.credentials.Trust.Tags()) {
		h.met = last.met
	}
}

func (h *Hosts) isUnderFormerKey(from wire.Pointer, datagram []byte) bool {
	known := h.find(from)
	if known == nil || known.former == (wire.Key{}) {
		return false
	}
	_, _, err := h.sealers.of(h.own.network, known.former).Open(nil, datagram)
	return err == nil
}

// Boot returns the run that the badge is for.
func (h *Hosts) Boot() uint64 { return h.own.badge.Boot }

// Reset drops all that has been learned.
func (h *Hosts) Reset() {
	h.all, h.sealers = nil, make(sealers, 4*maxHosts)
	h.chains, h.trial = proof.Chains{}, nil
	h.met = acquaintances{}
}

// Sum covers all that has been.
func (h *Hosts) Sum() base.Check {
	sum := base.CheckOf(h.met)
	for _, known := range h.all {
		sum = 31*sum + base.CheckOf(known)
	}
	return sum
}

// find goes by the address for a seed, which has no id. It returns nil for one that is not known.
func (h *Hosts) find(p wire.Pointer) *host {
	i := slices.IndexFunc(h.all, func(known host) bool { return known.ID == p.ID || p.ID == 0 && known.Address == p.Address })
	if i < 0 {
		return nil
	}
	return &h.all[i]
}

// enter makes room by dropping the oldest, which is greeted again if it is still needed.
func (h *Hosts) enter(p wire.Pointer) *host {
	if known := h.find(p); known != nil {
		return known
	}
	h.all = append(h.all[max(len(h.all)+1-maxHosts, 0):], host{Pointer: p, askedAt: base.LongAgo, shownAt: base.LongAgo})
	return &h.all[len(h.all)-1]
}

// SealerFor returns that of a host, or nil if there is no key yet.
func (h *Hosts) SealerFor(p wire.Pointer) *wire.Sealer {
	if known := h.find(p); known != nil && known.tag != 0 {
		return h.sealers.of(h.own.network, known.key)
	}
	return nil
}

// Forget drops the key with a host.
func (h *Hosts) Forget(id skipplus.ID) {
	h.all = slices.DeleteFunc(h.all, func(known host) bool { return known.ID == id })
}

// Eagerness says when a leaf shows its badge unasked. That spares a round trip, and takes three times a try's bytes.
type Eagerness uint8

// The degrees.
const (
	// Never: it at most asks for the host's.
	Never Eagerness = iota
	// IfNew: unless the host is known to have it.
	IfNew
	// Always: the host may have restarted, and its prompts may be lost.
	Always
)

// Greet comes before each try of a host in full, and sends what the two still lack. A long chain is shown only when asked for.
func (h *Hosts) Greet(to wire.Pointer, eagerness Eagerness) {
	known := h.find(to)
	switch {
	case known == nil && to.ID == 0:
		known = &host{askedAt: base.LongAgo, shownAt: base.LongAgo}
	case known == nil:
		known = h.enter(to)
	}
	known.answerable = true
	unasked := eagerness == Always || eagerness == IfNew && !known.knows
	if known.prompts || unasked && !h.long() {
		h.show(to.Address, known)
		if !h.long() {
			return // That asks too.
		}
	}
	if known.tag == 0 {
		h.ask(to.Address, known, h.gap(h.chains.Held(chainAt(to.Address))))
	}
}

// Prepare asks for the badge of a host that is not needed yet, unless that was done within some time.
// A leaf that must move there then needs no round trip first.
func (h *Hosts) Prepare(to wire.Pointer, gap base.Time) {
	if known := h.enter(to); known.tag == 0 {
		h.ask(to.Address, known, gap)
	}
}

// long takes the hosts' chains to be as long as the leaf's own.
func (h *Hosts) long() bool { return proof.IsLong(h.own.credentials.Chain) }

// gap is the time for the pieces that are not among those held.
func (h *Hosts) gap(held uint16) base.Time {
	if !h.long() {
		return 0
	}
	all := len(proof.PiecesOf(h.self.ID, h.own.credentials.Chain))
	return longChainGap * base.Time(max(all-bits.OnesCount16(held), 1)) / base.Time(all)
}

func (h *Hosts) question(to netip.AddrPort, known *host) wire.Badge {
	return wire.Badge{Boot: h.own.badge.Boot, Has: known.tag, Holds: h.chains.Held(chainAt(to))}
}

func (h *Hosts) ask(to netip.AddrPort, known *host, gap base.Time) {
	if h.self.Now-known.askedAt >= gap {
		known.askedAt = h.self.Now
		h.post(to, h.own.greeter, pack(new(h.question(to, known)))[0])
	}
}

func (h *Hosts) mayShow(known *host) bool {
	if known.inVain == refusedAfter {
		return h.self.Now-known.shownAt >= refusedGap
	}
	return h.self.Now-known.shownAt >= h.gap(known.holds)
}

func (h *Hosts) show(to netip.AddrPort, known *host) {
	if !h.mayShow(known) {
		return
	}
	if known.prompts {
		known.inVain = min(known.inVain+1, refusedAfter)
	}
	known.shownAt, known.prompts = h.self.Now, false
	for _, payload := range h.own.show(h.question(to, known), known.holds) {
		h.post(to, h.own.greeter, payload)
	}
}

// Opened is what a datagram has brought.
type Opened struct {
	wire.Header
	// Payload is nil for a greeting.
	Payload []byte
	// Again: the last try of its sender has failed for lack of a key, and one more should be made at once.
	Again bool
	// Forgotten: the sender has no key with this run, and so no lease.
	Forgotten bool
	// Revoked: the leaf's certificate is.
	Revoked bool
	// Shunned are the hosts with a certificate that is. KeyFileEnded: the fleet's key file is.
	Shunned      []skipplus.ID
	KeyFileEnded bool
	// Met: the sender has shown a certificate that is new to this run.
	Met bool
}

// Open takes a datagram in full. Its error is [wire.ErrForeign] for one that is not of a host with a certificate.
func (h *Hosts) Open(source netip.AddrPort, datagram []byte) (Opened, error) {
	header, err := h.own.greeter.Peek(datagram)
	if err != nil || !hostid.Valid(header.Sender) {
		return Opened{}, wire.ErrForeign
	}
	from := wire.Pointer{ID: header.Sender, Address: source}
	if sealer := h.SealerFor(from); sealer != nil {
		if _, payload, err := sealer.Open(nil, datagram); err == nil {
			known := h.find(from)
			known.knows, known.prompts, known.inVain = true, false, 0
			known.holds, known.given = 0, 0
			return Opened{Header: header, Payload: payload}, nil
		}
	}
	_, payload, err := h.own.greeter.Open(nil, datagram)
	if err != nil && h.isUnderFormerKey(from, datagram) {
		return Opened{}, wire.ErrStale
	}
	if err != nil {
		return Opened{}, ErrUntrusted
	}
	h.hearInTrial(from, payload)
	opened := Opened{Header: header}
	badge := greeting(&h.chains, chainAt(source), payload)
	switch {
	case badge == nil:
	case len(badge.Ending) > 0:
		ends := h.ends(badge.Ending)
		opened.Revoked = badge.Boot == h.Boot() && ends(h.own.credentials.Holder)
		opened.Shunned, opened.KeyFileEnded = h.shun(ends), ends(keyFile)
	case badge.Boot == h.Boot(): // That keeps out a badge that was recorded for another run, and may be a revoked host's.
		h.onBadge(from, badge, &opened)
	}
	return opened, nil
}

func (h *Hosts) onBadge(from wire.Pointer, m *wire.Badge, opened *Opened) {
	if known := h.find(from); len(m.Public) > 0 && (known == nil || known.tag != tagOf(m.Public)) {
		// While pieces of the host's chain are lacking, the leaf's own can be on its way.
		if chain := h.chains.Whole(chainAt(from.Address)); chain != nil {
			h.chains.Forget(chainAt(from.Address))
			holder, key, ok := h.own.agree(h.self, from, chain, m)
			certificate := acquaintanceOf(holder)
			if !ok || h.met.revoked.has(certificate) {
				return
			}
			known = h.enter(from)
			known.former, known.certificate = cmp.Or(known.key, known.former), certificate
			known.Address, known.tag, known.key = from.Address, tagOf(m.Public), key
			opened.Again, opened.Met = true, !h.met.accepted.has(certificate)
			h.met.accepted.add(certificate)
		}
	}
	known := h.find(from)
	if known == nil {
		return
	}
	if len(m.Public) > 0 && known.tag == tagOf(m.Public) {
		h.chains.Forget(chainAt(from.Address)) // They would pass for pieces of the host's next certificate.
	}
	if taken := bits.OnesCount16(h.chains.Held(chainAt(from.Address))); taken > known.taken {
		known.taken, known.askedAt, opened.Again = taken, base.LongAgo, true
	}
	if known.knows, known.holds = m.Has == h.own.tag, m.Holds; known.knows {
		known.prompts = false
		return
	}
	if given := bits.OnesCount16(m.Holds); given > known.given {
		known.given, known.shownAt, known.inVain, opened.Again = given, base.LongAgo, 0, true
	}
	opened.Forgotten, opened.Again = true, opened.Again || known.answerable && h.mayShow(known)
	known.prompts = true
}

// Answered follows the try that [Opened.Again] has called for.
func (h *Hosts) Answered(id skipplus.ID) {
	if known := h.find(wire.Pointer{ID: id}); known != nil {
		known.answerable = false
	}
}

// ends returns the test of whether the genuine among some revocations end a certificate.
func (h *Hosts) ends(revocations []wire.Entry) func(credential.Holder) bool {
	signed := slices.DeleteFunc(revocations, func(e wire.Entry) bool { return !h.own.credentials.Trust.Admits(e) })
	table, _ := register.Table{}.With(slices.Values(signed))
	return func(holder credential.Holder) bool { return len(keyring.Saved{Revocations: table}.Ending(holder)) > 0 }
}
