package transport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAStampOf32BitsStillDatesADatagramAfter2038(t *testing.T) {
	const waited = 1700 * time.Millisecond
	for _, year := range []int{2027, 2039, 2107} {
		now := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		arrived := now.Add(-waited)
		stamp := unix.NsecToTimespec(time.Unix(int64(int32(arrived.Unix())), int64(arrived.Nanosecond())).UnixNano())
		if got := sinceStamp(now, stamp); got != waited {
			t.Errorf("in %d it waited %s", year, got)
		}
	}
}
