package node

import "time"

// sightingPause lets a new neighbor be heard.
const sightingPause = 3 * time.Second

// noticeSighting follows a neighbor's coming or going, after which the next save has the sightings too.
// Behind a cut that is soon, since only those few may know that a retired gateway has run.
func (n *Node) noticeSighting() {
	d := n.disk
	if d == nil || d.sightingAwaited {
		return
	}
	d.sightingAwaited = true
	time.AfterFunc(sightingPause, func() {
		n.turn(func() {
			d.sightingAwaited, d.sightingsDue = false, true
			if n.planSave(); n.core.CutOff() {
				d.newcomers.due = true
				n.saveNewcomers()
			}
		})
	})
}
