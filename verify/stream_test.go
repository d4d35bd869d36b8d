//go:build linux

package main

import (
	"strings"
	"testing"
	"time"
)

func said(state string, i id, second float64) line {
	return line{pointer: at(i), State: state, At: seconds(0, second).To}
}

// streams has 10 and 30 answer at once.
func streams(lines ...line) doctor {
	return func(rec *record, r *request) {
		lists()(rec, r)
		r.Streamed, r.Lines = true, append([]line{said(up, 10, 50.1), said(up, 30, 50.1)}, lines...)
	}
}

func endsInRetry(_ *record, r *request) { r.Answer = answer{Status: retry, Reason: "late"} }

func TestDoctoredStreams(t *testing.T) {
	dead := lived(target, 0, 40)
	mustJudge(t, []doctored{
		{"waited for, and up", "", []doctor{streams(said(waiting, 20, 50.5), said(up, 20, 50.9))}},
		{"waited for, and down", "", []doctor{streams(said(waiting, 20, 50.5), said(down, 20, 50.9)), dead}},
		{"up after its death", "P1", []doctor{streams(said(up, 20, 50.5)), dead}},
		{"up before its start", "P1", []doctor{streams(said(up, 20, 50.5)), lived(target, 50.8, 200)}},
		{"down while it runs", "P8", []doctor{streams(said(down, 20, 50.5))}},
		{"down, and then up", "P8", []doctor{streams(said(down, 20, 50.5), said(up, 20, 50.9))}},
		{"down before its death", "P8", []doctor{streams(said(down, 20, 50.5)), lived(target, 0, 50.8)}},
		{"left out", "P8", []doctor{streams()}},
		{"left waiting", "API", []doctor{streams(said(waiting, 20, 50.5)), dead}},
		{"out of range", "API", []doctor{streams(said(down, 100, 50.5)), dead}},
		{"waiting at a retry", "", []doctor{streams(said(waiting, 20, 50.5)), endsInRetry, next(20)}},
		{"left out before a retry's next", "P8", []doctor{streams(), endsInRetry, next(21)}},
	})
}

func TestAStreamEndsWithItsVerdict(t *testing.T) {
	const first, last = `{"state":"up","gateway":{"id":"0000000000000014","address":"a"},"partitioned":true}`, `{"status":"complete"}`
	for text, whole := range map[string]bool{first + last: true, first: false, first + last + first: false} {
		var r request
		err := clock{time.Now()}.readStream(&r, strings.NewReader(text))
		if whole != (err == nil) || len(r.Lines) != 1 || r.Lines[0].pointer != (pointer{20, "a"}) || !r.Lines[0].Partitioned {
			t.Errorf("%s gave %+v, %v", text, r.Lines, err)
		}
	}
}

func TestTheVerdictCountsExcusedRefusals(t *testing.T) {
	rec := honest()
	refused(rec, &rec.Requests[0])
	merge(rec, nil)
	insisted(40, 51)(rec, &rec.Requests[0])
	var report strings.Builder
	printReport(&report, rec, judge(rec))
	if want := "0 violations. 1 of 1 patient requests gave up, and 1 of 1 attempts got a retry"; !strings.Contains(report.String(), want) {
		t.Errorf("want %q in %s", want, &report)
	}
}
