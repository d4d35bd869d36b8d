package alike

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomText(random *rand.Rand, length, letters int) []byte {
	text := make([]byte, length)
	for i := range text {
		text[i] = byte(random.IntN(letters))
	}
	return text
}

func TestEachOfAChainOfTextsReadsAsItWasGiven(t *testing.T) {
	random, shared := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		letters := 1 << random.IntN(9)
		text, last := randomText(random, random.IntN(600), letters), Text{}
		for range 10 {
			from := random.IntN(len(text) + 1)
			text = slices.Replace(text, from, min(from+random.IntN(9), len(text)), randomText(random, random.IntN(9), letters)...)
			if last = last.Like(text); !bytes.Equal(last.Bytes(), text) || !last.Equal(Of(text)) || len(last.own) > len(text) {
				t.Fatalf("%q is held in %d bytes, and reads %q", text, len(last.own), last.Bytes())
			}
			if last.model != nil {
				shared++
			}
		}
	}
	if shared < 500 {
		t.Errorf("only %d texts of 2,000 share anything", shared)
	}
}

func TestJunkGivesABoundedText(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		junk := Text{string(randomText(random, random.IntN(40), 1<<random.IntN(9))), new(string(randomText(random, random.IntN(40), 256)))}
		if length := len(junk.Bytes()); length > len(junk.own)*(1+len(*junk.model)) {
			t.Fatalf("%+v reads as %d bytes", junk, length)
		}
	}
}
