package ledger

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

var (
	start = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	all   = skipplus.Prefix(0, 0)
)

// bench is a ledger with one watch of everything, a clock and a file.
type bench struct {
	*Ledger
	t     testing.TB
	watch *Watch
	now   time.Time
	file  memoryFile
	// runs counts each gateway's restarts.
	runs map[skipplus.ID]uint32
}

func newBench(t testing.TB, up ...skipplus.ID) *bench {
	b := &bench{Ledger: New(), t: t, now: start, runs: map[skipplus.ID]uint32{}}
	b.open(up...)
	return b
}

func (b *bench) open(up ...skipplus.ID) {
	b.watch = b.Open([]skipplus.Range{all})
	b.note(watch.Up, up...)
	b.note(watch.Synced, 0)
}

func (b *bench) note(kind watch.Kind, ids ...skipplus.ID) {
	for _, id := range ids {
		published, _ := profile.Profile{Name: fmt.Sprintf("Feeder %x unit %d", uint64(id>>32), uint32(id))}.Encode()
		gateway := wire.Pointer{ID: id, Address: netip.MustParseAddrPort("[fe80::1%eth0]:7470")}
		b.watch.Note(watch.Event{Kind: kind, Gateway: gateway, Run: 1 + b.runs[id], Profile: alike.Of(published), Reason: "silent"}, b.now)
	}
}

func (b *bench) search(roster ...skipplus.ID) {
	b.watch.Search(func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values(roster) }, b.now)
}

func (b *bench) run(seconds int) {
	for range seconds {
		b.now = b.now.Add(time.Second)
		b.Tick(b.now)
		if err := b.Save(b.now, false, b.file.open); err != nil {
			b.t.Fatal(err)
		}
	}
}

// memoryFile is a ledger's file.
type memoryFile []byte

func (f *memoryFile) open(whole bool, write func(File) error) error {
	if whole {
		*f = nil
	}
	return write(f)
}

func (f *memoryFile) WriteAt(text []byte, at int64) (int, error) {
	*f = append(*f, make([]byte, max(0, int(at)+len(text)-len(*f)))...)
	return copy((*f)[at:], text), nil
}

func (f *memoryFile) Sync() error { return nil }

func (f *memoryFile) Truncate(size int64) error {
	*f = (*f)[:size]
	return nil
}

func (b *bench) crash(off time.Duration) error {
	b.Ledger, b.now = New(), b.now.Add(off)
	return b.Load(Source{Content: bytes.NewReader(b.file)}, b.now)
}

func (b *bench) picture(request Request) Picture {
	request.Range = all
	p, err := b.watch.Picture(request, b.now)
	if err != nil {
		b.t.Fatal(err)
	}
	return p
}

// dark gives each dark gateway and its date, in seconds from the start.
func (b *bench) dark() string {
	var parts []string
	for d := range b.Deaths(Dark, 0, nil) {
		date := fmt.Sprint("at ", d.Time.Sub(start).Seconds())
		if !d.After.IsZero() {
			date = fmt.Sprint(d.After.Sub(start).Seconds(), " to ", d.Time.Sub(start).Seconds())
		} else if !d.Witnessed {
			date = fmt.Sprint("before ", d.Time.Sub(start).Seconds())
		}
		if d.First != nil {
			date += fmt.Sprint(" (first ", d.First.Time.Sub(start).Seconds(), ")")
		}
		parts = append(parts, fmt.Sprint(uint64(d.Event.Gateway.ID), " ", date))
	}
	return strings.Join(parts, ", ")
}

