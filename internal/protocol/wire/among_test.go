package wire

import "testing"

func FuzzAmongFindsAllThatAllDoes(f *testing.F) {
	var e Encoder
	f.Add(e.Append(e.Append(e.Append(e.Append(nil, &Heard{}), &Proof{}), &Sync{Nonce: 1}), &Proof{Step: Known}))
	f.Add([]byte{1, 0xff})
	f.Fuzz(func(t *testing.T, payload []byte) {
		missed := 0
		for m := range new(Decoder).All(payload) {
			if _, is := m.(*Proof); is {
				missed++
			}
		}
		for m := range new(Decoder).Among(payload, KindsOf(&Proof{})) {
			if _, is := m.(*Proof); !is {
				t.Fatalf("it yields %T", m)
			}
			missed--
		}
		if missed > 0 {
			t.Fatal(missed, "are missed")
		}
	})
}
