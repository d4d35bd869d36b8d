package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// streamed returns the lines about gateway 2 and the verdict, with "!" for a mark.
func streamed(t *testing.T, c *Client) string {
	var words []string
	for line, err := range c.Stream(t.Context(), fernmoor.StreamRequest{Range: fernmoor.Prefix(0, 0)}) {
		switch {
		case isRetry(err):
			words = append(words, "retry")
		case err != nil:
			words = append(words, err.Error())
		case line.Gateway.ID == 2 || line.State == fernmoor.StateComplete:
			words = append(words, fmt.Sprint(line.State, map[bool]string{true: "!"}[line.Partitioned]))
		}
	}
	return strings.Join(words, " ")
}

func TestAStreamSaysDownOnlyOnceAllAgentsAgree(t *testing.T) {
	for _, test := range []struct {
		name, want string
		second     func(*site)
	}{
		{"finds it late", "waiting! up complete", func(s *site) { s.delay = 4 * time.Second }},
		{"agrees late", "waiting! down complete", func(s *site) { s.delay = 4 * time.Second; s.Silence(2) }},
		{"never knew it", "waiting! down complete", func(s *site) { s.delay = time.Second; s.Remove(2) }},
		{"is off", "waiting! down! complete!", (*site).stop},
		{"is busy", "waiting! down! complete!", hindrances["busy"]},
		{"is barred", "waiting! retry", hindrances["barred"]},
	} {
		synctest.Test(t, func(t *testing.T) {
			first, second := newSite(t, 1, 2), newSite(t, 1, 2)
			first.Silence(2)
			first.Partitioned = true
			test.second(second)
			if got := streamed(t, clientOf(t, first, second)); got != test.want {
				t.Errorf("beside one that %s: got %q, want %q", test.name, got, test.want)
			}
		})
	}
}

func TestAStreamHasAnIsolatedAgentsOwnGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newSite(t, 1, 2), newSite(t, 2)
		first.Silence(2)
		second.isolate(2)
		if got := strings.Fields(streamed(t, clientOf(t, first, second))); slices.Contains(got, "down") || !slices.Equal(got[len(got)-2:], []string{"up", "complete"}) {
			t.Errorf("got %s", got)
		}
	})
}

func TestAStreamWithNoVerdictIsARetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if got := streamed(t, newClient(t, Config{}, respond(200, "", `{"state":"waiting","id":"2"}`+"\n"))); got != "waiting retry" {
			t.Errorf("got %s", got)
		}
	})
}
