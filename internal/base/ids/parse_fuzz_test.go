package ids

import (
	"fmt"
	"math/bits"
	"testing"
)

func FuzzParseID(f *testing.F) {
	for _, text := range []string{"", "0x1F", "0102:0000:0000:0001", "1-2", "fffffffffffffffff", " 7 ", "\xff"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseID(text)
		if err != nil {
			return
		}
		if again, err := ParseID(id.String()); err != nil || again != id {
			t.Errorf("%q reads as %v, and that as %v, %v", text, id, again, err)
		}
	})
}

func FuzzParsePrefix(f *testing.F) {
	for _, text := range []string{"0102000000000000/16", "0102/16", "0/0", "1/64", "1/65", "/", "0x1/-1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		r, err := ParsePrefix(text)
		if err != nil {
			return
		}
		canonical := fmt.Sprintf("%v/%d", r.From, bits.LeadingZeros64(uint64(r.From^r.To)))
		if again, err := ParsePrefix(canonical); err != nil || again != r {
			t.Errorf("%q reads as %v, and %s as %v, %v", text, r, canonical, again, err)
		}
	})
}
