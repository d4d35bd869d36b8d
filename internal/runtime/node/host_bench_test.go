//go:build unix

package node_test

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// hostVariable makes the benchmark's process the host that it measures. It has the key and a seed.
// profileVariable may name a file for that one's CPU profile.
const hostVariable, profileVariable = "FERNMOOR_BENCH_HOST", "FERNMOOR_BENCH_HOST_PROFILE"

// BenchmarkAHost measures one of two hosts, in a process of its own, under field load from 4,000 leaves on loopback.
// Give it -benchtime 25000x, which is about 15 s of that.
func BenchmarkAHost(b *testing.B) {
	if setting := os.Getenv(hostVariable); setting != "" {
		serveAsHost(b, setting)
	}
	const leaves, perFeeder, perSecond, tick = 4000, 20, 4000 * 5 / 4 / 3, 3 * time.Millisecond
	members := nodetest.Fleet(b, 8, node.Config{Budget: node.HostBudget})
	other := nodetest.Start(b, node.Config{
		ID: hostid.Reserved.From + 1, Seeds: nodetest.Seeds(members[0]), Leaves: node.Leaves{Host: true},
	})
	hostTime := startHost(b, members[0])
	idOf := func(i int) skipplus.ID { return skipplus.ID(1+i/perFeeder)<<32 + skipplus.ID(i%perFeeder) }
	fleet := make([]*node.Node, leaves)
	for i := range fleet {
		fleet[i] = nodetest.Start(b, node.Config{ID: idOf(i), Seeds: nodetest.Seeds(other), Leaves: node.Leaves{Leaf: true}})
	}
	for _, leaf := range fleet {
		<-leaf.Ready()
	}

	random := rand.New(rand.NewPCG(1, 2))
	popular, ranks := random.Perm(leaves), rand.NewZipf(random, 1.001, 1, leaves-1)
	var lookups, ranges waits
	began, before := time.Now(), hostTime()
	for sent := 0; b.Loop(); sent++ {
		if early := time.Duration(sent)*time.Second/perSecond - time.Since(began); early > 0 {
			time.Sleep(max(early, tick))
		}
		origin, target := fleet[random.IntN(leaves)], idOf(popular[ranks.Uint64()])
		if random.IntN(5) == 0 {
			origin = members[random.IntN(len(members))]
		}
		if random.IntN(10) == 0 {
			feeder := search.RangeRequest{Range: skipplus.Prefix(target, 32), Limit: 256, Timeout: gateway.DefaultTimeout}
			origin.Range(feeder, ranges.begin())
		} else {
			origin.Lookup(search.LookupRequest{ID: target, Timeout: gateway.DefaultTimeout}, lookups.begin())
		}
	}
	share := float64(hostTime()-before) / float64(time.Since(began))
	b.ReportMetric(leaves/share, "leaves/core")
	lookups.report(b, "lookup")
	ranges.report(b, "range")
}

// startHost returns how to read its CPU time.
func startHost(b *testing.B, seed *node.Node) func() time.Duration {
	key := nodetest.Key(b)
	host := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkAHost$")
	host.Env = append(os.Environ(), fmt.Sprintf("%s=%x %v", hostVariable, key[:], seed.Address()))
	questions, err := host.StdinPipe()
	must(b, err)
	answers, err := host.StderrPipe()
	must(b, err)
	must(b, host.Start())
	return func() (spent time.Duration) {
		_, err := fmt.Fprintln(questions)
		must(b, err)
		_, err = fmt.Fscanln(answers, &spent)
		must(b, err)
		return spent
	}
}

// serveAsHost answers two questions for its CPU time, and ends the process.
func serveAsHost(b *testing.B, setting string) {
	var text, seed string
	_, err := fmt.Sscan(setting, &text, &seed)
	must(b, err)
	key, err := hex.DecodeString(text)
	must(b, err)
	nodetest.Start(b, node.Config{
		ID: hostid.Reserved.From, Keys: []wire.Key{wire.Key(key)}, Seeds: []string{seed}, Leaves: node.Leaves{Host: true},
	})
	questions := bufio.NewScanner(os.Stdin)
	questions.Scan()
	if file, err := os.Create(os.Getenv(profileVariable)); err == nil {
		must(b, pprof.StartCPUProfile(file))
	}
	fmt.Fprintln(os.Stderr, int64(cpuTime(b)))
	questions.Scan()
	spent := cpuTime(b)
	pprof.StopCPUProfile()
	fmt.Fprintln(os.Stderr, int64(spent))
	os.Exit(0)
}

// waits are those of one kind of request.
type waits struct {
	pending sync.WaitGroup
	mutex   sync.Mutex
	took    []time.Duration
	refused int
}

func (w *waits) begin() func(search.Answer) {
	w.pending.Add(1)
	began := time.Now()
	return func(answer search.Answer) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.took = append(w.took, time.Since(began))
		if answer.Outcome != search.Found && answer.Outcome != search.Complete {
			w.refused++
		}
		w.pending.Done()
	}
}

func (w *waits) report(b *testing.B, kind string) {
	w.pending.Wait()
	slices.Sort(w.took)
	for _, percent := range []int{50, 99} {
		if len(w.took) > 0 {
			b.ReportMetric(w.took[len(w.took)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", kind, percent))
		}
	}
	b.ReportMetric(float64(w.refused), kind+"s-failed")
}
