package leafsearch

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A host is reported once questions have gone unanswered for reportedAfter, until reportedFor after the last.
const reportedAfter, reportedFor = 2 * time.Second, 30 * time.Second

// Unanswered reports whether a host has lately left this gateway's questions so.
func (ss *Searches) Unanswered(now base.Time, host skipplus.ID) bool {
	known, asked := ss.hosts[host]
	return asked && known.last-known.first >= reportedAfter && now-known.last < reportedFor
}
