package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	dnsclient "github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/dns"
)

const feeders, gatewaysEach = 16, 32

// question asks for the gateways with a prefix. With all 64 bits it is a lookup.
type question struct {
	id   fernmoor.ID
	bits int
}

// way asks a question through one way in, and returns how many gateways came back.
type way func(context.Context, question) (int, error)

// BenchmarkWaysIn times the same questions through Go, HTTP, DNS and the program,
// on 512 real gateways. Their budget is raised so far that it never makes one wait.
func BenchmarkWaysIn(b *testing.B) {
	fleet, err := directorytest.StartFleet(feeders, gatewaysEach, gateway.MaxBudget)
	must(b, err)
	defer fleet.Close()
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet[0]}))
	defer server.Close()
	agent, err := client.New(client.Config{Address: server.URL, Timeout: time.Minute})
	must(b, err)
	names, err := dns.Listen(dns.Config{Address: "127.0.0.1:0", Directory: fleet[0]})
	must(b, err)
	defer names.Close()
	program := filepath.Join(b.TempDir(), "fernmoor")
	build := exec.Command("go", "build", "-o", program, "../../../cmd/fernmoor")
	build.Env = append(build.Environ(), "CGO_ENABLED=0")
	must(b, build.Run())
	// The client waits out the retries of a new fleet.
	_, err = agent.Range(b.Context(), fernmoor.Prefix(0, 0), len(fleet))
	must(b, err)

	ways := map[string]way{
		"go": throughGo(fleet[0]), "http": throughGo(agent),
		"dns": throughDNS(names.Address().String()), "cli": throughProgram(program, server.URL),
	}
	target := directorytest.FeederID(11, 7)
	for _, size := range []struct {
		name           string
		bits, gateways int
	}{{"lookup", 64, 1}, {"range32", 16, 32}, {"range512", 8, 512}} {
		for _, name := range []string{"go", "http", "dns", "cli"} {
			b.Run(size.name+"/"+name, func(b *testing.B) {
				timeWay(b, ways[name], question{fernmoor.Prefix(target, size.bits).From, size.bits}, size.gateways)
			})
		}
	}
	// DNS has no batches.
	ways = map[string]way{"go": batchThroughGo(fleet[0]), "http": batchThroughGo(agent), "cli": batchThroughProgram(program, server.URL)}
	for _, bits := range []int{16, 8} {
		q := question{fernmoor.Prefix(target, bits).From, bits}
		for _, name := range []string{"go", "http", "cli"} {
			b.Run(fmt.Sprintf("batch%d/%s", len(q.ids()), name), func(b *testing.B) { timeWay(b, ways[name], q, len(q.ids())) })
		}
	}
}

// ids returns those of the benchmark's fleet that have the prefix.
func (q question) ids() (ids []fernmoor.ID) {
	for i := range feeders * gatewaysEach {
		if id := directorytest.FeederID(1+i/gatewaysEach, 1+i%gatewaysEach); fernmoor.Prefix(q.id, q.bits).Contains(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

type batcher interface {
	Lookups(context.Context, fernmoor.Batch) iter.Seq2[fernmoor.Result, error]
}

func batchThroughGo(directory batcher) way {
	return func(ctx context.Context, q question) (found int, err error) {
		for result, err := range directory.Lookups(ctx, fernmoor.Batch{IDs: q.ids()}) {
			if err = errors.Join(err, result.Err); err != nil {
				return found, err
			}
			found++
		}
		return found, nil
	}
}

func batchThroughProgram(program, address string) way {
	return func(ctx context.Context, q question) (int, error) {
		var input bytes.Buffer
		for _, id := range q.ids() {
			fmt.Fprintln(&input, id)
		}
		command := exec.CommandContext(ctx, program, "lookups", "--api", address)
		command.Stdin = &input
		output, err := command.Output()
		return bytes.Count(output, []byte("127.0.0.1:")), err
	}
}

func must(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func timeWay(b *testing.B, ask way, q question, want int) {
	var waits []time.Duration
	for b.Loop() {
		start := time.Now()
		if got, err := ask(b.Context(), q); err != nil || got != want {
			b.Fatalf("got %d gateways, %v; want %d", got, err, want)
		}
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

func throughGo(directory dns.Directory) way {
	return func(ctx context.Context, q question) (count int, err error) {
		if q.bits == 64 {
			_, err = directory.Lookup(ctx, q.id)
			return 1, err
		}
		for _, err = range fernmoor.Members(ctx, directory, fernmoor.Prefix(q.id, q.bits)) {
			count++
		}
		return count, err
	}
}

// throughDNS asks as a resolver does: over UDP, then over TCP if the answer was truncated.
func throughDNS(address string) way {
	return func(ctx context.Context, q question) (int, error) {
		query := new(dnsclient.Msg).SetQuestion(fmt.Sprintf("%s-%d.feeder.%s.", q.id, q.bits, dns.DefaultZone), dnsclient.TypeSRV)
		if q.bits == 64 {
			query.SetQuestion(fmt.Sprintf("%s.%s.", q.id, dns.DefaultZone), dnsclient.TypeA)
		}
		reply, err := dnsclient.ExchangeContext(ctx, query.SetEdns0(dns.MaxUDPBytes, false), address)
		if err == nil && reply.Truncated {
			reply, _, err = (&dnsclient.Client{Net: "tcp"}).ExchangeContext(ctx, query, address)
		}
		if err != nil {
			return 0, err
		}
		return len(reply.Answer), nil
	}
}

func throughProgram(program, address string) way {
	return func(ctx context.Context, q question) (int, error) {
		args := []string{"range", q.id.String() + "/" + strconv.Itoa(q.bits)}
		if q.bits == 64 {
			args = []string{"lookup", q.id.String()}
		}
		output, err := exec.CommandContext(ctx, program, append(args, "--api", address)...).Output()
		return bytes.Count(output, []byte("127.0.0.1:")), err
	}
}
