package loops

import (
	"testing"
	"time"
)

func TestAPassForeseesThatItWillBeLongButNotFromOnePause(t *testing.T) {
	const length, quick, slow = 60, time.Millisecond, 30 * time.Millisecond
	for _, c := range []struct{ first, others, want time.Duration }{{slow, slow, length * slow}, {time.Second, quick, 0}} {
		p, foreseen := pass{length: length}, time.Duration(0)
		for visited := range length / 6 {
			foreseen = p.foresee(c.first+time.Duration(visited)*c.others, visited+1)
		}
		if foreseen != c.want {
			t.Errorf("%+v: it foresaw %v", c, foreseen)
		}
	}
}
