package api

import (
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestBatchHasALineForEachID(t *testing.T) {
	fleet := directorytest.NewFake(2, 3)
	fleet.Silence(directorytest.FeederID(1, 2))
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(directorytest.FeederID(2, 1), 16)}
	w := call(Handler(Config{Directory: fleet}), "POST /v1/lookups", `{"ids":["0x0101000000000001","0101000000000002","0102000000000009","0101"]}`)
	const want = `{"id":"0000000000000101","status":"not_found","hint":"A short id gains zeros on the left, so this asked for 0000000000000101.","suggestion":"0101000000000000/16"}
{"id":"0101000000000001","status":"found","gateway":{"id":"0101000000000001","address":"10.0.0.1:7470"}}
{"id":"0101000000000002","status":"not_found","silent":[{"id":"0101000000000002","address":"10.0.0.2:7470"}]}
{"id":"0102000000000009","status":"retry","reason":"that part of the directory is being repaired"}
`
	if w.Code != 200 || w.Body.String() != want || w.Header().Get("Content-Type") != "application/x-ndjson" {
		t.Errorf("got %d\n%s", w.Code, w.Body)
	}
}

func TestBadBatchesNameTheCause(t *testing.T) {
	h := Handler(Config{Directory: directorytest.NewFake(1, 2)})
	batchOf := func(count int) string { return `{"ids":[` + strings.Repeat(`"1",`, count-1) + `"1"]}` }
	for body, reason := range map[string]string{
		``:                             "not the JSON",
		`{}`:                           "ids is missing",
		`["1"]`:                        "not the JSON",
		`{"ids":[17]}`:                 "not the JSON",
		`{"id":["1"]}`:                 "unknown field",
		`{"ids":["1"]}{"ids":["2"]}`:   "more after",
		`{"ids":["1"]}}`:               "more after",
		`{"ids":["1"]} ]`:              "more after",
		`{"ids":["1","x"]}`:            "ids[1]: ",
		batchOf(fernmoor.MaxBatch + 1): "limit of 65536",
	} {
		wantRefusal(t, call(h, "POST /v1/lookups", body), 400, reason)
	}
	if w := call(h, "POST /v1/lookups", batchOf(fernmoor.MaxBatch)); w.Code != 200 {
		t.Errorf("a full batch: got %d", w.Code)
	}
}
