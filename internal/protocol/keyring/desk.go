package keyring

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// deskBytes of each datagram of the budget may go to callers, which is three fifths.
	deskBytes = 190
	// About what a signed step and a full datagram take.
	stepBytes, datagramBytes = 300, 576
	fewRevocations           = 12
	// A caller is taken on while less than bookedAtMost is promised.
	bookedAtMost = time.Second
	// busyFetches use all that callers get. Any more would only make each take longer.
	busyFetches, maxFetches = 2, 16
	// So do maxFetchers, each of which counts until it has not asked for fetcherStays.
	maxFetchers, fetcherStays = 3, time.Second
	invitationBurst           = 4
)

// desk serves callers that have no key in common with this gateway. It finishes a few before it starts more, and sends the rest on.
type desk struct {
	// The reading of strangers' messages has another pace than that of the expected, so that none can crowd those out.
	strangers, expected    pace
	invitations, referrals pace
	claims                 proof.Cache[claim, pace]
	// bookedUntil is when all that callers have been promised will have been sent.
	bookedUntil base.Time
	// guests are owed one more answer, however busy the desk. It has when each was last heard.
	guests proof.Cache[netip.AddrPort, base.Time]
	// served are the last callers that were given the key. Each can pass it on seconds before it is anybody's neighbor.
	served   [8]netip.AddrPort
	servedAt base.Time
	// fetches wait for their turns, of which the next is at fetchAt. A dropped one would cost its caller a timeout.
	fetches []fetch
	fetchAt base.Time
	// fetching are the guests that have last been taken on, or have fetched.
	fetching [maxFetchers]fetcher
}

type fetcher struct {
	from netip.AddrPort
	at   base.Time
}

type fetch struct {
	from    netip.AddrPort
	encoded []byte
	sealer  *wire.Sealer
}

func (d *desk) audit(now base.Time) {
	d.guests.Age()
	d.claims.Age()
	d.bookedUntil, d.fetchAt = min(d.bookedUntil, now+2*bookedAtMost), min(d.fetchAt, now+visitLasts)
}

// pace spaces events, after a burst.
type pace struct{ at base.Time }

func (p *pace) allows(now, gap base.Time, burst int) bool {
	if (p.at - now).Abs() < gap {
		return false
	}
	p.at = min(max(p.at, now-base.Time(burst)*gap)+gap, now)
	return true
}

// takes is how long some bytes use up the callers' share of the link. Callers go before lookups, so on a full link that share is a third as large.
func (k *Keyring) takes(bytes int) base.Time {
	if k.Pacer.State() >= pacer.Full {
		bytes *= 3
	}
	return k.Self.Round * base.Time(bytes) / base.Time(deskBytes*min(k.Pacer.Budget(), base.DefaultBudget))
}

// allows holds something to one in so many datagrams of the budget.
func (k *Keyring) allows(p *pace, oneIn int) bool {
	return p.allows(k.Self.Now, base.Time(oneIn)*k.Self.Round/base.Time(min(k.Self.Budget, base.DefaultBudget)), 4*base.DefaultBudget/oneIn)
}

// mayRead bounds what others can make this gateway check.
func (k *Keyring) mayRead(expected bool) bool {
	return expected && k.allows(&k.desk.expected, 2) || k.allows(&k.desk.strangers, 2)
}

func (k *Keyring) lately(times *proof.Cache[netip.AddrPort, base.Time], address netip.AddrPort) bool {
	at, found := times.Get(address, maxStrangers)
	return found && (k.Self.Now-at).Abs() < visitLasts
}

func (k *Keyring) isNeighbor(address netip.AddrPort) bool {
	return slices.ContainsFunc(k.Overlay.Neighbors, func(n *overlay.Neighbor) bool { return n.Address == address })
}

// owes reports whether a caller is answered however busy the desk is.
func (k *Keyring) owes(caller netip.AddrPort) bool {
	return k.lately(&k.desk.guests, caller) || k.isNeighbor(caller)
}

// busy reports whether the desk takes on no further caller. It is so sooner for one that must fetch revocations.
func (k *Keyring) busy(toFetch bool) bool {
	booked := k.desk.bookedUntil - k.Self.Now
	return booked >= bookedAtMost || toFetch && (booked > bookedAtMost/4 || len(k.desk.fetches) >= busyFetches || k.fetchers() >= maxFetchers)
}

// Thronged reports whether callers have lately been sent on.
func (k *Keyring) Thronged() bool { return (k.Self.Now - k.desk.referrals.at).Abs() < visitLasts }

// servesCallers reports whether one has just been given the key, or sent on. A crowd of them would leave this gateway's clients no budget.
func (k *Keyring) servesCallers() bool {
	return k.desk.served[0].IsValid() && (k.Self.Now-k.desk.servedAt).Abs() < k.Self.Round || k.Thronged()
}

