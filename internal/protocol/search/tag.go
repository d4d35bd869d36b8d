package search

// Owner is the part of a gateway that has made a request. Only it gets the answer, and only it may cancel.
type Owner uint8

// The owners.
const (
	// ByClient is zero, so that a driver's own numbers are its tags.
	ByClient Owner = iota
	ByWatch
	// ByLeafSearch asks the members for a request that may concern leaves.
	ByLeafSearch
	// ByErrand is a host that asks for one of its leaves.
	ByErrand
	// ByHost asks whether a member has a leaf's id.
	ByHost
	// ByHostSeek looks for the fleet's hosts.
	ByHostSeek
)

// numberBits of a tag are its owner's to choose. The rest name that owner.
const numberBits = 56

// Tag returns a tag of this owner's, whatever the number. Numbers that differ in their low 56 bits give different ones.
func (o Owner) Tag(number uint64) uint64 { return uint64(o)<<numberBits | number&(1<<numberBits-1) }

// OwnerOf returns who has made a request.
func OwnerOf(tag uint64) Owner { return Owner(tag >> numberBits) }
