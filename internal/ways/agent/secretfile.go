package agent

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
)

// settlePause is how long a changed file must stay the same. Half of a key file may be a valid one.
const settlePause = 100 * time.Millisecond

var errUnsettled = errors.New("it is still being written")

// secretFile is the file, or pair of files, that holds one secret.
type secretFile struct {
	what string
	// paths ends with the one that must be kept from others. Loose says that its mode does not, and exposed that no folder above does either.
	paths          []string
	loose, exposed bool
	// apply puts the files' texts into use.
	apply func(texts []string) error
	// withdraw, unless nil, is for a file that cannot be read. Nothing of such a file outlasts an error. Of any other, all does.
	withdraw func()
	// applied is the texts that are in use with no error, and complaint the last failure that was logged.
	applied   []string
	complaint string
	tried     bool
	stamps    stamps
}

// reload logs a failure only once, unless it was asked for.
func (f *secretFile) reload(log *slog.Logger, asked bool) {
	changed, err := f.load()
	if err == nil {
		if changed || asked || f.complaint != "" {
			log.Info("reloaded the "+f.what, "changed", changed)
		}
		f.complaint = ""
		return
	}
	switch {
	case errors.Is(err, errUnsettled):
		return
	case !asked && err.Error() == f.complaint:
	case f.withdraw != nil:
		log.Error("only the good lines of the "+f.what+" are in use", "error", err)
	default:
		log.Error("cannot reload, so the old "+f.what+" stays in use", "error", err)
	}
	f.complaint = err.Error()
}

func (f *secretFile) load() (changed bool, err error) {
	texts, err := f.read()
	if err == nil && slices.Equal(texts, f.applied) {
		return false, nil
	}
	changed, f.tried = f.tried, true
	if changed {
		if texts, err = f.readSettled(texts); errors.Is(err, errUnsettled) {
			return false, err
		}
	}
	if f.withdraw != nil {
		if f.applied = nil; err != nil {
			f.withdraw()
		}
	}
	if err != nil {
		return false, err
	}
	if err = f.apply(texts); err != nil {
		return false, invalid.Errorf("%s %s: %w", f.what, strings.Join(f.paths, " and "), err)
	}
	f.applied = texts
	return changed, nil
}

// readSettled reads again after a pause. A withdrawal cannot wait for a run of additions to end, so such a file counts as far as its lines are whole.
func (f *secretFile) readSettled(earlier []string) ([]string, error) {
	time.Sleep(settlePause)
	texts, err := f.read()
	switch {
	case slices.Equal(texts, earlier):
		return texts, err
	case f.withdraw != nil && err == nil && earlier != nil && len(texts[0]) > len(earlier[0]):
		return []string{texts[0][:strings.LastIndex(texts[0], "\n")+1]}, nil
	}
	return nil, errUnsettled
}

func (f *secretFile) read() (texts []string, err error) {
	texts = make([]string, len(f.paths))
	for i, path := range f.paths {
		if texts[i], err = textfile.ReadSecret(path); err != nil {
			return nil, invalid.Errorf("%s: %w", f.what, err)
		}
	}
	return texts, nil
}
