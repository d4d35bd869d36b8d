//go:build linux

package main

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	// The other fleet lies at the far end of the line, past the restOfOthers ids that only its rosters have.
	othersFrom, restFrom id = 0xf0 << 56, 0x80 << 56
	restOfOthers            = 8000
	// strangerCount of its gateways will have no neighbor in the first fleet. They answer strangerDelay later, each way.
	strangerCount = 3
	strangerDelay = 180 * time.Millisecond
	// mergedTime is how long the merged fleet is held to be exact, and mergeScanTime how long the two ask about each other.
	mergedTime, mergeScanTime = 20 * time.Second, 30 * time.Second
)

// merge founds another fleet, whose rosters are far longer, and gives one of its gateways a seed in the first.
func (s *schedule) merge() {
	ours, began := s.liveIDs(), s.now()
	others, strangers := s.drawOtherFleet(ours)
	slotOf := func(i id) int { return 1 + 2*len(s.line) + silentSlots + slices.Index(others, i) }
	for _, i := range strangers {
		s.router.radios[slotOf(i)].delay.Store(int64(strangerDelay))
	}
	known, sides := slices.Clone(others), map[id]int{}
	for range restOfOthers {
		known = append(known, restFrom+id(s.random.Uint64N(1<<56)))
	}
	for _, i := range others {
		sides[i] = farSide
		s.must(s.storeRoster(i, known))
	}
	each(others, func(n int, i id) { s.start(i, slotOf(i), keptDisk, slotOf(others[(1+min(n, 1))%2])) })
	s.awaitJoins(others)

	s.count("merge of two fleets", s.hot)
	s.takeDown(others[1], syscall.SIGTERM)
	s.locked(func() {
		s.rec.Splits = append(s.rec.Splits, split{Stands: span{began, s.now()}, Sides: sides, Parts: sides, Unmet: true})
	})
	s.start(others[1], slotOf(others[1]), keptDisk, s.agent(s.hot).slot)

	s.scan(25*time.Millisecond, mergeScanTime, func() func() { return s.asking("merge", ours, listAround, s.oneOf(strangers)) })
	s.scan(100*time.Millisecond, mergeScanTime, func() func() { return s.asking("merge", ours, lookup, s.oneOf(others)) })
	s.scan(100*time.Millisecond, mergeScanTime, func() func() { return s.asking("merge", others, listFeeder, s.oneOf(ours)) })
	s.scan(200*time.Millisecond, mergeScanTime, func() func() { return s.asking("stream", ours, streamed(listAround), s.oneOf(strangers)) })
}

func (s *schedule) stayMerged(phase) { s.watchCalm(s.now() + mergedTime) }

// drawOtherFleet returns its ids in order. Only a roster can tell the first fleet of the strangers among them.
func (s *schedule) drawOtherFleet(ours []id) (others, strangers []id) {
	inFeeder := func(feeder int) id { return othersFrom + id(feeder)<<feederBits + id(s.random.Uint32()) }
	for range s.percent(10) {
		others = append(others, inFeeder(0))
	}
	for n := range strangerCount {
		stranger, deepest := inFeeder(2*n+2), 0
		shared := func(i id) int { return bits.LeadingZeros64(bitsOf(i) ^ bitsOf(stranger)) }
		for _, i := range ours {
			deepest = max(deepest, shared(i))
		}
		// With one escort for each level, each of its walks ends before it reaches the first fleet.
		for level := 0; level <= deepest+1; {
			if escort := inFeeder(2*n + 1); shared(escort) == level {
				others, level = append(others, escort), level+1
			}
		}
		others, strangers = append(others, stranger), append(strangers, stranger)
	}
	return slices.Compact(slices.Sorted(slices.Values(others))), strangers
}

// storeRoster writes a roster file in format 1: a generation, its age, and the ids as steps.
func (f *fleet) storeRoster(holder id, ids []id) error {
	const generation, age = 0, 100
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	text := []byte("fernmoor roster 1 fernmoor\n")
	for _, number := range []uint64{generation, age, uint64(len(ids))} {
		text = binary.AppendUvarint(text, number)
	}
	var last id
	for _, i := range ids {
		text, last = binary.AppendUvarint(text, uint64(i-last)), i
	}
	if err := os.MkdirAll(f.dataDir(holder), 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.dataDir(holder), "roster"), binary.BigEndian.AppendUint32(text, crc32.ChecksumIEEE(text)), 0o600)
}

// awaitJoins waits until some gateways are all acknowledged.
func (s *schedule) awaitJoins(members []id) {
	unacknowledged := func(i id) (waits bool) {
		s.locked(func() { waits = s.running[i].Serves.From == never })
		return waits
	}
	for deadline := s.now() + repairLimit(len(members)); slices.ContainsFunc(members, unacknowledged); time.Sleep(surveyGap) {
		if s.now() > deadline {
			s.saw("P2", "%d gateways were not all acknowledged in time", len(members))
			return
		}
	}
}
