package node

import (
	"testing"
	"time"
)

func TestAStarvedNodePutsOffItsSaveOnlySoOften(t *testing.T) {
	n := &Node{disk: &disk{timer: time.NewTimer(time.Hour)}}
	defer n.disk.timer.Stop()
	if n.putOffSave() {
		t.Error("a node that is on time put off its save")
	}
	n.lag.until = time.Hour
	for range 2 {
		putOff := 0
		for putOff <= maxPutOffs && n.putOffSave() {
			putOff++
		}
		if putOff != maxPutOffs {
			t.Errorf("a save was put off %d times, want %d", putOff, maxPutOffs)
		}
	}
}
