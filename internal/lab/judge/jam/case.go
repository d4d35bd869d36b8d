// Package jam loads small simulated fleets to near their capacity and beyond, to find traffic that feeds on itself.
package jam

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The sizes of a case's fleet.
const (
	MinGateways = 30
	MaxGateways = 150
)

// Fault is what befalls a case's district.
type Fault string

// The faults.
const (
	// Calm is none.
	Calm Fault = "calm"
	// Storm cuts the district's power for good, and Outage until the fault ends.
	Storm  Fault = "storm"
	Outage Fault = "outage"
	// Cut parts it from the rest of the fleet, and Flap does so every few seconds.
	Cut  Fault = "cut"
	Flap Fault = "flap"
	// Surge harms nobody, and only multiplies the load.
	Surge Fault = "surge"
)

const (
	// calmLength comes before a fault, and recoveryLength after its end.
	calmLength, recoveryLength = 10 * time.Second, 40 * time.Second
	prefixBits                 = 16
	// Gateways' ids are multiples of spacing.
	spacing                = 1 << 24
	linkName, districtName = "link", "district"
	// Separate random streams keep the fleet the same under any load.
	caseStream, fleetStream, faultStream, traceStream = 0, 1, 2, 3
)

// Case is a fleet, its clients, and a fault.
type Case struct {
	Seed                 uint64
	Gateways, FeederSize int
	// Delay is that of each gateway's link, which is otherwise a field link.
	Delay time.Duration
	// District is the share of the fleet that the fault hits. That is a stretch of the line, unless it is Scattered.
	District  float64
	Scattered bool
	Fault     Fault
	Lasts     time.Duration
	// Ranges is the share of requests that list a feeder, and Drawn the share that is about the district on top of its due.
	Ranges, Drawn float64
	// Absent is the share of lookups for ids that nobody has. No two are the same, so they cannot share a search.
	Absent float64
	// Watchers is the share of gateways that watch a feeder. They choose it as a request does.
	Watchers float64
	// Load is the share of the fleet's capacity that clients ask, and Surge multiplies that while the fault lasts.
	Load, Surge float64
}

// Draw returns the case of a seed.
func Draw(seed uint64) Case {
	random := rand.New(rand.NewPCG(seed, caseStream))
	between := func(low, high int) int { return low + random.IntN(high-low+1) }
	percent := func(low, high int) float64 { return float64(between(low, high)) / 100 }
	c := Case{
		Seed: seed, Gateways: between(MinGateways, MaxGateways), FeederSize: between(8, 32), Delay: time.Duration(between(5, 30)) * time.Millisecond,
		District: percent(10, 30), Scattered: random.IntN(4) == 0, Lasts: time.Duration(between(6, 20)) * time.Second,
		Fault:  []Fault{Storm, Outage, Cut, Flap, Surge}[random.IntN(5)],
		Ranges: percent(5, 60), Drawn: percent(0, 50), Watchers: max(percent(-50, 100), 0), Load: percent(50, 80), Surge: 1,
		Absent: max(percent(-50, 100), 0),
	}
	switch c.Fault {
	case Storm:
		c.Lasts = 0
	case Cut:
		c.District = percent(10, 48)
	case Flap:
		c.Watchers = max(c.Watchers, 0.5)
	case Surge:
		c.Surge = float64(between(2, 10))
	default:
	}
	return c
}

func (c Case) String() string {
	shape := "adjacent"
	if c.Scattered {
		shape = "scattered"
	}
	return fmt.Sprintf("seed %d: %s of %v, %d gateways in feeders of %d, %.0f%% %s, %.0f%% ranges, %.0f%% absent, %.0f%% drawn, %.0f%% watch, load %.2f×%g",
		c.Seed, c.Fault, c.Lasts, c.Gateways, c.FeederSize, 100*c.District, shape, 100*c.Ranges, 100*c.Absent, 100*c.Drawn, 100*c.Watchers, c.Load, c.Surge)
}

// over is when the fault ends.
func (c Case) over() time.Duration { return calmLength + c.Lasts }

// fleet is a case's gateways, before any fault or load.
type fleet struct {
	Case
	*scenario.Scenario
	district []skipplus.ID
}

func feederOf(id skipplus.ID) skipplus.Range { return skipplus.Prefix(id, prefixBits) }

func newFleet(c Case) fleet {
	random, link := rand.New(rand.NewPCG(c.Seed, fleetStream)), scenario.FieldLink()
	link.Delay = c.Delay
	f := fleet{Case: c, Scenario: &scenario.Scenario{
		Name: "jam", Seed: c.Seed, Slots: c.Gateways, Links: map[string]scenario.Link{linkName: link}, Watches: map[skipplus.ID][]skipplus.Range{},
	}}
	var id skipplus.ID
	for i := range c.Gateways {
		feeder := skipplus.ID(1+i/c.FeederSize) << (64 - prefixBits)
		id = max(id, feeder) + skipplus.ID(1+random.IntN(64))*spacing
		f.Fleet = append(f.Fleet, scenario.Gateway{ID: id, District: "1", Feeder: feeder, PrefixBits: prefixBits, Link: linkName, Slot: scenario.Slot(i), Up: true})
	}
	count := max(int(c.District*float64(c.Gateways)), 1)
	first, shuffled := random.IntN(c.Gateways-count+1), random.Perm(c.Gateways)
	for i := range count {
		place := first + i
		if c.Scattered {
			place = shuffled[i]
		}
		f.district = append(f.district, f.Fleet[place].ID)
	}
	slices.Sort(f.district)
	f.Groups = map[string][]skipplus.ID{districtName: f.district}
	for _, g := range f.Fleet {
		if random.Float64() < c.Watchers {
			f.Watches[g.ID] = []skipplus.Range{feederOf(f.subject(random))}
		}
	}
	return f
}

