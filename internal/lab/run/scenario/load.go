package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"time"
	"unique"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	manifestFile = "manifest.json"
	fleetFile    = "fleet.csv"
	groupsFile   = "groups.csv"
	pointersFile = "pointers.csv"
	traceFile    = "trace.csv"
	faultsFile   = "faults.jsonl"
)

var (
	fleetColumns    = []string{"id", "district", "feeder", "prefix_bits", "link", "addr", "at_start", "round_ms", "budget", "leaf"}
	groupsColumns   = []string{"group", "id"}
	pointersColumns = []string{"holder", "id", "addr"}
	traceColumns    = []string{"t_ms", "origin", "op", "lo", "hi", "tag"}

	// optionalColumns may be missing from a file, and then read as empty cells.
	optionalColumns = []string{"round_ms", "budget", "leaf"}

	upWords      = words{"off", "up"}
	requestWords = words{"lookup", "range"}
)

// Load reads a scenario folder and checks all of it, so that no run starts on
// a bad one. The trace stays on disk. Errors name the file, line and field.
func Load(dir string) (*Scenario, error) {
	s := &Scenario{Links: map[string]Link{}, Groups: map[string][]skipplus.ID{}}
	f := &fields{scenario: s, inFleet: map[skipplus.ID]bool{}}
	for _, file := range []struct {
		name     string
		read     func(path string) error
		optional bool
	}{
		{manifestFile, f.readManifest, false},
		{fleetFile, f.readFleet, false},
		{groupsFile, f.readGroups, true},
		{pointersFile, f.readPointers, true},
		{watchesFile, f.readWatches, true},
		{faultsFile, f.readFaults, false},
	} {
		err := file.read(filepath.Join(dir, file.name))
		if absent := file.optional && errors.Is(err, fs.ErrNotExist); err != nil && !absent {
			return nil, err
		}
	}
	s.Trace = streamTrace(*f, filepath.Join(dir, traceFile))
	for _, err := range s.Trace {
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (f *fields) readFleet(path string) error {
	occupants := map[Slot]skipplus.ID{}
	err := readTable(path, fleetColumns, func(cells []string) error {
		gateway := Gateway{
			ID: f.id("id", cells[0]), District: cells[1], Feeder: f.id("feeder", cells[2]),
			PrefixBits: f.whole("prefix_bits", f.number("prefix_bits", cells[3]), 64),
			Link:       cells[4], Slot: f.slot("addr", f.number("addr", cells[5])), Up: f.flag("at_start", cells[6], upWords),
		}
		gateway.Round, gateway.RoundDatagrams = f.budget(f.optional("round_ms", cells[7]), f.optional("budget", cells[8]))
		gateway.Role = f.role(gateway.ID, cells[9])
		if _, ok := f.scenario.Links[gateway.Link]; !ok {
			f.failf("link", "%.40q is not among the links in %s", gateway.Link, manifestFile)
		}
		if f.inFleet[gateway.ID] {
			f.failf("id", "%s is listed twice", gateway.ID)
		}
		if gateway.Up {
			if other, taken := occupants[gateway.Slot]; taken {
				f.failf("addr", "%s is up at slot %d too", other, gateway.Slot)
			}
			occupants[gateway.Slot] = gateway.ID
		}
		f.inFleet[gateway.ID] = true
		f.scenario.Fleet = append(f.scenario.Fleet, gateway)
		return f.err
	})
	if err == nil && len(f.scenario.Fleet) == 0 {
		return fmt.Errorf("%s: lists no gateway", path)
	}
	f.scenario.addMissingHosts()
	for _, gateway := range f.scenario.Fleet {
		f.inFleet[gateway.ID] = true
	}
	return err
}

func (f *fields) readGroups(path string) error {
	added := maps.Clone(f.scenario.Groups)
	return readTable(path, groupsColumns, func(cells []string) error {
		group, id := cells[0], f.gateway("id", cells[1])
		if added[group] != nil {
			delete(added, group)
			delete(f.scenario.Groups, group)
		}
		if group != GroupAll {
			f.scenario.Groups[group] = append(f.scenario.Groups[group], id)
		}
		return f.err
	})
}

func (f *fields) readPointers(path string) error {
	err := readTable(path, pointersColumns, func(cells []string) error {
		f.scenario.Pointers = append(f.scenario.Pointers, Holding{
			Holder:  f.gateway("holder", cells[0]),
			Pointer: Pointer{ID: f.id("id", cells[1]), Slot: f.slot("addr", f.number("addr", cells[2]))},
		})
		return f.err
	})
	f.scenario.Cold = err == nil
	return err
}

var errReaderLeft = errors.New("the reader of the trace stopped early")

// streamTrace gives each reader its own copy of shared, so readers can overlap.
func streamTrace(shared fields, path string) iter.Seq2[Request, error] {
	return func(yield func(Request, error) bool) {
		f, last := shared, Request{Row: -1}
		err := readTable(path, traceColumns, func(cells []string) error {
			last = f.request(cells, last.Row+1, last.At)
			if f.err == nil && !yield(last, nil) {
				return errReaderLeft
			}
			return f.err
		})
		if err != nil && !errors.Is(err, errReaderLeft) {
			yield(Request{}, err)
		}
	}
}

func (f *fields) request(cells []string, row int, previous time.Duration) Request {
	request := Request{
		Row: row, At: f.moment(f.number("t_ms", cells[0]), previous), Origin: f.gateway("origin", cells[1]),
		IsRange: f.flag("op", cells[2], requestWords), Tag: unique.Make(cells[5]).Value(),
	}
	request.Range.From = f.id("lo", cells[3])
	request.Range.To = request.Range.From
	if request.IsRange {
		request.Range = f.idRange(cells[3], cells[4])
	}
	return request
}
