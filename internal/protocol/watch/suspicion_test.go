package watch

import (
	"testing"
	"time"
)

func TestAMemberThatOnlyTheWatcherMissesIsASuspectInTime(t *testing.T) {
	const promised, margin = 3500 * time.Millisecond, 200 * time.Millisecond
	r := synced(t)
	r.silence30()
	r.watcher.require(r.watcher.members.find(30))
	r.expect(promised - margin)
	r.expect(2*margin, "suspect 30.1")
}
