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
		"down1 unlisted1 down1 up2":     "3up",
		"down1 up1":                     "1up,ran",
	} {
		if got := lengths(reportOf(story, "")); strings.Join(got, " ") != want {
			t.Errorf("%s: got %v, want %s", story, got, want)
		}
	}
}

func TestAnOutageThatIsDatedByItsVerdictIsNotExact(t *testing.T) {
	verdict := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	for reason, exact := range map[string]bool{"silent": false, "power": true, "left": true} {
		r := NewReport(fernmoor.StoredEvent{Kind: fernmoor.EventGap, Noted: verdict})
		r.Add(fernmoor.StoredEvent{Kind: fernmoor.EventDown, Reason: reason, Date: fernmoor.Date{Time: verdict, Witnessed: true}})
		r.Finish(fernmoor.StoredEvent{Noted: verdict.Add(time.Minute), Complete: true}, time.Time{})
		if r.Outages[0].Exact != exact {
			t.Errorf("%s: got %+v", reason, r.Outages[0])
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

func TestAnOutageKeepsItsTrueEndWhateverIsToldOfItLater(t *testing.T) {
	second := func(n int64) time.Time { return time.Unix(1799150400+n, 0) }
	event := func(kind fernmoor.EventKind, boot uint32, noted int64, date fernmoor.Date) fernmoor.StoredEvent {
		e := fernmoor.StoredEvent{Kind: kind, Noted: second(noted), Date: date}
		if e.Gateway.Boot = boot; kind == fernmoor.EventRetired {
			e.RetiredAt = second(102)
		}
		return e
	}
	at := func(n int64) fernmoor.Date { return fernmoor.Date{Time: second(n), Witnessed: true} }
	between := func(from, to int64) fernmoor.Date { return fernmoor.Date{After: second(from), Time: second(to)} }
	down, retired := event(fernmoor.EventDown, 2, 100, at(100)), event(fernmoor.EventRetired, 2, 102, at(100))
	ran := event(fernmoor.EventUnretired, 2, 500, between(102, 500))
	for name, c := range map[string]struct {
		events []fernmoor.StoredEvent
		want   string
	}{
		"retired, and heard of late":   {[]fernmoor.StoredEvent{down, event(fernmoor.EventRetired, 2, 500, at(100))}, "[~2retired]"},
		"retired before it was seen":   {[]fernmoor.StoredEvent{event(fernmoor.EventRetired, 0, 500, fernmoor.Date{Time: second(500)})}, "[]"},
		"retired, and back":            {[]fernmoor.StoredEvent{down, retired, ran, event(fernmoor.EventUp, 3, 501, at(501))}, "[2retired]"},
		"retired, and back for a time": {[]fernmoor.StoredEvent{down, retired, ran}, "[2retired ~100]"},
		"that, and back in a gap":      {[]fernmoor.StoredEvent{down, retired, ran, event(fernmoor.EventUp, 3, 560, between(550, 560))}, "[2retired ~60up]"},
		"told again from an old file":  {[]fernmoor.StoredEvent{down, event(fernmoor.EventDown, 1, 500, between(10, 500))}, "[500]"},
	} {
		r := NewReport(fernmoor.StoredEvent{Kind: fernmoor.EventGap})
		for _, e := range c.events {
			r.Add(e)
		}
		if r.Finish(fernmoor.StoredEvent{Noted: second(600), Complete: true}, time.Time{}); fmt.Sprint(lengths(r)) != c.want {
			t.Errorf("%s: got %v, want %s", name, lengths(r), c.want)
		}
	}
}

func lengths(r *Report) (words []string) {
	for _, o := range r.Outages {
		words = append(words, fmt.Sprintf("%s%g%s%s", map[bool]string{false: "~"}[o.Exact], o.Seconds, o.EndedBy, map[bool]string{true: ",ran"}[o.KeptRunning]))
	}
	return words
}

func TestAReturnIsNotExactIfACutThatHeldItComesToLight(t *testing.T) {
	died := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	at := func(seconds time.Duration) time.Time { return died.Add(seconds * time.Second) }
	for cutAt, exact := range map[time.Duration]bool{10: false, 101: true} {
		r := NewReport(fernmoor.StoredEvent{Kind: fernmoor.EventGap, Noted: died})
		r.Add(fernmoor.StoredEvent{Kind: fernmoor.EventDown, Date: fernmoor.Date{Time: died, Witnessed: true}})
		r.Add(fernmoor.StoredEvent{Kind: fernmoor.EventUp, Date: fernmoor.Date{Time: at(100), Witnessed: true}, Gateway: fernmoor.Member{Boot: 2}})
		r.Add(fernmoor.StoredEvent{Kind: fernmoor.EventGap, Reason: "unwatched", Date: fernmoor.Date{After: at(cutAt - 30), Time: at(110)}, Ranges: []fernmoor.Span{{}}})
		r.Finish(fernmoor.StoredEvent{Noted: at(200), Complete: true}, time.Time{})
		if o := r.Outages[0]; o.Exact != exact || o.End.Witnessed != exact {
			t.Errorf("with a cut after %d s, got %+v", cutAt, o)
		}
	}
}
