package client

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// One side retired the gateway ten minutes ago. The other saw it die a minute ago, but its clock is an hour behind.
func TestAWrongClockHidesNoOutageFromAMergedList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const behind = time.Hour
		slow, retirer := cutInTwo(t)
		ago := func(d time.Duration) string { return time.Now().Add(-d).Format(time.RFC3339) }
		slow.answering("/v1/watch/outage", fmt.Sprintf(
			`{"since":%q,"complete":true,"dark":[{"gateway":{"id":"2","boot":7},"reason":"left","witnessed":true,"time":%q}]}`,
			ago(time.Hour+behind), ago(time.Minute+behind)))
		answer := slow.before
		slow.before = func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Date", time.Now().Add(-behind).UTC().Format(http.TimeFormat))
			return answer(w, r)
		}
		retirer.answeringAll(map[string]string{
			"/v1/watch/outage":    fmt.Sprintf(`{"since":%q,"partitioned":true,"dark":[]}`, ago(time.Hour)),
			"/v1/picture/retired": fmt.Sprintf(`{"retired":[{"gateway":{"id":"2"},"retired_at":%q}]}`, ago(10*time.Minute)),
		})
		outage, _ := clientOf(t, slow, retirer).Outage(t.Context())
		if len(outage.Dark) != 1 {
			t.Errorf("got %+v", outage)
		}
	})
}
