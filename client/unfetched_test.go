package client

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
)

func TestAListFromABackupIsARetryAndYieldsToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listing := func(body string) *site {
			s := newSite(t)
			s.before = func(w http.ResponseWriter, r *http.Request) bool {
				asked := r.URL.Path == "/v1/picture/retired"
				if asked {
					_, _ = io.WriteString(w, body)
				}
				return asked
			}
			return s
		}
		const backup, present = `{"retired":[{"gateway":{"id":"0000000000000001"}}],"unfetched":true}`, `{"retired":[{"gateway":{"id":"0000000000000002"}}]}`
		if retired, err := clientOf(t, listing(backup)).Retired(t.Context()); len(retired) != 1 || !isRetry(err) {
			t.Errorf("alone: got %v, %v", retired, err)
		}
		if retired, err := clientOf(t, listing(backup), listing(present)).Retired(t.Context()); len(retired) != 1 || retired[0].Gateway.ID != 2 || err != nil {
			t.Errorf("beside another: got %v, %v", retired, err)
		}
	})
}
