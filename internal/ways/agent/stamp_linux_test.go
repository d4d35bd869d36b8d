package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestStampsNoticeACopyThatKeepsSizeAndTime(t *testing.T) {
	const clockTick = 20 * time.Millisecond
	path, s := filepath.Join(t.TempDir(), "key"), stamps{}
	for _, text := range []string{"old", "new"} {
		err := os.WriteFile(path, []byte(text), 0o600)
		if err == nil {
			err = os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))
		}
		if err != nil {
			t.Fatal(err)
		}
		for look, want := range []bool{false, false, true, true} {
			if s.untouched([]string{path}) != want {
				t.Errorf("look %d at the %s file: untouched is not %t", look, text, want)
			}
		}
		time.Sleep(clockTick)
	}
}