func TestOnlyAWitnessedDeathHasOneTime(t *testing.T) {
	for name, test := range map[string]struct {
		play func(b *bench)
		want string
	}{
		"witnessed":        {func(b *bench) { b.note(watch.Down, 2) }, "2 at 100"},
		"told twice":       {func(b *bench) { b.note(watch.Down, 2); b.run(5); b.note(watch.Down, 2) }, "2 at 100"},
		"returned":         {func(b *bench) { b.note(watch.Down, 2); b.note(watch.Up, 2) }, ""},
		"while stale":      {func(b *bench) { b.note(watch.Stale, 0); b.run(50); b.note(watch.Down, 2) }, "2 70 to 150"},
		"joined meanwhile": {func(b *bench) { b.note(watch.Stale, 0); b.run(9); b.note(watch.Up, 3); b.run(9); b.note(watch.Down, 3) }, "3 106 to 118"},
		"with no watch":    {func(b *bench) { b.watch.Close(b.now); b.run(50); b.open(1) }, "2 70 to 150"},
		"while paused":     {func(b *bench) { b.now = b.now.Add(time.Hour); b.run(2); b.note(watch.Down, 2) }, "2 70 to 3702"},
		"after a pause":    {func(b *bench) { b.now = b.now.Add(time.Hour); b.run(40); b.note(watch.Down, 2) }, "2 at 3740"},
		"while off":        {func(b *bench) { b.note(watch.Down, 1); b.run(1); _ = b.crash(time.Minute); b.open() }, "1 70 to 161 (first 100), 2 71 to 161"},
		"clock set back":   {func(b *bench) { _ = b.crash(-time.Hour); b.open(1) }, "2 before -3500"},
		"before any watch": {func(b *bench) { b.search(2, 3) }, "3 before 100"},
		"on its own side of a cut": {func(b *bench) {
			b.watch.Note(watch.Event{Kind: watch.Synced, Partitioned: true}, b.now)
			b.run(900)
			b.note(watch.Down, 2)
			b.run(50)
			b.note(watch.Synced, 0)
		}, "2 970 to 1050 (first 1000)"},
		"beyond a cut": {func(b *bench) {
			b.note(watch.Down, 2)
			b.note(watch.Stale, 0)
			b.watch.Note(watch.Event{Kind: watch.Synced, Partitioned: true}, b.now)
			b.run(50)
			_ = b.crash(0)
			b.open(1)
		}, "2 70 to 150 (first 100)"},
		"within a gap": {func(b *bench) {
			b.search(1, 2)
			b.note(watch.Stale, 0)
			b.search(1, 2, 3, 4)
			b.run(9)
			b.note(watch.Up, 4)
			b.note(watch.Synced, 0)
			b.search(1, 2, 3, 4)
		}, "3 before 109"},
		"retired": {func(b *bench) {
			b.note(watch.Down, 2)
			_, _ = b.Retire(all, b.now)
			b.run(1)
			_ = b.crash(0)
			b.open(1)
			b.search(1, 2)
		}, ""},
	} {
		b := newBench(t, 1, 2)
		b.run(100)
		if test.play(b); b.dark() != test.want {
			t.Errorf("%s: got %q, want %q", name, b.dark(), test.want)
		}
	}
}

func TestAWatchThatSawADeathCountsHoweverShortItWas(t *testing.T) {
	b := newBench(t, 1, 2)
	b.now = b.now.Add(TickEvery / 10)
	seen := b.now
	b.note(watch.Down, 2)
	b.watch.Close(b.now)
	b.run(3)
	b.open(1)
	if gaps := b.picture(Request{}).Gaps; len(gaps) != 2 || !gaps[1].From.Equal(seen) {
		t.Errorf("got %+v", gaps)
	}
}

func TestAPictureSaysWhatTimeItDidNotSee(t *testing.T) {
	b := newBench(t, 1, 2)
	b.run(3)
	b.watch.Close(b.now)
	b.run(60)
	b.watch = b.Open([]skipplus.Range{all})
	b.note(watch.Up, 1)
	if p := b.picture(Request{}); p.Status != Filling || p.Unconfirmed != 1 || !p.Since.IsZero() || p.Earlier != start.Add(3*time.Second) {
		t.Errorf("while it fills: %+v", p)
	}
	b.note(watch.Synced, 0)
	if p := b.picture(Request{}); p.Status != Live || p.Counts != (Counts{Up: 1, Dark: 1}) || p.Since != b.now || p.Earlier != start.Add(3*time.Second) {
		t.Errorf("once it is synced: %+v", p)
	}
	b.note(watch.Stale, 0)
	if p := b.picture(Request{}); p.Status != Stale || !p.Since.IsZero() || !b.Trust([]skipplus.Range{all}, b.now).Since.IsZero() {
		t.Errorf("when it is stale: %+v", p)
	}
}

