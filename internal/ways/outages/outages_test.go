package outages

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

// reportOf takes one gateway's events, a second apart. A digit after a kind is the run.
func reportOf(story, name string) *Report {
	now := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	r := NewReport(fernmoor.StoredEvent{Kind: fernmoor.EventGap, Noted: now})
	for word := range strings.FieldsSeq(story) {
		now = now.Add(time.Second)
		e := fernmoor.StoredEvent{Kind: fernmoor.EventKind(word[:len(word)-1]), Noted: now, Date: fernmoor.Date{Time: now, Witnessed: true}, Ranges: []fernmoor.Span{{}}}
		e.Gateway.Boot, e.Gateway.Name = uint32(word[len(word)-1]-'0'), name
		r.Add(e)
	}
	r.Finish(fernmoor.StoredEvent{Noted: now.Add(time.Second), Complete: true}, time.Time{})
	return r
}

func TestEventsArePaired(t *testing.T) {
	for story, want := range map[string]string{
		"up1 up2":                       "",
		"up1 down1 up2 down2":           "1up 1",
		"down1 gap0 down1 up2":          "~3up",
		"gap0 down1 up2 gap0":           "1up",
		"down1 gap0 down2":              "~2unseen 1",
		"down1 gap0 down0":              "~3",
		"down1 retired1 up2":            "1retired",
		"down1 retired1 unretired1 up2": "3up",
		"down1 retired1 gap0 retired1":  "1retired",
		"down1 unlisted1":               "~1unlisted",
		"down1 up1":                     "1up,ran",
	} {
		var got []string
		for _, o := range reportOf(story, "").Outages {
			got = append(got, fmt.Sprintf("%s%g%s%s", map[bool]string{false: "~"}[o.Exact], o.Seconds, o.EndedBy, map[bool]string{true: ",ran"}[o.KeptRunning]))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s: got %v, want %s", story, got, want)
		}
	}
}

func TestNamesStayTextInCSV(t *testing.T) {
	for name, want := range map[string]string{`Bay "3", Öster 北`: `Bay "3", Öster 北`, "=1+1": "'=1+1", "a;@b": "a;'@b"} {
		var text strings.Builder
		if err := reportOf("down1", name).WriteCSV(&text); err != nil {
			t.Fatal(err)
		}
		if rows, err := csv.NewReader(strings.NewReader(text.String())).ReadAll(); err != nil || rows[1][0] != "0x0000000000000000" || rows[1][1] != want {
			t.Errorf("%s: got %q, %v", name, rows, err)
		}
	}
}

func TestNamesThatLookLikeNumbersOrDatesStayText(t *testing.T) {
	for name, want := range map[string]string{"007": "'007", "1e5": "'1e5", "3-4": "'3-4", "2.10": "'2.10", "3 Mill Lane": "3 Mill Lane"} {
		if got := nameCell(name); got != want {
			t.Errorf("%q is written as %q, want %q", name, got, want)
		}
	}
}
