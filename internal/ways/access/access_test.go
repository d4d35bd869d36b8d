package access

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

func TestABadLineIsNamedAndNoTokenIsQuoted(t *testing.T) {
	token, line, err := NewLine("crew", Read, "0/8", "2999-01-01")
	if list, parseErr := Parse("# all\n" + line); err != nil || parseErr != nil {
		t.Fatal(err, parseErr)
	} else if caller, found := list.Find(token); !found || caller.Name != "crew" || caller.Expired() {
		t.Fatalf("%+v", list)
	}
	for text, want := range map[string]string{
		token: "line 1: want a name", "crew read " + token: "SHA-256", line + line: "line 2", strings.Replace(line, "read", "admin", 1): "role",
		strings.Replace(line, "prefix", "prefx", 1): "may follow", strings.Replace(line, "2999-01-01", "soon", 1): "is not like",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), token) {
			t.Errorf("%q: %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	_, line, _ := NewLine("crew", Operate, "0/8", "2999-01-01")
	f.Add(line)
	f.Fuzz(func(t *testing.T, text string) {
		list, _ := Parse(text)
		for _, caller := range list {
			if caller.Name == "" || caller.Role != Read && caller.Role != Operate {
				t.Fatalf("%+v", caller)
			}
		}
	})
}

func TestOnlyGoodLinesGrant(t *testing.T) {
	lines := strings.NewReplacer("A", fmt.Sprintf("%x", sha256.Sum256([]byte("a"))), "B", fmt.Sprintf("%x", sha256.Sum256([]byte("b"))), "|", "\n")
	for text, want := range map[string]string{
		"stray|a read A|stray|b read B":            "ab",
		"a read A prefix=|b read B":                "b",
		"a read A expires=|b read B":               "b",
		"a read A prefix 0/8|b read B":             "b",
		"a read A|prefix=0/8|b read B":             "b",
		"b read B|a read A| expires=2020-01-01":    "b",
		"b read B|a read|A prefix=0/8":             "b",
		"a read A|a read A":                        "a",
		"a read A|a read B":                        "a",
		"a operate A|a read A|a operate A":         "",
		"a read A|b read B|c read A prefix=0/8":    "b",
		"a read A prefix=0/8|a read A prefix=0/16": "",
	} {
		list, err := Parse(lines.Replace(text))
		got := ""
		for _, token := range []string{"a", "b"} {
			if _, found := list.Find(token); found {
				got += token
			}
		}
		if got != want || err == nil {
			t.Errorf("%q lets in %q, want %q and an error: %v", text, got, want, err)
		}
	}
}

func TestAFileThatBreaksOffGrantsNoMore(t *testing.T) {
	for _, limits := range [][2]string{{"0/16", "2999-01-01T10:00:00+09:00"}, {"0/16", ""}, {"", "2999-01-01"}, {}} {
		token, line, _ := NewLine("crew", Read, limits[0], limits[1])
		for end := range len(line) + 1 {
			// An editor, or the next token, adds a line end.
			for _, rest := range []string{"", "\n"} {
				list, _ := Parse(line[:end] + rest)
				if _, found := list.Find(token); found != (end >= len(line)-1) {
					t.Errorf("%q of %q grants: %v", line[:end]+rest, line, found)
				}
			}
		}
	}
}
