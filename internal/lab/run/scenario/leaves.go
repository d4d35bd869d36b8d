package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Role is what fleet.csv says in its column leaf.
type Role string

// The roles.
const (
	Member Role = ""
	// NAT is a leaf behind a carrier's NAT, and APN one on a private network that reaches only the hosts.
	NAT Role = "nat"
	APN Role = "apn"
	// Host is a member that hosts leaves. A fleet that has leaves and lists no host is given some.
	Host Role = "host"
)

// IsLeaf reports whether the role is NAT or APN.
func (r Role) IsLeaf() bool { return r == NAT || r == APN }

// The groups that come with the hosts that the lab adds, unless the scenario has groups of these names.
const (
	GroupLeaves = "leaves"
	GroupHosts  = "hosts"
	GroupSite0  = "site0"
	GroupSite1  = "site1"
)

// The settings that hold where a scenario gives none.
// They are stated apart from the gateway's own, so that the checker notices if those drift.
const (
	DefaultKeepalive  = 25 * time.Second
	DefaultNATTimeout = 30 * time.Second

	minKeepalive, maxKeepalive = 10 * time.Second, time.Hour
)

const (
	hostLink = "host"
	// The lab adds a host to each site for so many leaves, and gives each a budget that carries field load.
	leavesPerHost, hostBudget = 10_000, 4096
)

// Leaves are the settings of a fleet that has some. A field that is zero has its default.
type Leaves struct {
	// Keepalive is that of leaves and hosts. MaxAge goes with every request.
	Keepalive, MaxAge time.Duration
	// NATTimeout is how long a NAT keeps a mapping after its leaf last used it.
	NATTimeout time.Duration
	// MonthlyMB, unless zero, is each leaf's plan.
	MonthlyMB float64
}

// WithDefaults returns the settings that a run has.
func (l Leaves) WithDefaults() Leaves {
	l.Keepalive, l.NATTimeout = cmp.Or(l.Keepalive, DefaultKeepalive), cmp.Or(l.NATTimeout, DefaultNATTimeout)
	return l
}

type leavesJSON struct {
	KeepaliveMS  float64 `json:"keepalive_ms,omitempty"`
	MaxAgeMS     float64 `json:"max_age_ms,omitempty"`
	NATTimeoutMS float64 `json:"nat_timeout_ms,omitempty"`
	MonthlyMB    float64 `json:"monthly_mb,omitempty"`
}

func (f *fields) leaves(in leavesJSON) Leaves {
	l := Leaves{
		Keepalive: f.millis("leaves.keepalive_ms", in.KeepaliveMS), MaxAge: f.millis("leaves.max_age_ms", in.MaxAgeMS),
		NATTimeout: f.millis("leaves.nat_timeout_ms", in.NATTimeoutMS),
		MonthlyMB:  f.upTo("leaves.monthly_mb", in.MonthlyMB, math.MaxInt32),
	}
	if keepalive := l.WithDefaults().Keepalive; keepalive < minKeepalive || keepalive > maxKeepalive {
		f.failf("leaves.keepalive_ms", "%v is not from %v to %v", in.KeepaliveMS, Millis(minKeepalive),
			Millis(maxKeepalive))
	}
	return l
}

func (l Leaves) toJSON() leavesJSON {
	return leavesJSON{Millis(l.Keepalive), Millis(l.MaxAge), Millis(l.NATTimeout), l.MonthlyMB}
}

// role reads a cell of the column leaf.
func (f *fields) role(id skipplus.ID, text string) Role {
	role := Role(text)
	if role != Member {
		oneOf(f, "leaf", role, NAT, APN, Host)
	}
	if role == Host && !hostid.Valid(id) {
		f.failf("leaf", "%s is no id for a host, as %s is", id, hostid.Reserved.From)
	}
	if role.IsLeaf() && hostid.Reserved.Contains(id) {
		f.failf("leaf", "%s lies among the ids of hosts", id)
	}
	return role
}

// HasLeaves reports whether any gateway is a leaf or a host.
func (s *Scenario) HasLeaves() bool {
	return slices.ContainsFunc(s.Fleet, func(g Gateway) bool { return g.Role != Member })
}

// HostsPerSite returns how many the lab adds for so many leaves.
func HostsPerSite(leaves int) int {
	return min((leaves+leavesPerHost-1)/leavesPerHost, 2*hostid.PerSite)
}

func (s *Scenario) withRole(has func(Role) bool) (ids []skipplus.ID) {
	for _, g := range s.Fleet {
		if has(g.Role) {
			ids = append(ids, g.ID)
		}
	}
	return ids
}

// addMissingHosts gives a fleet that has leaves and lists no host as many as those need.
func (s *Scenario) addMissingHosts() {
	leaves := len(s.withRole(Role.IsLeaf))
	if leaves > 0 && len(s.withRole(func(r Role) bool { return r == Host })) == 0 {
		s.AddHosts(HostsPerSite(leaves))
	}
}

// AddHosts adds so many to each site, at new addresses. They serve every id.
func (s *Scenario) AddHosts(perSite int) {
	if _, taken := s.Links[hostLink]; !taken {
		s.Links[hostLink] = Link{Delay: FieldLink().Delay, Jitter: time.Millisecond, KbitPerSecond: 1_000_000}
	}
	groups := map[string][]skipplus.ID{GroupLeaves: s.withRole(Role.IsLeaf)}
	for id := hostid.Reserved.From; len(groups[GroupHosts]) < hostid.Sites*perSite; id++ {
		site := [...]string{GroupSite0, GroupSite1}[hostid.Site(id)]
		taken := slices.ContainsFunc(s.Fleet, func(g Gateway) bool { return g.ID == id })
		if taken || len(groups[site]) == perSite {
			continue
		}
		groups[GroupHosts], groups[site] = append(groups[GroupHosts], id), append(groups[site], id)
		s.Fleet = append(s.Fleet, Gateway{
			ID: id, District: GroupHosts, Feeder: id, PrefixBits: 64, Link: hostLink, Slot: Slot(s.Slots), Up: true,
			RoundDatagrams: hostBudget, Role: Host,
		})
		s.Slots++
	}
	for name, ids := range groups {
		if s.Groups[name] == nil && ids != nil {
			s.Groups[name] = ids
		}
	}
}

// WithoutLeaves returns the scenario as its members see it. A fault of a leaf keeps its place, and has no op.
func (s *Scenario) WithoutLeaves() *Scenario {
	leaves := map[skipplus.ID]bool{}
	for _, g := range s.Fleet {
		leaves[g.ID] = g.Role.IsLeaf()
	}
	isLeaf := func(id skipplus.ID) bool { return leaves[id] }
	members := *s
	members.Fleet = slices.DeleteFunc(slices.Clone(s.Fleet), func(g Gateway) bool { return isLeaf(g.ID) })
	members.Groups = map[string][]skipplus.ID{GroupAll: members.Members(GroupAll)}
	for name, ids := range s.Groups {
		members.Groups[name] = slices.DeleteFunc(slices.Clone(ids), isLeaf)
	}
	nobody := func(group string) bool { return group != "" && len(members.Groups[group]) == 0 }
	members.Faults = slices.Clone(s.Faults)
	for i, f := range members.Faults {
		ofLeaf := !f.Op.OnGroup() && isLeaf(f.ID)
		if ofLeaf || nobody(f.Group) || nobody(f.To) || f.Op == OpForget {
			members.Faults[i] = Fault{At: f.At}
		}
	}
	return &members
}
