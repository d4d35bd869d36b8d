package client

import (
	"testing"
	"testing/synctest"
)

func TestAListFromABackupIsARetryAndYieldsToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listing := func(body string) *site {
			s := newSite(t)
			s.answering("/v1/picture/retired", body)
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
