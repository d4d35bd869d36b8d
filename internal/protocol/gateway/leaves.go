package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/leafsearch"
	"fernmoor.example/fernmoor/internal/protocol/leafwatch"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxToSelf caps the messages that a host sends itself in one turn.
const maxToSelf = 4096

// leaves is the layers that a gateway has only once there is a sign that its fleet has a host.
// Nil has the methods that the rest calls, and changes nothing.
type leaves struct {
	g        *Gateway
	list     leaflist.List
	searches leafsearch.Searches
	follower leafwatch.Follower
	// host is nil unless the settings make this gateway one.
	host *host.Host
	// keys is nil unless it is a host with a certificate.
	keys *leafkey.Leaves
	// toSelf are the messages that wait to pass between the host and the layers that ask it.
	toSelf [][]byte
	// blindUntil is when the sign came, if leaves may have been acknowledged before.
	// A request that began earlier has not asked about them.
	blindUntil base.Checked[base.Time]
	// compared is the list's sum and the roster's length, as of the last search for ids that are in both.
	compared base.Checked[[2]uint32]
}

// HostConfig is the settings that make a gateway a host.
type HostConfig = host.Config

// HostSaved is what a host keeps on disk.
type HostSaved = host.Saved

// LeafList is a gateway's copy of who the hosts are and which ids are leaves.
type LeafList = leaflist.Saved

// LeafList returns what to keep on disk of that, at no cost.
func (g *Gateway) LeafList() LeafList {
	if g.leaves == nil {
		return LeafList{}
	}
	return g.leaves.list.Saved()
}

// LeafListWhole reports whether that has caught up in this run, as far as can be told.
func (g *Gateway) LeafListWhole() bool { return g.leaves == nil || g.leaves.list.Whole() }

// RecallLeafList takes in Config.LeafList late.
func (g *Gateway) RecallLeafList(now base.Time, saved LeafList) {
	g.setClock(now)
	switch {
	case saved.Empty():
	case g.leaves == nil:
		g.wireLeaves(saved)
		g.leaves.blindUntil.Set(now)
	default:
		g.leaves.list.Merge(saved)
	}
}

// RecallHosting takes in HostConfig.Saved late.
func (g *Gateway) RecallHosting(now base.Time, saved host.Saved) {
	g.setClock(now)
	if h := g.leaves.hosting(); h != nil {
		h.Recall(saved)
	}
}

// Hosting returns the status of a host, and what to keep on disk of it. It reports false for any other gateway.
func (g *Gateway) Hosting() (status host.Status, saved host.Saved, hosts bool) {
	if g.leaves.hosting() == nil {
		return status, saved, false
	}
	return g.leaves.host.Status(), g.leaves.host.Saved(), true
}

// Dropped reports datagrams for which the socket has had no room. A host's driver must call it about every second.
func (g *Gateway) Dropped(datagrams int) {
	if h := g.leaves.hosting(); h != nil {
		h.Dropped(datagrams)
	}
}

// hasHosts reports whether there has been a sign of one.
func (g *Gateway) hasHosts() bool { return g.leaves != nil && !g.leaves.list.Unheard() }

func (g *Gateway) wireLeaves(saved LeafList) {
	l := &leaves{g: g}
	g.leaves = l
	l.list = leaflist.New(register.Parts{Self: &g.self, Port: &g.port, Pacer: &g.pacer, Overlay: &g.table}, saved)
	g.identity.followLeaves(&l.searches)
	ask := func(to wire.Pointer, m wire.Message) bool {
		g.identity.challenge(m)
		return l.send(pacer.Queries, to, m)
	}
	l.searches = leafsearch.New(leafsearch.Parts{
		Self: &g.self, Pacer: &g.pacer, List: &l.list, Members: &g.searches, Deliver: g.finish, Send: ask,
	})
	l.follower.Init(leafwatch.Parts{
		Self: &g.self, Pacer: &g.pacer, List: &l.list, Searches: &l.searches, Send: ask,
		InTouch: func() bool { return g.self.Joined && !g.Isolated() },
		Members: &g.watcher, Ran: g.retirements.Ran,
	}, &g.watches)
	if g.config.Host != nil {
		l.host = host.New(host.Parts{
			Self: &g.self, Port: &g.port, Pacer: &g.pacer, List: &l.list, Lookup: g.lookup, Range: g.list,
			Spreading:   func() bool { return !g.Isolated() && !g.mark.CutOff() },
			SealerFor:   l.sealerFor,
			Locates:     l.locates,
			Prompt:      l.prompt,
			Certificate: l.certificateOf, Revoked: l.revoked,
			Sign:        g.identity.signTell,
			Retirements: &g.retirements, MayBeMember: g.mayBeMember, LookupMember: g.searches.Lookup,
			Reply: func(to wire.Pointer, m wire.Message) { l.send(pacer.Notices, to, m) },
		}, *g.config.Host)
		l.wireKeys()
	}
}

