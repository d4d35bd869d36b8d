package proof

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func liveBytes() int64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}

func TestTheProofsOfAWholeFleetTakeLittleMemory(t *testing.T) {
	const fleet, bytesEach = 60_000, 170
	g, before := new(Guard), liveBytes()
	for hour := range 2 {
		for i := range fleet - hour {
			g.Certificates.holders.Put(credential.Number(i), holder{key: credential.PublicKey(fmt.Sprintf("%032d", i))}, wholeFleet)
			g.places.Put(spot{id: skipplus.ID(i/20<<48 | i%20)}, place{}, wholeFleet)
		}
		held := liveBytes() - before
		if t.Logf("%d bytes in hour %d", held, hour); held > fleet*bytesEach {
			t.Fail()
		}
		g.Certificates.holders.Age()
		g.places.Age()
	}
}

func TestAFleetCacheKeepsWhatACacheDoes(t *testing.T) {
	const size = 400
	var compact fleetCache[credential.Number, int]
	var plain Cache[credential.Number, int]
	random := rand.New(rand.NewPCG(1, 0))
	for step := range 200_000 {
		switch key, choice := credential.Number(random.IntN(2*size)), random.IntN(1000); {
		case choice == 0:
			compact.Age()
			plain.Age()
		case choice < 300:
			compact.Put(key, step, size)
			plain.Put(key, step, size)
		default:
			got, found := compact.Get(key, size)
			if want, kept := plain.Get(key, size); got != want || found != kept {
				t.Fatalf("step %d: %v has %d, %t; want %d, %t", step, key, got, found, want, kept)
			}
		}
	}
}
