package authority

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestEnrollingGoesOnFromWhateverAKillOrAPowerCutLeaves(t *testing.T) {
	for _, leave := range []string{
		"mkdir .unfinished-1; mv * .unfinished-1; rm .unfinished-1/gateway.crt", "mkdir .finished; mv * .finished", "mkdir .finished; mv gateway.key .finished",
		"mkdir .finished", ": > gateway.crt", ": > gateway.key; rm gateway.crt", "rm gateway.*; : > ca.crt",
	} {
		dir, a := enrolled(t)
		order := Order{ID: 7, Dir: filepath.Join(dir, "own")}
		err := exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; `+leave, order.Dir).Run()
		if !a.Fulfilled(order) {
			err = errors.Join(err, a.Enroll(t.Context(), order))
		}
		_, readErr := ReadCredentials(order.Dir)
		if files, _ := os.ReadDir(order.Dir); err != nil || readErr != nil || len(files) != 3 {
			t.Errorf("after %q: %v, with %v", leave, errors.Join(err, readErr), files)
		}
	}
}

func TestAListOfTheIssuedThatAnEditorHasSavedStaysWhole(t *testing.T) {
	dir, a := enrolled(t)
	saved, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(textOf(a.dir, issuedFile)))
	err := errors.Join(os.WriteFile(filepath.Join(a.dir, issuedFile), saved, 0o600), a.Enroll(t.Context(), Order{ID: 7, Dir: filepath.Join(dir, "third")}))
	if issued, listErr := a.Issued(); err != nil || listErr != nil || len(issued[7]) != 3 {
		t.Error(issued, err, listErr)
	}
}