// meetLeaves takes in the first sign of a host.
// A gateway that has been in the fleet all along has that before any leaf is acknowledged.
func (g *Gateway) meetLeaves() {
	allAlong := g.hostSight() == leafwatch.Clear && g.self.Joined && !watch.JustWoke(&g.watcher)
	g.wireLeaves(LeafList{})
	if allAlong {
		g.leaves.list.Found()
	} else {
		g.leaves.blindUntil.Set(g.self.Now)
	}
}

// noteReport takes in the last sign of a host that may come before a denial. The gateway has missed all earlier ones.
func (g *Gateway) noteReport(from wire.Pointer, m *wire.Report) {
	if m.Leaves && g.leaves == nil {
		g.wireLeaves(LeafList{})
		g.leaves.blindUntil.Set(g.self.Now)
		if from.Address.IsValid() {
			g.leaves.list.Differs(from.Address)
		}
	}
}

// lookup starts one for a client, or for a leaf's.
func (g *Gateway) lookup(request search.LookupRequest) {
	if g.concernsLeaves(skipplus.Only(request.ID)) {
		g.leaves.searches.Lookup(request)
	} else {
		g.noteUnsure(request.Tag, request.Timeout)
		g.searches.Lookup(request)
	}
}

// list does the same for a range.
func (g *Gateway) list(request search.RangeRequest) {
	if g.concernsLeaves(request.Range) {
		g.leaves.searches.Range(request)
	} else {
		g.noteUnsure(request.Tag, request.Timeout)
		g.searches.Range(request)
	}
}

func (g *Gateway) concernsLeaves(ids skipplus.Range) bool {
	return g.leaves != nil && !g.farewell.begun && g.leaves.searches.Concerns(ids)
}

// finish hands an answer to the client or the leaf that has asked.
func (g *Gateway) finish(answer search.Answer) {
	if search.OwnerOf(answer.Tag) == search.ByErrand {
		g.leaves.host.OnAnswer(&answer)
		return
	}
	answer.CountIn(&g.self.Counters)
	g.driver.Answer(answer)
}

// send passes a message between an origin and a host, which may both be this gateway.
func (l *leaves) send(lane pacer.Lane, to wire.Pointer, m wire.Message) bool {
	if to.ID == l.g.self.ID {
		if len(l.toSelf) >= maxToSelf {
			return false
		}
		l.toSelf = append(l.toSelf, slices.Clone(l.g.port.Encode(m)))
		return true
	}
	if _, toHost := l.list.Hosts().Find(to.ID); toHost && l.host != nil {
		lane = pacer.Gathered
	}
	return l.g.pacer.Post(lane, to.Address, m)
}

func (l *leaves) hosting() *host.Host {
	if l == nil {
		return nil
	}
	return l.host
}

// briefSenders knows who sends brief datagrams: neighbors, and a host's leaves.
type briefSenders Gateway

func (b *briefSenders) LastHeader(source netip.AddrPort) (wire.Header, bool) {
	header, known := b.table.Neighbors.LastHeader(source)
	if h := b.leaves.hosting(); !known && h != nil {
		return h.LastHeader(source)
	}
	return header, known
}

// dispatchLeaves is shown each message of a member, and reports whether it concerns only these layers.
// With fresh, the datagram has held a neighbor's newest Sync.
func (g *Gateway) dispatchLeaves(from *session.Sender, message wire.Message, fresh bool) bool {
	if g.leaves == nil && leaflist.Announces(message) {
		g.meetLeaves()
	}
	l := g.leaves
	if l == nil {
		return false
	}
	switch m := message.(type) {
	case *wire.Listing:
		l.list.OnListing(from.Address, m, fresh)
	case *wire.Digest, *wire.Fetch, *wire.Excerpt:
		l.list.Hear(from, m)
		return false
	case *wire.Tell:
		if l.isFromHost(from) {
			l.hearMember(from.Pointer, m)
		}
	case *wire.Sync:
		if l.host != nil {
			l.host.NoteCall(from.ID, from.Source, m.Joined)
		}
		return false
	case *wire.Fellow:
		if l.host != nil {
			l.host.OnFellow(from, m)
		}
	default:
		return l.hearMember(from.Pointer, message)
	}
	return true
}

