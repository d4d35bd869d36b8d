package gauge

import (
	"math"
	"os"
	"strconv"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func env(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil {
		return v
	}
	return d
}

var (
	slowPrior = env("PRIOR", 0.1)
	forget    = env("FORGET", 0.002)
	weather   = env("WEATHER", 0.02)
	climb     = env("CLIMB", 0.04)
	quantile  = env("Q", 0.7)
	Gain      = env("GAIN", 0.9)
	SampleGap = time.Duration(env("GAP", 150)) * time.Millisecond
	inMemory = env("INMEM", 0.4)
)

const (
	Slowest = 4000
	steps   = 16
)

var noises = [...]float64{0.03, 0.12, 0.3, 0.5}
var noisePrior = [...]float64{0.6, 0.25, 0.1, 0.05}

type meter struct {
	level float64
	at    time.Duration
}

func (m *meter) rate(now time.Duration, memory float64) float64 {
	if e := (now - m.at).Seconds(); e >= 0 && e < 8 {
		return m.level * math.Exp(-e/memory)
	}
	return 0
}
func (m *meter) add(now time.Duration, bytes int, memory float64) {
	m.level, m.at = m.rate(now, memory)+float64(bytes)/memory, now
}

type Gauge struct {
Trace bool
	rates   [steps]float64
	odds    [steps][len(noises)]float64
	below   [steps]float64
	pick    int
	out, in meter
	sampledAt time.Duration
}

func prior(k int) float64 {
	if k == steps-1 {
		return 1 - slowPrior
	}
	return slowPrior / (steps - 1)
}

func New(most float64) Gauge {
	var g Gauge
	for k := range steps {
		g.rates[k] = min(most, Slowest*math.Pow(most/Slowest, float64(k)/(steps-1)))
		for j := range noises {
			g.odds[k][j] = prior(k) * noisePrior[j]
		}
	}
	g.rates[steps-1] = most
	g.settle(false)
	return g
}

func (g *Gauge) Sent(now time.Duration, bytes int)     { g.out.add(now, bytes, 0.25) }
func (g *Gauge) Received(now time.Duration, bytes int) { g.in.add(now, bytes, inMemory) }
func (g *Gauge) Rate() float64                         { return g.rates[g.pick] }
func (g *Gauge) Slowed() bool                          { return g.pick < steps-2 }

func (g *Gauge) Pressure(now time.Duration) (p float64) {
	load := max(g.in.rate(now, inMemory)/0.8, g.out.rate(now, 0.25)/1.25)
	for k := 0; k < steps && g.rates[k] < load; k++ {
		p = g.below[k]
	}
	return p
}

func (g *Gauge) observe(load float64, inbound, lost bool, strain float64) {
	for k := range steps {
		over := max(0, 1-g.rates[k]/load)
		if inbound {
			if over = 0; load > 0.8*g.rates[k] && load < 1.5*g.rates[k] {
				over = 0.5
			}
		}
		for j, noise := range noises {
			p := (1 - noise) * (1 - over) * (1 - strain)
			if lost {
				p = 1 - p
			}
			g.odds[k][j] *= p
		}
	}
	if g.Trace { println(int(g.out.at/time.Millisecond), inbound, lost, int(load/125), int(strain*100), "->", int(g.Rate()/125), int(1000*g.below[steps-3])) }
	g.settle(!lost && !inbound && load > 0.6*g.Rate())
}

func (g *Gauge) settle(tested bool) {
	total := 0.0
	var rows [steps]float64
	for k := range steps {
		for j := range noises {
			rows[k] += g.odds[k][j]
		}
		total += rows[k]
	}
	for k := range steps {
		for j := range noises {
			o := (g.odds[k][j]*(1-weather) + rows[k]*weather*noisePrior[j]) / total
			g.odds[k][j] = o*(1-forget) + forget*prior(k)*noisePrior[j]
		}
	}
	if tested {
		for k := steps - 2; k >= 0; k-- {
			for j := range noises {
				g.odds[k+1][j] += g.odds[k][j] * climb
				g.odds[k][j] *= 1 - climb
			}
		}
	}
	sum := 0.0
	g.pick = 0
	for k := range steps {
		for j := range noises {
			sum += g.odds[k][j]
		}
		if g.below[k] = sum; sum < quantile {
			g.pick = k + 1
		}
	}
}

type Edge struct {
	number, judged uint8
	numberedAt     time.Duration
	loads          [4]float32
	got, missed    uint8
	heard          bool
}

func (g *Gauge) Tally(now time.Duration, e *Edge, spacing time.Duration) wire.Tally {
	if e.number == 0 && e.numberedAt == 0 || (now-e.numberedAt).Abs() >= spacing {
		e.number, e.numberedAt = (e.number+1)%16, now
		e.loads[e.number%4] = float32(g.out.rate(now, 0.25))
	}
	return wire.Tally{Number: e.number, Got: e.got, Missed: e.missed, Pressure: uint8(g.Pressure(now)*7 + 0.5)}
}

func (g *Gauge) Read(now time.Duration, e *Edge, t wire.Tally) {
	strain := float64(t.Pressure) / 7 * 0.5
	if ahead := (t.Number - e.got) % 16; ahead > 0 || !e.heard {
		e.missed = 0
		if e.heard && ahead <= 8 {
			e.missed = min(ahead-1, 3)
		}
		e.got, e.heard = t.Number, true
		load := g.in.rate(now, inMemory)
		for range e.missed {
			g.observe(load, true, true, strain)
		}
		g.observe(load, true, false, strain)
	}
	if age := (e.number - t.Got) % 16; t.Got != e.judged && age < 4 {
		e.judged = t.Got
		for back := range min(t.Missed+1, 4-age) {
			g.observe(float64(e.loads[(t.Got-back)%4]), false, back > 0, strain)
		}
	}
}

// WantsSample: more often the likelier that the link is near full.
func (g *Gauge) WantsSample(now time.Duration) bool {
	since := (now - g.sampledAt).Abs()
	if since < SampleGap || g.in.level < Slowest && g.out.level < Slowest {
		return false
	}
	load := max(g.in.rate(now, inMemory), g.out.rate(now, 0.25))
	if load < Slowest {
		return false
	}
	p := 0.0
	for k := 0; k < steps && g.rates[k] < load/0.6; k++ {
		p = g.below[k]
	}
	if p < 0.02 && since < 6*SampleGap || since < time.Duration(16*90/g.Rate()*float64(time.Second)) {
		return false
	}
	g.sampledAt = now
	return true
}
func (e *Edge) Restart() { e.heard = false }
