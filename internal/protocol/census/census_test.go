package census

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

func TestScrambledMemoryIsNeverBelieved(t *testing.T) {
	c := New(&base.Self{}, &overlay.Table{}, 40)
	if !c.Reach().Partitioned() {
		t.Errorf("alone, with 40 saved peers: %+v", c.Reach())
	}
	coretest.MustScrambleAll(t, &c, func(s base.Scrambler) {
		c.Scramble(s)
		audited := c
		if audited.Audit(); c.Reach().Partitioned() || audited.Reach() != (Reach{1, 1}) {
			t.Errorf("%+v gives %+v, and then %+v", c, c.Reach(), audited.Reach())
		}
	}, nil)
}