func (l *leaves) hearMember(from wire.Pointer, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Tell:
		l.searches.OnTell(from, m)
	case *wire.Listed:
		l.searches.OnListed(from, m)
	case *wire.News:
		l.follower.OnNews(from, m)
	case *wire.Follow:
		if l.host != nil {
			l.host.OnFollow(from, m)
		}
	case *wire.Ask:
		if l.host != nil {
			l.host.OnAsk(from, m)
		}
	case *wire.Vouch:
		if l.host != nil {
			l.host.OnVouch(from, m)
		}
	case *wire.Renewed:
		if l.host != nil {
			l.host.OnRenewed(from.ID, m)
		}
	case *wire.Browse:
		if l.host != nil {
			l.host.OnBrowse(from, m)
		}
	default:
		return false
	}
	return true
}

// wasBlindAt reports whether a request that began at a time was too early to ask about leaves.
func (l *leaves) wasBlindAt(began base.Time) bool {
	return l != nil && l.blindUntil.Held() && began <= l.blindUntil.Get()
}

// answerAll moves on the requests about leaves and the searches among members, each of which may wait for the other.
// It returns when it is next needed.
func (g *Gateway) answerAll() base.Time {
	l := g.leaves
	if l == nil {
		return min(g.reviewHostSeek(), g.answer())
	}
	next := min(g.reviewHostSeek(), l.advance(), g.answer())
	if l.searches.DueAt() <= g.self.Now {
		next = min(l.advance(), g.answer())
	}
	return min(next, l.searches.DueAt(), l.follower.DueAt())
}

func (l *leaves) advance() base.Time {
	l.follower.Advance()
	next := min(l.list.Advance(), l.searches.Advance())
	if l.keys != nil {
		next = min(next, l.keys.Advance())
	}
	if l.host != nil {
		l.hearSelf()
		l.host.Advance()
		l.hearSelf()
		next = min(next, l.host.DueAt())
	}
	return next
}

func (l *leaves) hearSelf() {
	self := wire.Pointer{ID: l.g.self.ID, Address: l.g.port.Address()}
	for ; len(l.toSelf) > 0; l.toSelf = l.toSelf[1:] {
		message, _, _ := new(wire.Decoder).Next(l.toSelf[0])
		l.hearMember(self, message)
	}
}

func (l *leaves) accompany() {
	if l != nil {
		l.list.Accompany()
	}
}

func (l *leaves) wokeLate(late base.Time) {
	if l == nil {
		return
	}
	if late >= safety.Stall {
		l.list.Stalled()
		l.searches.Stalled()
		l.follower.Stalled()
	}
	if l.host != nil {
		l.host.Stalled(late)
	}
}

func (l *leaves) cancel(chosen func(tag uint64) bool) {
	if l != nil {
		l.searches.Cancel(search.ByClient, chosen)
	}
}

func (l *leaves) leave() {
	if l != nil {
		l.searches.Stop()
	}
}

// followConversions counts again only if the list or the roster has changed.
func (l *leaves) followConversions() {
	list, known := l.list.Saved(), l.g.roster.Saved().Known
	sums := [...]uint32{list.Sum(), uint32(known.Len())}
	if !l.g.roster.CaughtUp() || l.compared.Held() && l.compared.Get() == sums {
		return
	}
	l.compared.Set(sums)
	converted := 0
	for id := range known.Within(skipplus.WholeLine) {
		if list.Has(id) {
			converted++
		}
	}
	l.g.census.FollowConversions(converted)
}

func (l *leaves) audit() {
	if l == nil {
		return
	}
	l.list.Audit()
	l.searches.Audit()
	l.followConversions()
	if l.keys != nil {
		l.keys.Audit()
	}
	if l.host != nil {
		l.host.Audit()
	} else if l.g.self.Joined {
		l.list.Withdraw(l.g.self.ID) // An earlier run may have been a host.
		l.standInForHosts()
	}
}