func (f fleet) inDistrict(id skipplus.ID) bool {
	_, found := slices.BinarySearch(f.district, id)
	return found
}

// touches reports whether some of a range lies in the district.
func (f fleet) touches(r skipplus.Range) bool {
	i, _ := slices.BinarySearch(f.district, r.From)
	return i < len(f.district) && f.district[i] <= r.To
}

// subject draws a gateway to ask about.
func (f fleet) subject(random *rand.Rand) skipplus.ID {
	if random.Float64() < f.Drawn {
		return f.district[random.IntN(len(f.district))]
	}
	return f.Fleet[random.IntN(len(f.Fleet))].ID
}

// dark reports whether the district is without power.
func (f fleet) dark(at time.Duration) bool {
	return at >= calmLength && (f.Fault == Storm || f.Fault == Outage && at <= f.over())
}

// addFault adds the case's fault, and the phases around it.
func (f fleet) addFault() {
	random := rand.New(rand.NewPCG(f.Case.Seed, faultStream))
	cut := func(from, to time.Duration) {
		f.Faults = append(f.Faults, scenario.Fault{At: from, Op: scenario.OpPartition, Group: districtName}, scenario.Fault{At: to, Op: scenario.OpHeal, Group: districtName})
	}
	switch f.Fault {
	case Storm, Outage:
		for _, g := range f.Fleet {
			if f.inDistrict(g.ID) {
				f.cutPower(g)
			}
		}
	case Cut:
		cut(calmLength, f.over())
	case Flap:
		spell := func() time.Duration { return time.Duration(1000+random.IntN(4000)) * time.Millisecond }
		for at := calmLength; at < f.over(); at += spell() {
			end := min(at+spell(), f.over())
			cut(at, end)
			at = end
		}
	default:
	}
	slices.SortStableFunc(f.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	f.Length = f.over() + recoveryLength
	f.Phases = []scenario.Phase{{Name: "calm", To: calmLength}, {Name: string(f.Fault), From: calmLength, To: f.Length, LastFault: f.over()}}
}

func (f fleet) cutPower(g scenario.Gateway) {
	f.Faults = append(f.Faults, scenario.Fault{At: calmLength, Op: scenario.OpStop, ID: g.ID})
	if f.Fault == Outage {
		seed := f.Fleet[slices.IndexFunc(f.Fleet, func(other scenario.Gateway) bool { return !f.inDistrict(other.ID) })]
		f.Faults = append(f.Faults, scenario.Fault{
			At: f.over(), Op: scenario.OpStart, ID: g.ID, Slot: g.Slot, Seeds: []scenario.Slot{seed.Slot}, Disk: scenario.DiskKept, Clock: scenario.ClockRight,
		})
	}
}

// addLoad has each running gateway ask its share of a rate, which is in requests a second.
func (f fleet) addLoad(rate func(at time.Duration) float64) {
	f.Trace = func(yield func(scenario.Request, error) bool) {
		random, row := rand.New(rand.NewPCG(f.Case.Seed, traceStream)), 0
		for at := time.Duration(0); at < f.Length; at += time.Duration(random.ExpFloat64() / rate(at) * float64(time.Second)) {
			r := scenario.Request{Row: row, At: at.Truncate(time.Millisecond), Origin: f.Fleet[random.IntN(len(f.Fleet))].ID, Tag: "lookup"}
			if r.Range = skipplus.Only(f.subject(random)); random.Float64() < f.Ranges {
				r.IsRange, r.Range, r.Tag = true, feederOf(r.Range.From), "feeder"
			} else if random.Float64() < f.Absent {
				r.Range, r.Tag = skipplus.Only(r.Range.From+skipplus.ID(1+random.Uint64N(spacing-1))), "absent"
			}
			if f.dark(r.At) && f.inDistrict(r.Origin) {
				continue
			}
			if row++; !yield(r, nil) {
				return
			}
		}
	}
}

// loaded returns the whole case, for a fleet that can answer so many requests a second.
func (c Case) loaded(capacity float64) fleet {
	f := newFleet(c)
	f.addFault()
	f.addLoad(func(at time.Duration) float64 {
		if at >= calmLength && at < c.over() {
			return capacity * c.Load * c.Surge
		}
		return capacity * c.Load
	})
	return f
}

// Scenario returns the case as one, for a fleet that can answer so many requests a second.
func (c Case) Scenario(capacity float64) *scenario.Scenario { return c.loaded(capacity).Scenario }
