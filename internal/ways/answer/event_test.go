package answer

import (
	"encoding/json"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

func TestADownSaysWhetherItWasWitnessed(t *testing.T) {
	for want, event := range map[string]fernmoor.Event{
		"true":  {Kind: fernmoor.EventDown},
		"false": {Kind: fernmoor.EventDown, After: time.Unix(1, 0)},
		"":      {Kind: fernmoor.EventUp},
	} {
		text, err := json.Marshal(Advised()(event))
		var fields map[string]json.RawMessage
		if err != nil || json.Unmarshal(text, &fields) != nil || string(fields["witnessed"]) != want {
			t.Errorf("got %s, %v; want witnessed %q", text, err, want)
		}
	}
}