// churn has gateways of five feeders come and go. One that returns without a restart ends a cut. It returns up to three feeders that it has touched.
func (b *bench) churn(random *rand.Rand, restart bool) (feeders []skipplus.ID) {
	for range random.IntN(4) {
		id := skipplus.ID(1+random.IntN(5))<<32 | skipplus.ID(random.IntN(4))
		kind := []watch.Kind{watch.Up, watch.Suspect, watch.Down}[random.IntN(3)]
		if b.note(kind, id); kind == watch.Down && restart {
			b.runs[id]++
		}
		feeders = append(feeders, skipplus.Prefix(id, 32).From)
	}
	b.run(1)
	return feeders
}

func TestTheChangesAddUpToThePictureAndToTheFile(t *testing.T) {
	t.Run("restarts", func(t *testing.T) { addUpChanges(t, true) })
	t.Run("cuts", func(t *testing.T) { addUpChanges(t, false) })
}

func addUpChanges(t *testing.T, restart bool) {
	b, random := newBench(t), rand.New(rand.NewPCG(1, 2))
	feeders, cursor, largest := map[skipplus.ID]Feeder{}, "", 0
	dates := map[skipplus.ID]Date{}
	for range 1500 {
		touched := b.churn(random, restart)
		changes := b.picture(Request{Cursor: cursor, Layout: Layout{Feeder: 32}})
		for _, g := range changes.Gateways {
			// The end of a cut also moves the dates of others that it hid.
			if !restart && g.State == Dark && g.Date != dates[g.ID] {
				touched = append(touched, skipplus.Prefix(g.ID, 32).From)
			}
			dates[g.ID] = g.Date
		}
		if changes.Whole != (cursor == "") || slices.ContainsFunc(changes.Feeders, func(f Feeder) bool { return !slices.Contains(touched, f.ID) }) {
			t.Fatalf("these are not only the changes: %+v", changes)
		}
		for _, feeder := range changes.Feeders {
			feeders[feeder.ID] = feeder
		}
		for _, feeder := range b.picture(Request{Layout: changes.Layout}).Feeders {
			if feeders[feeder.ID] != feeder {
				t.Fatalf("the changes gave %+v, not %+v", feeders[feeder.ID], feeder)
			}
		}
		cursor, largest = changes.Cursor, max(largest, bytes.Count(b.file, []byte("\n")))
	}
	b.run(int(unsettledFor / time.Second)) // Until then, the file is ahead of the dates that a heal moves.
	before := b.picture(Request{})
	err := b.crash(0)
	b.watch = b.Open([]skipplus.Range{all})
	after := b.picture(Request{Cursor: before.Cursor})
	if err != nil || !reflect.DeepEqual(after.Gateways, before.Gateways) || after.Feeders[0].Name != "Feeder 1 unit" || largest > 2*(spareRecords+50) {
		t.Errorf("from a file of up to %d lines: %v\n%+v\nnot\n%+v", largest, err, after, before)
	}
}

func TestAFileThatIsCutAnywhereNeverLooksHealthy(t *testing.T) {
	whole := newBench(t, 1, 2, 3)
	whole.note(watch.Down, 3)
	whole.run(1)
	snapshot := len(whole.file)
	whole.note(watch.Down, 2)
	whole.run(1)
	for length := range len(whole.file) {
		b := &bench{t: t, now: whole.now, file: whole.file[:length]}
		err := b.crash(time.Minute)
		b.open(1)
		b.run(1)
		if b.crash(0) != nil {
			t.Fatalf("cut at %d: the file was not mended", length)
		}
		b.open(1)
		p := b.picture(Request{})
		if err == nil || p.Lost.IsZero() || length >= snapshot && p.Dark != 2 {
			t.Errorf("cut at %d: %v, %+v", length, err, p)
		}
	}
}

