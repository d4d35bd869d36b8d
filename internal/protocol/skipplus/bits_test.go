package skipplus

import "testing"

func TestBitsArePinned(t *testing.T) {
	// printf 'fernmoor\0\0\0\0\0\0\0\0\1' | sha256sum
	if got, want := BitsOf(DefaultNetwork, 1).String(), "0657fe9fad0d3480"; got != want {
		t.Errorf("bits = %s, want %s", got, want)
	}
}
