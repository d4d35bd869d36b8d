package knownbug

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

type recorder struct{ failed, logged string }

func (*recorder) Helper()                             {}
func (r *recorder) Errorf(format string, args ...any) { r.failed += fmt.Sprintf(format, args...) }
func (r *recorder) Logf(format string, args ...any)   { r.logged += fmt.Sprintf(format, args...) }

func TestOnlyASteadyBugThatIsGoneFailsItsTest(t *testing.T) {
	shown := errors.New("denied")
	for _, c := range []struct {
		mark  func(T, string, error)
		shown error
		fails bool
	}{{Always, shown, false}, {Always, nil, true}, {Sometimes, shown, false}, {Sometimes, nil, false}} {
		var r recorder
		c.mark(&r, "some-bug", c.shown)
		said := r.failed + r.logged
		if (r.failed != "") != c.fails || !strings.Contains(said, "some-bug") || strings.Contains(said, "denied") != (c.shown != nil) {
			t.Errorf("with %v, want failure %v, got %+v", c.shown, c.fails, r)
		}
	}
}

func TestARateFailsOnceItIsPassedOrIfItNeverCould(t *testing.T) {
	twice := []error{errors.New("denied"), errors.New("denied")}
	for rate, fails := range map[Rate]bool{{Most: 1, Of: 20}: true, {Most: 2, Of: 20}: false, {Most: 20, Of: 20}: true} {
		var r recorder
		AtMost(&r, "some-bug", rate, twice)
		if (r.failed != "") != fails || !strings.Contains(r.failed+r.logged, "some-bug") {
			t.Errorf("at %+v, want failure %v, got %+v", rate, fails, r)
		}
	}
}
