package access

import (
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
