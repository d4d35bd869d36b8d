package census_test

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestNewcomersToADistrictThatIsCutOffSaySoAlsoAfterARestart(t *testing.T) {
	for _, replaced := range []int{1, 6} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			world, nodes := converged(t, 40)
			world.RunFor(counted)
			district, rest := nodes[:8], nodes[8:]
			seeds, fresh := addresses(district[0], district[1], rest[0]), district[8-replaced:]
			heal := world.Partition(district)
			world.RunFor(12 * time.Second)
			for _, n := range fresh {
				n.Stop()
				world.RunFor(time.Second / 4)
				n.SetDisk(nil)
			}
			for range 2 {
				for _, n := range fresh {
					n.Start(seeds...)
				}
				mustStayMarked(t, world, district, time.Minute)
				if denial := district[7].Lookup(rest[0].ID()); denial.Outcome != search.NotFound || !denial.Partitioned {
					t.Fatalf("got %+v", denial)
				}
			}
			heal()
			if settle(t, world, nodes); warned(nodes) > 0 {
				t.Errorf("%d are still warned after the heal", warned(nodes))
			}
		})
	}
}

func TestANewcomerDoesNotTakeOneNeighborsWrongSize(t *testing.T) {
	world, nodes := converged(t, 12)
	nodes[5].Config.ExpectGateways = 1000
	nodes[5].Start()
	world.RunFor(counted)
	nodes[6].SetDisk(nil)
	nodes[6].Start(nodes[5].Address())
	if world.RunFor(counted); warned(nodes) != 1 {
		t.Errorf("%d are warned", warned(nodes))
	}
}

func TestANewcomerThatStartsTogetherWithItsCutOffDistrictSaysSo(t *testing.T) {
	for size, cutOff := range map[int]int{16: 7, 40: 8, 60: 18} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(size, "/", seed), func(t *testing.T) {
				world, nodes := convergedFrom(t, size, seed)
				world.RunFor(counted)
				district, newcomer := nodes[:cutOff], nodes[cutOff-1]
				world.Partition(district)
				world.RunFor(8 * time.Second)
				for _, n := range district {
					n.PowerCut()
				}
				newcomer.SetDisk(nil)
				for _, n := range district {
					n.Start(addresses(district[0], district[1])...)
				}
				world.RunUntil(time.Minute, func() bool { return newcomer.Status().Joined })
				world.RunFor(2 * time.Second) // it has no tenure yet
				mustStayMarked(t, world, district, time.Minute)
			})
		}
	}
}

func TestGatewaysThatWereOffWhileTheFleetGrewAreMarkedInACut(t *testing.T) {
	for _, off := range []int{1, 12} {
		t.Run(fmt.Sprint(off), func(t *testing.T) {
			world, pilot := converged(t, 20)
			world.RunFor(counted)
			for _, n := range pilot[20-off:] {
				n.Stop()
			}
			grown := newSite(world, 80)
			for _, n := range grown {
				n.Start(pilot[0].Address())
			}
			settle(t, world, world.Up())
			world.RunFor(counted)
			world.Partition(pilot)
			world.RunFor(15 * time.Second)
			for _, n := range pilot[20-off:] {
				n.Start(pilot[0].Address())
			}
			settle(t, world, pilot)
			world.RunFor(counted)
			for _, n := range pilot {
				if denial := n.Lookup(grown[5].ID()); denial.Outcome != search.NotFound || !denial.Partitioned {
					t.Errorf("%v got %+v", n.ID(), denial)
				}
			}
		})
	}
}
