//go:build !race

package main

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

// wholeFleetsRecord is an outage file of version 1 in which every fifth is dark. Names have about 40 bytes, and the padding.
func wholeFleetsRecord(t *testing.T, gateways, padding int) string {
	then := time.Now().Add(-time.Hour).UnixMilli()
	text := fmt.Appendf(nil, "fernmoor outage 1 %d\ntimes 0 0\n", gateways+2)
	for i := range gateways {
		published, err := profile.Profile{
			Name: fmt.Sprintf("Coldwater substation, feeder %d, bay %d", i/35, i%35) + strings.Repeat(".", padding), Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"recloser"},
		}.Encode()
		must(t, err)
		state, reason := "up", ""
		if i%5 == 0 {
			state, reason = "dark", "power"
		}
		text = fmt.Appendf(text, "gateway %04x%04x%08x %s %d %d true %s 127.0.0.1:9 7 %x\n", 1+i/7000, 1+i%7000/35, i%35, state, then, then, reason, published)
	}
	return string(fmt.Appendf(text, "range 0000000000000000 ffffffffffffffff %d 0\n", then))
}

// None of the record's gateways runs, so the agent finds the rest dark too, and saves that.
func TestAWholeFleetsRecordIsServedBesideABatchInLittleMemory(t *testing.T) {
	t.Parallel()
	const gateways = 60000
	fleet, p := nodetest.Fleet(t, 2, node.Config{}), newProcess(t, nodetest.Key(t))
	must(t, os.Mkdir(p.path("data"), 0o700))
	p.write(t, "data/outage", wholeFleetsRecord(t, gateways, 0))
	p.start(t, 1, nil, "--seed", fleet[0].Address().String(), "--picture", "0/0")
	p.awaitDark(t, fmt.Sprint(gateways))

	ids := make([]string, fernmoor.MaxBatch)
	for i := range ids {
		ids[i] = `"` + fernmoor.ID(0x100+i).String() + `"`
	}
	batch, err := plainClient.Do(p.request(t, "POST /v1/lookups", `{"ids":[`+strings.Join(ids, ",")+`]}`))
	must(t, err)
	defer batch.Body.Close()
	if batch.StatusCode != http.StatusOK {
		t.Fatalf("the batch gave %s", batch.Status)
	}
	if output, code := command(t, "outage", "0/0", "--api", p.API, "--timeout", "60s"); code != 0 || strings.Count(output, "Coldwater") != gateways {
		t.Errorf("the command gave %d, and %d bytes", code, len(output))
	}
	if code, body := send(plainClient, p.request(t, "GET /v1/watch/outage?prefix=0001000000000000/16", "")); code != http.StatusOK || strings.Count(body, "Coldwater") != 7000 {
		t.Errorf("a district with no pages gave %d %.200s", code, body)
	}
	p.checkPeakMemory(t)
}

// A limit of zero on the size of the agent's files fails each write, as a full disk does.
func TestADiskThatFillsUpIsWarnedOfAndLosesNothing(t *testing.T) {
	t.Parallel()
	s := startStation(t)
	var usual unix.Rlimit
	must(t, unix.Prlimit(s.Process.Pid, unix.RLIMIT_FSIZE, nil, &usual))
	must(t, unix.Prlimit(s.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}, nil))
	must(t, s.fleet[3].Close())
	s.awaitLog(t, "cannot save the outage picture")
	s.await(t, "GET /v1/status", "", "cannot_save")
	s.outageSays(t, "--retire 40", 4, "retired: 1")

	must(t, unix.Prlimit(s.Process.Pid, unix.RLIMIT_FSIZE, &usual, nil))
	s.stop(t)
	s.startAgain(t)
	s.outageSays(t, "--retired 0/0", 0, `^0000000000000040 .*left.*\n1 retired`)
	s.awaitDark(t, "0")
}
