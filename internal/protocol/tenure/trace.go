package tenure

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Hold tells the lab what keeps a keeper from denying an id.
func (t *Tenure) Hold(id skipplus.ID, age Age) base.Hold {
	switch n, standing := t.Table.Neighbors.Find(id), t.Judge(id, age); {
	case n != nil:
		return "keeper: its own trial"
	case !t.Holds(age):
		return "keeper: no tenure at all"
	case !t.inRange(id, base.Never):
		return "keeper: not in its range"
	case t.find(id) != nil && t.find(id).walledOff(t):
		return "keeper: a bridge reaches its hole"
	case standing == Outside:
		return "keeper: tenure too young"
	case len(t.Table.Hints.WithID(id)) > 0:
		return "keeper: a view still lists it"
	case t.Vetoes.Names(id):
		return "keeper: another says that it runs"
	case standing == Vetoed:
		return "keeper: veto after the last view"
	default:
		return "keeper: last call to a lost peer"
	}
}
