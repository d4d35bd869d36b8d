package client

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func (s *site) answeringAll(bodies map[string]string) {
	s.before = func(w http.ResponseWriter, r *http.Request) bool {
		body, known := bodies[r.URL.Path]
		if known {
			respond(200, "", body)(w, r)
		}
		return known
	}
}

func TestAnOutageIsNotCompleteUntilTheAgentBeyondACutHasItsList(t *testing.T) {
	const live = `"since":"2000-01-01T00:00:00Z","partitioned":true,`
	for fields, complete := range map[string]bool{"": false, live + `"filling":true,`: false, live: true} {
		synctest.Test(t, func(t *testing.T) {
			a, b := cutInTwo(t)
			b.answering("/v1/watch/outage", "{"+fields+`"dark":[]}`)
			if outage, err := clientOf(t, a, b).Outage(t.Context()); err != nil || outage.Complete != complete {
				t.Errorf("with %s: got %+v, %v", fields, outage, err)
			}
		})
	}
}

// A retirement from before the cut has been undone on the large side.
func TestWhatWasRetiredBeyondACutIsNotDark(t *testing.T) {
	for ago, want := range map[time.Duration]int{time.Minute: 1, 15 * time.Minute: 1, 20 * time.Minute: 2} {
		synctest.Test(t, func(t *testing.T) {
			a, b := cutInTwo(t)
			// The cut began 18 minutes ago, and the second agent has restarted since.
			a.answering("/v1/watch/outage", fmt.Sprintf(`{"since":%q,"complete":true,"dark":[{"gateway":{"id":"2"}},{"gateway":{"id":"3"}},{"gateway":{"id":"5"},"time":%[1]q}]}`,
				time.Now().Add(-18*time.Minute).Format(time.RFC3339)))
			b.answeringAll(map[string]string{
				"/v1/watch/outage":    fmt.Sprintf(`{"since":%q,"partitioned":true,"dark":[]}`, time.Now().Add(-10*time.Minute).Format(time.RFC3339)),
				"/v1/picture/retired": fmt.Sprintf(`{"retired":[{"gateway":{"id":"2"},"retired_at":%q}]}`, time.Now().Add(-ago).Format(time.RFC3339)),
			})
			if outage, err := clientOf(t, a, b).Outage(t.Context()); err != nil || !outage.Complete || len(outage.Dark) != want {
				t.Errorf("retired %s ago: got %+v, %v", ago, outage, err)
			}
		})
	}
}

func TestWhatWasUnretiredBeyondACutIsDark(t *testing.T) {
	for later, want := range map[time.Duration]int{time.Minute: 1, -time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			a, b := cutInTwo(t)
			retiredAt := time.Now().Add(-10 * time.Minute)
			a.answeringAll(map[string]string{
				"/v1/watch/outage":    fmt.Sprintf(`{"since":%q,"complete":true,"dark":[]}`, retiredAt.Format(time.RFC3339)),
				"/v1/picture/retired": fmt.Sprintf(`{"retired":[{"gateway":{"id":"2"},"retired_at":%q}]}`, retiredAt.Format(time.RFC3339)),
			})
			b.answering("/v1/watch/outage", fmt.Sprintf(`{"since":%q,"partitioned":true,"dark":[{"gateway":{"id":"2"},"unretired_at":%[1]q}]}`, retiredAt.Add(later).Format(time.RFC3339)))
			if outage, err := clientOf(t, a, b).Outage(t.Context()); err != nil || !outage.Complete || len(outage.Dark) != want {
				t.Errorf("undone %s later: got %+v, %v", later, outage, err)
			}
		})
	}
}

// The large side has gateway 2 as dark throughout, one small side has retired it, and the other has it in service later.
func TestAListFromThreeSidesGoesByTheLatestWordOfAny(t *testing.T) {
	for _, field := range []string{"unretired_at", "after"} {
		for later, want := range map[time.Duration]int{time.Minute: 1, -time.Minute: 0} {
			synctest.Test(t, func(t *testing.T) {
				a, b := cutInTwo(t)
				c := newSite(t, 6)
				c.Silent, c.Partitioned = b.Silent, true
				ago := func(d time.Duration) string { return time.Now().Add(-d).Format(time.RFC3339) }
				const retiredAgo = 10 * time.Minute
				a.answering("/v1/watch/outage", fmt.Sprintf(
					`{"since":%q,"complete":true,"dark":[{"gateway":{"id":"2","boot":7},"reason":"left"}]}`, ago(time.Hour)))
				b.answeringAll(map[string]string{
					"/v1/watch/outage":    fmt.Sprintf(`{"since":%q,"partitioned":true,"dark":[]}`, ago(time.Hour)),
					"/v1/picture/retired": fmt.Sprintf(`{"retired":[{"gateway":{"id":"2"},"retired_at":%q}]}`, ago(retiredAgo)),
				})
				c.answeringAll(map[string]string{
					"/v1/watch/outage": fmt.Sprintf(
						`{"since":%q,"partitioned":true,"dark":[{"gateway":{"id":"2","boot":7},"reason":"silent",%q:%q}]}`,
						ago(time.Hour), field, ago(retiredAgo-later)),
					"/v1/picture/retired": `{"retired":[]}`,
				})
				for _, order := range [][]*site{{a, b, c}, {c, b, a}, {b, c, a}} {
					outage, err := clientOf(t, order...).Outage(t.Context())
					if err != nil || !outage.Complete || len(outage.Dark) != want {
						t.Errorf("%s %s later: got %+v, %v", field, later, outage, err)
					}
				}
			})
		}
	}
}
