package cli

import (
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// deciding is an agent that takes decisions, unless it refuses them, and answers each with an error of its choice.
type deciding struct {
	*directorytest.Fake
	err     *fernmoor.RetryError
	mu      sync.Mutex
	retired []fernmoor.Dark
}

func newDeciding(t *testing.T, err *fernmoor.RetryError) (address string) {
	d := &deciding{Fake: directorytest.NewFake(1, 5), err: err}
	d.Silent = []fernmoor.Peer{{ID: d.Members[1].ID}, {ID: d.Members[3].ID}}
	server := httptest.NewServer(api.Handler(api.Config{Directory: d, DataDir: t.TempDir()}))
	t.Cleanup(server.Close)
	return server.URL
}

func (d *deciding) RetireUnless(r fernmoor.Range, _ func() bool) (int, error) {
	if d.err != nil && !d.err.Taken {
		return 0, d.err
	}
	chosen := slices.DeleteFunc(d.OutagePage(0, len(d.Members)).Dark, func(dark fernmoor.Dark) bool { return !r.Contains(dark.Gateway.ID) })
	d.mu.Lock()
	defer d.mu.Unlock()
	d.retired = append(d.retired, chosen...)
	d.Silent = slices.DeleteFunc(d.Silent, func(p fernmoor.Peer) bool { return r.Contains(p.ID) })
	if d.err != nil {
		return len(chosen), d.err
	}
	return len(chosen), nil
}

func (d *deciding) RetiredPage(fernmoor.ID, int, ...fernmoor.Range) fernmoor.Retirements {
	d.mu.Lock()
	defer d.mu.Unlock()
	return fernmoor.Retirements{Retired: append([]fernmoor.Dark{}, d.retired...)}
}

func TestARetirementThatIsNotConfirmedSaysWhetherItWasTaken(t *testing.T) {
	t.Parallel()
	taken, refused := &fernmoor.RetryError{Reason: "alone", Taken: true}, &fernmoor.RetryError{Reason: "not yet"}
	for name, c := range map[string]struct {
		agents []*fernmoor.RetryError
		code   int
		// first and repeat are what the command prints each time.
		first, repeat string
	}{
		"confirmed":     {[]*fernmoor.RetryError{nil}, exitOK, `{"retired":2}`, `{"retired":0}`},
		"taken":         {[]*fernmoor.RetryError{taken}, exitRetry, `"taken":true,"retired":2}`, `"taken":true,"retired":0}`},
		"refused":       {[]*fernmoor.RetryError{refused}, exitRetry, `"taken":false,"retired":0}`, `"taken":false,"retired":0}`},
		"taken by both": {[]*fernmoor.RetryError{taken, taken}, exitRetry, `"taken":true,"retired":2}`, `"taken":true,"retired":0}`},
		"by the second": {[]*fernmoor.RetryError{refused, taken}, exitRetry, `"taken":true,"retired":2}`, `"taken":true,"retired":0}`},
	} {
		args := []string{"outage", "--retire", "--yes", "--json", "0/0"}
		for _, err := range c.agents {
			args = append(args, "--api", newDeciding(t, err))
		}
		for _, want := range []string{c.first, c.repeat} {
			var out strings.Builder
			if code := run(t.Context(), args, &out, &out); code != c.code || !strings.Contains(out.String(), want) {
				t.Errorf("%s: exit %d, %s", name, code, &out)
			}
		}
	}
}
