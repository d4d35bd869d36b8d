package cli

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
)

// untilSynced interrupts a command once it has printed that.
type untilSynced struct {
	text      strings.Builder
	interrupt func()
}

func (u *untilSynced) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "synced") {
		u.interrupt()
	}
	return u.text.Write(line)
}

func TestWatchPrintsEventsUntilInterrupted(t *testing.T) {
	fleet := stormyFleet()
	fleet.Changes = make(chan fernmoor.Event)
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
	defer server.Close()
	for _, test := range []struct {
		args, want string
		code       int
	}{
		{"0101000000000007/64 0102000000000000/62", `up 0101000000000007 10.0.0.7:7470 <b>=1+1 dnp3=20000 #"\u202eevil"`, exitOK},
		{"--json 0101000000000001 0101000000000001", `"boot":1}} {"event":"synced",`, exitOK},
		{"0102 0103", "this asked for 0000000000000102 to 0000000000000103", exitOK},
		{"0/0 --down-after 25h", "from 0s to 24h", exitUsage},
		{"0101/16", "did you mean", exitUsage},
	} {
		ctx, interrupt := context.WithCancel(t.Context())
		out := &untilSynced{interrupt: interrupt}
		code := run(ctx, append([]string{"watch", "--api", server.URL}, strings.Fields(test.args)...), out, out)
		if got := strings.Join(strings.Fields(out.text.String()), " "); code != test.code || !strings.Contains(got, test.want) {
			t.Errorf("%s: exit %d, %s", test.args, code, got)
		}
		interrupt()
	}
}
