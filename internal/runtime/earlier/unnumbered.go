package earlier

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
)

// Releases 0.3.0 and 0.4.0 did not number their decisions, and kept no trace of a retirement that had ended.
// So the file that an upgrade finds is their last word, on who is not retired too. Any other is a backup, which cannot retire those again.
// These versions come after all the ranks that the file has carried along, and before all that is decided from now on.
const (
	retiredInABackup = 3
	darkAtUpgrade    = 4
	retiredAtUpgrade = 5

	// latestRank keeps a wrong clock from reaching the versions of this release.
	latestRank = 0xe000_0000
)

// Numbering gives versions to the gateways of a file that have none.
type Numbering struct {
	// Unnumbered says that the file is whole, and of one of those releases. Restored says that a later release has run in its folder.
	Unnumbered, Restored bool
	// TopRank is from [ReadRanks], or zero. LastDate is the latest that the file has, and Today the present.
	TopRank         uint64
	LastDate, Today int64
	// Known is the folder's register.
	Known register.Table
	// Cleared has an entry for each gateway that Number has called cleared in this folder before. It is seldom called.
	Cleared func() register.Table
}

// Number returns a gateway's version. One that stays zero is not retired, whatever the file says.
// Cleared says that the last word has it running. That may be a whole fleet, and matters only to backups, so it is not for the register.
func (n Numbering) Number(g Gateway) (version uint64, cleared bool) {
	mayBeBackup := n.Restored && n.TopRank == 0
	lastWord := n.Unnumbered && !mayBeBackup
	standing := n.Known.Get(g.ID).Version
	switch {
	case g.Retired && lastWord:
		return max(n.TopRank, n.lastRank()) + retiredAtUpgrade, false
	case g.Retired && n.Cleared().Get(g.ID).Version != 0:
	case g.Retired:
		return retiredInABackup, false
	case g.Run == 0: // A record that never saw it run may have begun after its retirement.
	case lastWord && g.Living:
		return 0, true
	case lastWord:
		return n.TopRank + darkAtUpgrade, false
	case n.Unnumbered && register.IsRetired(standing) && standing < n.lastRank():
		// The upgrade may have been made on an older backup. Dates are believed where that can only list a gateway as dark.
		return standing + 1, false
	}
	return 0, false
}

// lastRank returns the file's last date as release 0.5.0 would rank it, or zero if that is in the future.
func (n Numbering) lastRank() uint64 {
	if n.LastDate > n.Today {
		return 0
	}
	return uint64(min(max(n.LastDate/time.Second.Milliseconds(), 0), latestRank)) &^ 1
}
