package wire

import (
	"errors"
	"testing"
)

// A Relay may carry no messages at all, and a way across a tie reads the first.
func TestAnEmptyPayloadHasNoFirstMessage(t *testing.T) {
	if message, _, err := new(Decoder).Next(nil); message != nil || !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v and %v", message, err)
	}
}
