// Package knownbug marks a test as expected to fail, for a bug that is still open.
//
// The test computes an error that is not nil if the bug showed. The bug's name is that of its file
// in journal/bugs, which the manual's known issues or limits must link to.
package knownbug

import "errors"

// T is the part of testing.T that a mark needs.
type T interface {
	Helper()
	Errorf(format string, args ...any)
	Logf(format string, args ...any)
}

// Always marks a bug that shows in every run. The test fails once the bug is gone, so that the mark goes too.
func Always(t T, name string, shown error) {
	t.Helper()
	if shown == nil {
		t.Errorf("the known bug %s did not show: make this a plain test, and take the bug out of the known issues", name)
		return
	}
	Sometimes(t, name, shown)
}

// Rate is how many of some runs a bug may show in.
type Rate struct{ Most, Of int }

// AtMost marks a bug or a limit that shows in some runs, and fails if it has got worse. Shown has an error for each such run.
func AtMost(t T, name string, rate Rate, shown []error) {
	t.Helper()
	switch {
	case rate.Most >= rate.Of:
		t.Errorf("%d of %d runs is no rate that %s could pass", rate.Most, rate.Of, name)
	case len(shown) > rate.Most:
		t.Errorf("%d of %d runs fail, and %s explains only %d: %v", len(shown), rate.Of, name, rate.Most, errors.Join(shown...))
	default:
		t.Logf("%s showed in %d of %d runs: %v", name, len(shown), rate.Of, errors.Join(shown...))
	}
}

// Sometimes marks a bug that depends on timing. The test reports what it saw, and passes either way.
func Sometimes(t T, name string, shown error) {
	t.Helper()
	if shown == nil {
		t.Logf("the known bug %s did not show in this run", name)
		return
	}
	t.Logf("expected failure, from the known bug %s: %v", name, shown)
}
