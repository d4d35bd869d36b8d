package fernmoor

import "fernmoor.example/fernmoor/internal/runtime/node"

// Outage is what the open watches of a gateway have seen go dark.
type Outage struct {
	// Watched are their ranges.
	Watched []Span `json:"watched"`
	// Dark is in id order. It lacks any gateway that went down before its range was watched.
	Dark []Dark `json:"dark"`
}

// Span is a [Range] as JSON has it.
type Span struct {
	From ID `json:"from"`
	To   ID `json:"to"`
}

// Dark is a gateway whose last event was down.
type Dark struct {
	Gateway Member `json:"gateway"`
	Reason  string `json:"reason"`
	// Seconds is the age of that event.
	Seconds int `json:"seconds"`
}

// Outage returns who is dark in the ranges that this gateway is watching, and since when.
func (g *Gateway) Outage() Outage {
	ranges, dark := g.node().Watched()
	outage := Outage{Watched: make([]Span, len(ranges)), Dark: make([]Dark, len(dark))}
	for i, r := range ranges {
		outage.Watched[i] = Span(r)
	}
	for i, d := range dark {
		outage.Dark[i] = Dark{Gateway: eventOf(node.Event{Event: d.Event}).Gateway, Reason: d.Reason, Seconds: int(d.For.Seconds())}
	}
	return outage
}