func TestAFileOfTheFirstFormatOpensAroundItsDamage(t *testing.T) {
	const stored = "fernmoor outage 1 4\ntimes 0 0\n" +
		"gateway 0000000000000002 dark 1799150500000 1799150400000 true power 10.0.0.2:7470 7 016e054e6f727468\n%s" +
		"gateway 0000000000000001 up 1799150400000 1799150400000 false  10.0.0.1:7470 9 \n" +
		"range 0000000000000000 ffffffffffffffff 1799150600000 1799160000000\n"
	for _, damage := range []string{"", "gateway 3 sideways\n", strings.Repeat("\x00", 9000) + "\n"} {
		b := &bench{t: t, now: start, file: fmt.Appendf(nil, stored, damage)}
		err := b.crash(300 * time.Second)
		b.open()
		// After damage, the range no longer vouches that gateway 1 ran.
		want := map[bool]string{true: "1 170 to 300", false: "1 0 to 300"}[damage == ""] + ", 2 0 to 300 (first 100)"
		if (err != nil) != (damage != "") || b.dark() != want || b.picture(Request{}).Gateways[1].Name != "North" || len(b.Kept()) != 1 {
			t.Errorf("%.20q: %v, %s", damage, err, b.dark())
		}
	}
}

func TestAFullLedgerKeepsTheWatchedAndSaysThatItLostSome(t *testing.T) {
	b := newBench(t, 0)
	b.run(1)
	roster := make([]skipplus.ID, maxMembers+1)
	for i := range roster {
		roster[i] = skipplus.ID(i)
	}
	b.search(roster...)
	b.note(watch.Up, skipplus.MaxID)
	if p := b.picture(Request{}); p.Up != 2 || p.Up+p.Dark > maxMembers || p.Lost.IsZero() {
		t.Errorf("got %+v, lost at %s", p.Counts, p.Lost)
	}
}

func TestTheLayoutIsGuessedFromTheIDs(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for name, test := range map[string]struct {
		id   func(district, feeder, unit uint64) uint64
		want Layout
	}{
		"bytes":          {func(d, f, u uint64) uint64 { return d<<56 | f<<48 | u }, Layout{District: 8, Feeder: 16}},
		"words":          {func(d, f, u uint64) uint64 { return d<<48 | f<<32 | u }, Layout{District: 16, Feeder: 32}},
		"sparse words":   {func(d, f, u uint64) uint64 { return d*0x333<<48 | f*77<<32 | u*9000 }, Layout{District: 16, Feeder: 32}},
		"random units":   {func(d, f, _ uint64) uint64 { return (0x100+d)<<48 | f<<32 | uint64(random.Uint32()) }, Layout{District: 16, Feeder: 32}},
		"one per feeder": {func(d, f, _ uint64) uint64 { return d<<48 | f<<32 | 1 }, Layout{District: 16, Feeder: 32}},
		"small numbers":  {func(_, _, u uint64) uint64 { return u }, Layout{District: 8, Feeder: 16}},
	} {
		b := newBench(t)
		for i := range uint64(3 * 4 * 20) {
			b.note(watch.Up, skipplus.ID(test.id(1+i/80, 1+i/20%4, 1+i%20)))
		}
		if got := b.picture(Request{}).Layout; got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func BenchmarkAWholeFleet(b *testing.B) {
	fleet := newBench(b)
	for i := range skipplus.ID(60000) {
		id := (1+i/7000)<<48 | (1+i%7000/35)<<32 | i%35
		if fleet.note(watch.Up, id); i%5 == 0 {
			fleet.note(watch.Down, id)
		}
	}
	fleet.run(1)
	cursor := fleet.picture(Request{}).Cursor
	for name, work := range map[string]func(){
		"picture": func() { fleet.picture(Request{}) },
		"changes": func() { fleet.picture(Request{Cursor: cursor}) },
		"save":    func() { fleet.Ledger.file.renew(); fleet.run(1) },
		"load":    func() { _ = New().Load(Source{Content: bytes.NewReader(fleet.file)}, fleet.now) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
