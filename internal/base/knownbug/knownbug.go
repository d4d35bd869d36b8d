// Package knownbug marks a test as expected to fail, for a bug that is still open.
//
// The test computes an error that is not nil if the bug showed. The bug's name is that of its file
// in journal/bugs, which the README's known issues must link to.
package knownbug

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

// Sometimes marks a bug that depends on timing. The test reports what it saw, and passes either way.
func Sometimes(t T, name string, shown error) {
	t.Helper()
	if shown == nil {
		t.Logf("the known bug %s did not show in this run", name)
		return
	}
	t.Logf("expected failure, from the known bug %s: %v", name, shown)
}
