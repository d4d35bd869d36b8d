package client

import (
	"testing"
	"testing/synctest"

	"fernmoor.example/fernmoor/directory"
)

func TestWhyTakesTheReportOfTheAgentThatKnowsMostInEitherOrder(t *testing.T) {
	const unknown = `{"state":"never_seen","asked":6,"answered":6}`
	for other, want := range map[string]directory.Presence{
		`{"state":"dark"}`:                        directory.PresenceNeverSeen,
		`{"state":"dark","asked":2,"answered":2}`: directory.PresenceDark,
	} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newSite(t, 1), newSite(t, 1)
			a.answering("/v1/gateways/0000000000000009/why", other)
			b.answering("/v1/gateways/0000000000000009/why", unknown)
			for _, c := range []*Client{clientOf(t, a, b), clientOf(t, b, a)} {
				if why, err := c.Why(t.Context(), directory.WhyRequest{ID: 9}); err != nil || why.State != want {
					t.Errorf("beside %s: got %+v, %v", other, why, err)
				}
			}
		})
	}
}
