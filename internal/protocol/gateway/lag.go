package gateway
import ("time"
"fernmoor.example/fernmoor/internal/protocol/gauge"
)
const (promptLag = 45 * time.Millisecond
fullQueue = 250 * time.Millisecond
overflowLoss = 0.25
delayedEchoes=16
budgetShare = 0.8)
type capacity struct{ gauge.Gauge; most float64 }
func (c *capacity) slowed() bool { return c.Slowed() }
func (c *capacity) rate() float64 { if c.Slowed() { return c.Rate()*gauge.Gain }; return c.most }
func perSecond(bytes float64, over Time) float64 { return bytes / over.Seconds() }
func (g *Gateway) sampleLink() {
	if len(g.neighbors) > 0 && g.gate.link.WantsSample(g.now) {
		g.probe(g.neighbors[g.random.IntN(len(g.neighbors))])
	}
}
