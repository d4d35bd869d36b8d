package scenario

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"time"
)

type faultJSON struct {
	TimeMS *float64  `json:"t_ms"`
	Op     Op        `json:"op"`
	ID     string    `json:"id,omitempty"`
	How    string    `json:"how,omitempty"`
	Addr   *float64  `json:"addr,omitempty"`
	Seeds  []float64 `json:"seeds,omitzero"`
	Disk   Disk      `json:"disk,omitempty"`
	Clock  Clock     `json:"clock,omitempty"`
	Group  string    `json:"group,omitempty"`
	To     string    `json:"to,omitempty"`
	linkJSON
	Share    *float64      `json:"share,omitempty"`
	Mode     string        `json:"mode,omitempty"`
	Pointers []plantedJSON `json:"pointers,omitzero"`
}

type plantedJSON struct {
	ID   string   `json:"id"`
	Addr *float64 `json:"addr"`
	Bits string   `json:"bits,omitempty"`
}

// How a gateway stops.
const powerCut, clean, lastGasp = "power_cut", "clean", "last_gasp"

var (
	stopWords = words{powerCut, clean}
	modeWords = words{"add", "replace"}
	bitsWords = words{"true", "random"}
)

func (f *fields) readFaults(path string) error {
	return readText(path, func(text *bufio.Reader) error {
		lines := bufio.NewScanner(text)
		lines.Buffer(nil, math.MaxInt32)
		var previous time.Duration
		for line := 1; lines.Scan(); line++ {
			if len(bytes.TrimSpace(lines.Bytes())) == 0 {
				continue
			}
			var in faultJSON
			if err := json.Unmarshal(lines.Bytes(), &in); err != nil {
				return fmt.Errorf("%s:%d: %w", path, line, plainJSONError(err))
			}
			fault := f.fault(in, previous)
			if f.err != nil {
				return fmt.Errorf("%s:%d: %w", path, line, f.err)
			}
			f.scenario.Faults, previous = append(f.scenario.Faults, fault), fault.At
		}
		return lines.Err()
	})
}

func (f *fields) fault(in faultJSON, previous time.Duration) Fault {
	fault := Fault{At: f.moment(f.required("t_ms", in.TimeMS), previous), Op: in.Op}
	oneOf(f, "op", in.Op, OpStop, OpStart, OpPause, OpResume, OpReaddress, OpPartition, OpHeal,
		OpBlock, OpUnblock, OpDegrade, OpUndegrade, OpSteal, OpUnsteal, OpForget, OpCorrupt, OpIntroduce)
	if in.Op.OnGroup() {
		fault.Group = f.group("group", in.Group)
	} else {
		fault.ID = f.gateway("id", in.ID)
	}
	switch in.Op {
	case OpStop:
		how := oneOf(f, "how", in.How, powerCut, clean, lastGasp)
		fault.Clean, fault.LastGasp = how == clean, how == lastGasp
	case OpStart:
		f.start(&fault, in)
	case OpReaddress:
		fault.Slot = f.slot("addr", f.required("addr", in.Addr))
	case OpBlock, OpUnblock:
		fault.To = f.group("to", in.To)
	case OpDegrade:
		fault.Extra = f.link("", in.linkJSON)
	case OpSteal:
		fault.Share = f.stolenShare(in.Share)
	case OpCorrupt:
		fault.Replace, fault.Pointers = f.flag("mode", in.Mode, modeWords), f.planted(in.Pointers)
	case OpIntroduce:
		fault.Pointers = f.planted(in.Pointers)
	default:
	}
	return fault
}

func (f *fields) start(fault *Fault, in faultJSON) {
	fault.Slot = f.slot("addr", f.required("addr", in.Addr))
	for _, seed := range in.Seeds {
		fault.Seeds = append(fault.Seeds, f.slot("seeds", seed))
	}
	fault.Disk = oneOf(f, "disk", cmp.Or(in.Disk, DiskKept), DiskKept, DiskEmpty, DiskStale, DiskTorn)
	fault.Clock = oneOf(f, "clock", cmp.Or(in.Clock, ClockRight), ClockRight, ClockEpoch, ClockAhead)
}

func (f *fields) planted(in []plantedJSON) (pointers []Planted) {
	for _, p := range in {
		pointers = append(pointers, Planted{
			Pointer:   Pointer{ID: f.id("pointers.id", p.ID), Slot: f.slot("pointers.addr", f.required("pointers.addr", p.Addr))},
			WrongBits: f.flag("pointers.bits", cmp.Or(p.Bits, bitsWords.of(false)), bitsWords),
		})
	}
	return pointers
}

func (s *Scenario) writeFaults(path string) error {
	return writeText(path, func(text *bufio.Writer) error {
		encoder := json.NewEncoder(text)
		for _, fault := range s.Faults {
			if err := encoder.Encode(fault.toJSON()); err != nil {
				return err
			}
		}
		return nil
	})
}

func (fault Fault) toJSON() faultJSON {
	out := faultJSON{
		TimeMS: new(Millis(fault.At)), Op: fault.Op, Disk: fault.Disk, Clock: fault.Clock,
		Group: fault.Group, To: fault.To, linkJSON: fault.Extra.toJSON(),
	}
	if !fault.Op.OnGroup() {
		out.ID = fault.ID.String()
	}
	switch fault.Op {
	case OpStop:
		out.How = stopWords.of(fault.Clean)
		if fault.LastGasp {
			out.How = lastGasp
		}
	case OpSteal:
		out.Share = &fault.Share
	case OpStart:
		out.Addr, out.Seeds = new(float64(fault.Slot)), []float64{}
	case OpReaddress:
		out.Addr = new(float64(fault.Slot))
	case OpCorrupt:
		out.Mode, out.Pointers = modeWords.of(fault.Replace), []plantedJSON{}
	default:
	}
	for _, seed := range fault.Seeds {
		out.Seeds = append(out.Seeds, float64(seed))
	}
	for _, p := range fault.Pointers {
		out.Pointers = append(out.Pointers, plantedJSON{p.ID.String(), new(float64(p.Slot)), bitsWords.of(p.WrongBits)})
	}
	return out
}
