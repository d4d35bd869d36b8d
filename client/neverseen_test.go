package client

import (
	"testing"
	"testing/synctest"
)

func TestAGatewayThatAnyAgentHasSeenIsNotListedAsNeverSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const list = `{"since":"2000-01-01T00:00:00Z","complete":true,"dark":[{"gateway":{"id":"2","never_seen":true},"reason":"silent"},`
		a, b := newSite(t, 1), newSite(t, 1)
		a.answering("/v1/watch/outage", list+`{"gateway":{"id":"3","never_seen":true},"reason":"silent"}]}`)
		b.answering("/v1/watch/outage", list+`{"gateway":{"id":"3","boot":7},"reason":"silent"}]}`)
		outage, err := clientOf(t, a, b).Outage(t.Context())
		if err != nil || len(outage.Dark) != 2 || !outage.Dark[0].Gateway.NeverSeen || outage.Dark[1].Gateway.NeverSeen {
			t.Errorf("got %+v, %v", outage, err)
		}
	})
}
