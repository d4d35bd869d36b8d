package fernmoor_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
)

func TestKeyFileKeepsOrderAndSkipsNotes(t *testing.T) {
	a, b := fernmoor.NewKey(), fernmoor.NewKey()
	text := "# rotation under way\r\n\r\n# saved with CR\r " + fernmoor.FormatKey(a) + " # new\r\n" + fernmoor.FormatKey(b) + "\n" + fernmoor.FormatKey(a)
	if keys, err := fernmoor.ParseKeys(text); err != nil || a == b || !slices.Equal(keys, []fernmoor.Key{a, b}) {
		t.Errorf("got %d keys, %v", len(keys), err)
	}
}

func TestBadKeyFilesNameTheCauseAndQuoteNoKey(t *testing.T) {
	key, many := fernmoor.FormatKey(fernmoor.NewKey()), ""
	for range fernmoor.MaxKeys + 1 {
		many += fernmoor.FormatKey(fernmoor.NewKey()) + "\n"
	}
	for text, want := range map[string]string{
		"# nothing":                        "there is no key",
		key + "\n" + key[:40]:              "line 2 is not a key",
		key + key:                          "line 1 is not a key",
		fernmoor.FormatKey(fernmoor.Key{}): "all zeros",
		many:                               "there are 9 keys",
	} {
		_, err := fernmoor.ParseKeys(text)
		if !errors.Is(err, fernmoor.ErrInvalid) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), key[:8]) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
