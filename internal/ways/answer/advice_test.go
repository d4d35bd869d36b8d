package answer

import (
	"strings"
	"testing"
)

func TestShortIDsGetTheirDigitsAndThePrefix(t *testing.T) {
	for typed, want := range map[string]struct{ asked, suggestion string }{
		"0c890001":             {"000000000c890001.", "0c89000100000000/32"},
		"0x0102":               {"0000000000000102.", "0102000000000000/16"},
		"0102,0103":            {"0000000000000102 to 0000000000000103.", "0102000000000000 0103ffffffffffff"},
		"0c890000/48":          {"000000000c890000/48.", "0c89000000000000/32"},
		"f,10":                 {"000000000000000f to 0000000000000010.", ""},
		"0000000000000102":     {},
		"0102 0000 0000 0001":  {},
		"0/16":                 {},
		"0,0102000000000000":   {},
		"0102000000000000 /16": {},
	} {
		got := ForAbsent(strings.Split(typed, ",")...)
		if !strings.HasSuffix(got.Hint, want.asked) || (got.Hint == "") != (want.asked == "") || got.Suggestion != want.suggestion {
			t.Errorf("%s: got %+v, want %+v", typed, got, want)
		}
	}
}