func (k *Keyring) fetchers() (count int) {
	for _, f := range k.desk.fetching {
		if f.from.IsValid() && (k.Self.Now-f.at).Abs() < fetcherStays && k.lately(&k.desk.guests, f.from) {
			count++
		}
	}
	return count
}

func (k *Keyring) noteFetcher(from netip.AddrPort) {
	d := &k.desk
	i := slices.IndexFunc(d.fetching[:], func(f fetcher) bool { return f.from == from })
	if i < 0 {
		i = len(d.fetching) - 1
	}
	copy(d.fetching[1:i+1], d.fetching[:])
	d.fetching[0] = fetcher{from, k.Self.Now}
	d.guests.Put(from, k.Self.Now, maxStrangers)
}

func (k *Keyring) mustFetch(caller *wire.Keying) bool {
	return caller.Set != k.set.digest && caller.Weight <= k.summary.Weight
}

// hasMuchToFetch is false for a caller that a few datagrams will serve.
func (k *Keyring) hasMuchToFetch(caller *wire.Keying) bool {
	return k.mustFetch(caller) && min(k.summary.Weight-caller.Weight, uint64(k.set.count)) > fewRevocations
}

func (k *Keyring) book(work base.Time) {
	k.desk.bookedUntil = min(max(k.desk.bookedUntil, k.Self.Now)+work, k.Self.Now+2*bookedAtMost)
}

// takeOn is for a caller whose greeting has been checked. One that must fetch is owed the key after that.
func (k *Keyring) takeOn(from netip.AddrPort, m *wire.Keying) {
	if !k.mustFetch(m) {
		k.desk.guests.Put(from, base.LongAgo, maxStrangers)
		return
	}
	k.noteFetcher(from)
	k.book(k.takes(2 * datagramBytes))
}

// askForChain answers a greeting that has come without all of its certificate.
func (k *Keyring) askForChain(from netip.AddrPort, m *wire.Keying) {
	if k.isNeighbor(from) || !k.busy(k.hasMuchToFetch(m)) && k.grants(invitations, from, 0) &&
		k.desk.invitations.allows(k.Self.Now, k.takes(len(k.Own.Chain)+stepBytes), invitationBurst) {
		if k.desk.guests.Put(from, k.Self.Now, maxStrangers); k.hasMuchToFetch(m) {
			k.book(bookedAtMost / 2) // It is no fetcher before its greeting has been checked.
		}
		k.exchange.outbox.Post(from, referral(m, netip.AddrPort{}))
	} else {
		k.sendOn(from, m)
	}
}

// sendOn names another member that a caller may ask instead.
func (k *Keyring) sendOn(from netip.AddrPort, m *wire.Keying) {
	if m.Step == wire.Handout || !k.allows(&k.desk.referrals, 4) {
		return
	}
	d := &k.desk
	if i := k.Self.Random.IntN(2 * len(d.served)); i < len(d.served) && d.served[i].IsValid() && (k.Self.Now-d.servedAt).Abs() < visitLasts {
		k.exchange.outbox.Post(from, referral(m, d.served[i]))
	} else if n := k.Overlay.Draw(); n != nil && !n.Doubted() {
		k.exchange.outbox.Post(from, referral(m, n.Address))
	}
}

func (d *desk) noteServed(now base.Time, caller netip.AddrPort) {
	if (now - d.servedAt).Abs() >= visitLasts {
		clear(d.served[:])
	}
	copy(d.served[1:], d.served[:])
	d.served[0], d.servedAt = caller, now
}

// onFetch gives anybody the revocations, which are no secret. Half the queue is kept for those that have greeted.
func (k *Keyring) onFetch(from netip.AddrPort, m *wire.Fetch, sealer *wire.Sealer) {
	d, room := &k.desk, maxFetches/2
	if k.lately(&d.guests, from) {
		k.noteFetcher(from)
		room = maxFetches
	}
	waiting := fetch{from, new(wire.Encoder).Append(nil, m), sealer}
	if i := slices.IndexFunc(d.fetches, func(f fetch) bool { return f.from == from }); i >= 0 {
		d.fetches[i] = waiting
	} else if len(d.fetches) < room {
		d.fetches = append(d.fetches, waiting)
	}
}

func (k *Keyring) serveFetches() base.Time {
	for d := &k.desk; len(d.fetches) > 0; d.fetches = slices.Delete(d.fetches, 0, 1) {
		if d.fetchAt > k.Self.Now {
			return d.fetchAt
		}
		from, queued := d.fetches[0].from, k.Pacer.Waiting(pacer.Notices)
		k.visits.visitors.Put(from, visit{k.Self.Now, d.fetches[0].sealer}, maxStrangers)
		for message := range new(wire.Decoder).All(d.fetches[0].encoded) {
			k.revocations.Hear(&session.Sender{Pointer: wire.Pointer{Address: from}, Source: from}, message)
		}
		d.fetchAt = k.Self.Now + k.takes(max(k.Pacer.Waiting(pacer.Notices)-queued, 1)*datagramBytes)
	}
	return base.Never
}
