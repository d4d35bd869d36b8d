//go:build unix

package main

import (
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestAnAgentThatMayBeCutOffMarksItsDenials(t *testing.T) {
	t.Parallel()
	var silent []string
	for range 2 {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		silent = append(silent, "--seed", socket.LocalAddr().String())
	}
	key := fernmoor.NewKey()
	other := newProcess(t, key).start(t, 1, nil)
	// The fleet is there first. One that is founded without a seed is marked, however many others answer.
	newProcess(t, key).start(t, 0x100, nil, "--seed", other.Listen).await(t, "GET /readyz", "", "ready")
	cases := []struct {
		name, saved string
		args        []string
		marked      bool
		agent       *process
	}{
		{name: "nothing to go by"},
		{name: "most seeds silent", args: silent, marked: true},
		{name: "half the seeds silent", args: silent[:2]},
		{name: "a larger fleet remembered", saved: "fernmoor fleet 1 120 3\n", marked: true},
		{name: "silent seeds, and the size remembered", saved: "fernmoor fleet 1 9 0\n", args: silent},
		{name: "silent seeds, and the size torn", saved: "fernmoor fleet 1 9", args: silent, marked: true},
		{name: "a larger fleet stated", args: []string{"--expect-gateways", "120"}, marked: true},
		{name: "a smaller fleet stated", saved: "fernmoor fleet 1 120 3\n", args: append([]string{"--expect-gateways", "9"}, silent...)},
	}
	for i := range cases {
		c, p := &cases[i], newProcess(t, key)
		if c.saved != "" {
			must(t, os.Mkdir(p.path("data"), 0o700))
			p.write(t, "data/fleet", c.saved)
		}
		c.agent = p.start(t, fernmoor.ID(2+i), nil, append([]string{"--seed", other.Listen}, c.args...)...)
	}
	for _, c := range cases {
		var body string
		nodetest.Eventually(t, "an absent id is denied", func() (denied bool) {
			var code int
			code, body = send(plainClient, c.agent.request(t, "GET /v1/gateways/00000000000000ff", ""))
			return code == http.StatusNotFound
		})
		if strings.Contains(body, `"partitioned":true`) != c.marked {
			t.Errorf("%s: got %s", c.name, body)
		}
	}
}
