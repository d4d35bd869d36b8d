package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
)

// becomeLeaf has an agent refuse what a leaf's own does.
func (s *site) becomeLeaf() {
	s.Self.Leaf = &directory.LeafStatus{}
	s.before = func(w http.ResponseWriter, r *http.Request) bool {
		switch path := r.URL.Path; {
		case path == "/v1/watch", path == "/v1/picture", path == "/v1/revocations":
			respond(400, "", `{"status":"error","reason":"a leaf cannot"}`)(w, r)
		case strings.HasPrefix(path, "/v1/picture/"):
			respond(503, "1", `{"status":"retry","reason":"yet to fetch"}`)(w, r)
		default:
			return false
		}
		return true
	}
}

func TestAWatchGoesOnBesideALeafsAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf, center := newSite(t, 1), newSite(t, 1, 2)
		leaf.becomeLeaf()
		center.delay = 200 * time.Millisecond
		v := watchThrough(t, leaf, center)
		v.expect(3*time.Second, "up 1, up 2, synced")
		center.Remove(2)
		center.say("down 2")
		v.expect(time.Minute, "down 2")
		if _, err := clientOf(t, leaf, center).Picture(t.Context(), directory.PictureRequest{Range: fernmoor.Prefix(0, 0)}); err != nil {
			t.Error(err)
		}
		for _, err := range clientOf(t, leaf).Watch(t.Context(), fernmoor.Prefix(0, 0)) {
			if !errors.Is(err, directory.ErrInvalid) {
				t.Errorf("the leaf alone gives %v", err)
			}
		}
	})
}

func TestALeafsAgentNeedNotConfirmADecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf, center := newSite(t, 1), newSite(t, 1)
		leaf.becomeLeaf()
		center.answering("/v1/picture/unretire", `{"unretired":1}`)
		c, all := clientOf(t, leaf, center), fernmoor.Prefix(0, 0)
		count, unretiring := c.Unretire(t.Context(), all)
		_, listing := c.Retired(t.Context(), all)
		_, revocations := c.Revocations(t.Context())
		if err := errors.Join(unretiring, listing, revocations, c.Revoke(t.Context(), directory.Revocation{Number: 1})); count != 1 || err != nil {
			t.Errorf("got %d, %v", count, err)
		}
	})
}
