package leaf

import (
	"hash/crc32"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// traits are what the hosts say when an operator asks how this leaf is doing, which so costs it no data.
// A leaf that a host hears is not isolated, whatever it thought when it spoke. A host sees a short binding for itself.
func (l *Leaf) traits() []byte {
	warnings := slices.DeleteFunc(l.Status(l.self.Now).Warnings, func(w base.Warning) bool {
		return w.Code == base.WarnIsolated || w.Code == base.WarnShortBinding
	})
	return l.config.Traits(warnings).Pack()
}

func (l *Leaf) traitsSum() uint32 {
	return crc32.ChecksumIEEE(new(wire.Encoder).Append(l.traits(), &wire.Hold{Met: l.met()}))
}
