package ids

import (
	"strings"
	"testing"
)

func TestParseIDAcceptsEverySpelling(t *testing.T) {
	for text, want := range map[string]ID{
		"0":                         0,
		"0xAbC":                     0xabc,
		"ffffffffffffffff":          MaxID,
		"0102:0304:0506:0708":       0x0102030405060708,
		"01-02-03-04-05-06-07-08":   0x0102030405060708,
		"0102 0304\u00a00506  0708": 0x0102030405060708,
		"0X01020304_05060708":       0x0102030405060708,
	} {
		if got, err := ParseID(text); got != want || err != nil {
			t.Errorf("ParseID(%q) = %v, %v; want %v", text, got, err, want)
		}
	}
}

func TestBadInputNamesItsCause(t *testing.T) {
	id := func(text string) error { _, err := ParseID(text); return err }
	prefix := func(text string) error { _, err := ParsePrefix(text); return err }
	_, backward := ParseRange("2", "1")
	for _, c := range []struct {
		err  error
		want string
	}{
		{id("0x"), "no digits"},
		{id("12g4"), "'g', which is not a hex digit"},
		{id("10000000000000000"), "17 hex digits"},
		{id("01:02"), "needs all 16"},
		{id("01020304::05060708"), "not between two groups"},
		{id("-1"), "not between two groups"},
		{id("0102 03"), "needs all 16"},
		{prefix("0102"), "no length: did you mean 0102000000000000/16"},
		{prefix("0102000000000007"), "no length: want ID/BITS"},
		{prefix("0/65"), "from 0 to 64"},
		{prefix("0102000000000007/16"), "did you mean 0102000000000000/16"},
		{prefix("0102/16"), "did you mean 0102000000000000/16"},
		{backward, "after its end"},
	} {
		if c.err == nil || !strings.Contains(c.err.Error(), c.want) {
			t.Errorf("got %v, want an error with %q", c.err, c.want)
		}
	}
}

func TestPrefixCoversBothEnds(t *testing.T) {
	for text, want := range map[string]Range{
		"0/0":                      {0, MaxID},
		"0102000000000000/16":      {0x0102000000000000, 0x0102ffffffffffff},
		"0102 0000 0000 0000 / 16": {0x0102000000000000, 0x0102ffffffffffff},
		"7/64":                     {7, 7},
	} {
		if got, err := ParsePrefix(text); got != want || err != nil {
			t.Errorf("ParsePrefix(%q) = %v, %v; want %v", text, got, err, want)
		}
	}
}
