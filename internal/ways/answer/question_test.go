package answer

import (
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
)

func TestTwoArgumentsAreARange(t *testing.T) {
	const id = 0x0101_0000_0101_ffff
	for args, want := range map[string]fernmoor.Span{
		"01010000,0101ffff":   {From: 0x01010000, To: 0x0101ffff},
		"01010000 0101ffff":   {From: id, To: id},
		"0101,0000,0101,ffff": {From: id, To: id},
		"0,/60":               {To: 0xf},
	} {
		if got, err := ParseArguments(strings.Split(args, ",")); err != nil || got.Range != want {
			t.Errorf("%s: got %+v, %v", args, got, err)
		}
	}
}
