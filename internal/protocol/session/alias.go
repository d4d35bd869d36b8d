package session

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// maxAliases has room for the neighbors, and for as many strangers several times over.
const maxAliases = 256

// alias is where a peer's datagrams come from, if the address that it states is of the other IP version.
// A gateway that has lost that version could not answer it otherwise.
type alias struct {
	stated, source netip.AddrPort
	at             base.Time
	// check tells it from junk, through which a junk address would be found.
	check uint32
}

func (a alias) sum() uint32 { return 2*fingerprint(a.stated) + fingerprint(a.source) }

// noteAlias takes in a sender that has stated its address. The newest alias comes last.
// An echo through an alias proves nothing of that address, so there is one only while others reach the sender there.
func (p *Port) noteAlias(from *Sender, inUse bool) {
	if from.Via.IsValid() {
		return
	}
	p.aliases = slices.DeleteFunc(p.aliases, func(a alias) bool { return a.stated == from.Address })
	if inUse && from.Address.Addr().Is4() != from.Source.Addr().Is4() && base.Routable(from.Source) {
		a := alias{stated: from.Address, source: from.Source, at: p.self.Now}
		a.check = a.sum()
		p.aliases = append(p.aliases[max(len(p.aliases)+1-maxAliases, 0):], a)
	}
}

// aliasOf returns where to send what is for an address: by the IP version at which this gateway is reached, if it can.
func (p *Port) aliasOf(to netip.AddrPort) netip.AddrPort {
	if len(p.aliases) == 0 || base.Usable(p.address.current) && p.address.sameVersion(to) && p.reached() {
		return to
	}
	if i := slices.IndexFunc(p.aliases, func(a alias) bool { return a.stated == to && a.check == a.sum() }); i >= 0 {
		return p.aliases[i].source
	}
	return to
}

// auditAliases also drops those that could not have been noted.
func (p *Port) auditAliases() {
	p.aliases = slices.DeleteFunc(p.aliases, func(a alias) bool {
		return a.at > p.self.Now || a.at < p.self.Now-pathLife || a.check != a.sum()
	})
	if len(p.aliases) == 0 {
		p.aliases = nil
	}
}
