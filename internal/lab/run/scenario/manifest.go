package scenario

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

type manifestJSON struct {
	Name            string  `json:"generated_as,omitempty"`
	Seed            uint64  `json:"generated_from_seed,omitempty"`
	JoinAllowanceMS float64 `json:"join_allowance_ms,omitempty"`

	LengthS   *float64            `json:"length_s"`
	AddrSlots *float64            `json:"addr_slots"`
	RoundMS   *float64            `json:"round_ms,omitempty"`
	Budget    *float64            `json:"budget,omitempty"`
	Links     map[string]linkJSON `json:"links"`
	Machines  *machinesJSON       `json:"machines,omitempty"`
	Leaves    leavesJSON          `json:"leaves,omitzero"`
	Phases    []phaseJSON         `json:"phases"`
}

type linkJSON struct {
	DelayMS  float64 `json:"delay_ms,omitempty"`
	JitterMS float64 `json:"jitter_ms,omitempty"`
	Loss     float64 `json:"loss,omitempty"`
	KbitS    float64 `json:"kbit_s,omitempty"`
	QueueMS  float64 `json:"queue_ms,omitempty"`
	Shared   bool    `json:"shared,omitempty"`
	MTU      float64 `json:"mtu,omitempty"`
}

type phaseJSON struct {
	Name          string   `json:"name"`
	FromMS        float64  `json:"from_ms"`
	ToMS          float64  `json:"to_ms"`
	LastFaultMS   *float64 `json:"last_fault_ms"`
	ConvergedByMS *float64 `json:"converged_by_ms"`
}

func (f *fields) readManifest(path string) error {
	return readText(path, func(text *bufio.Reader) error {
		data, err := io.ReadAll(text)
		if err != nil {
			return err
		}
		var manifest manifestJSON
		if err := json.Unmarshal(data, &manifest); err != nil {
			return fmt.Errorf("%s:%d: %w", path, errorLine(data, err), plainJSONError(err))
		}
		if f.manifest(manifest); f.err != nil {
			return fmt.Errorf("%s: %w", path, f.err)
		}
		return nil
	})
}

func (f *fields) manifest(manifest manifestJSON) {
	s := f.scenario
	seconds := f.upTo("length_s", f.required("length_s", manifest.LengthS), MaxLength.Seconds())
	s.Length = f.millis("length_s", seconds*1000)
	s.Name, s.Seed, s.JoinAllowance = manifest.Name, manifest.Seed, f.millis("join_allowance_ms", manifest.JoinAllowanceMS)
	s.Slots = f.whole("addr_slots", f.required("addr_slots", manifest.AddrSlots), MaxSlots)
	s.Round, s.RoundDatagrams = f.budget(manifest.RoundMS, manifest.Budget)
	for _, name := range slices.Sorted(maps.Keys(manifest.Links)) {
		s.Links[name] = f.link("links."+name+".", manifest.Links[name])
	}
	s.Leaves = f.leaves(manifest.Leaves)
	if manifest.Machines != nil {
		s.Machines = f.machines(*manifest.Machines)
	}
	for i, phase := range manifest.Phases {
		s.Phases = append(s.Phases, f.phase(fmt.Sprintf("phases[%d].", i), phase))
	}
}

func (f *fields) link(prefix string, link linkJSON) Link {
	return Link{
		Delay:         f.millis(prefix+"delay_ms", link.DelayMS),
		Jitter:        f.millis(prefix+"jitter_ms", link.JitterMS),
		Loss:          f.upTo(prefix+"loss", link.Loss, 1),
		KbitPerSecond: f.upTo(prefix+"kbit_s", link.KbitS, math.MaxInt32),
		Queue:         f.millis(prefix+"queue_ms", link.QueueMS),
		Shared:        link.Shared,
		MTU:           f.whole(prefix+"mtu", link.MTU, math.MaxUint16),
	}
}

func (f *fields) phase(prefix string, in phaseJSON) Phase {
	phase := Phase{Name: in.Name, From: f.millis(prefix+"from_ms", in.FromMS), To: f.millis(prefix+"to_ms", in.ToMS)}
	if phase.To < phase.From {
		f.failf(prefix+"to_ms", "%v is before from_ms, %v", in.ToMS, in.FromMS)
	}
	phase.LastFault = phase.From
	if in.LastFaultMS != nil {
		phase.LastFault = f.millis(prefix+"last_fault_ms", *in.LastFaultMS)
	}
	if in.ConvergedByMS != nil {
		phase.ConvergedBy = new(f.millis(prefix+"converged_by_ms", *in.ConvergedByMS))
	}
	return phase
}

// errorLine returns the line of data at which decoding failed.
func errorLine(data []byte, err error) int {
	var offset int64
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		offset = syntax.Offset
	} else if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		offset = mismatch.Offset
	}
	return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n"))
}

// plainJSONError words a type mismatch without the names of Go types.
func plainJSONError(err error) error {
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if mismatch.Field == "" {
			return fmt.Errorf("want a JSON object, not a JSON %s", mismatch.Value)
		}
		return fmt.Errorf("%s: cannot be a JSON %s", mismatch.Field, mismatch.Value)
	}
	return err
}

func (s *Scenario) writeManifest(path string) error {
	manifest := manifestJSON{
		Name: s.Name, Seed: s.Seed, JoinAllowanceMS: Millis(s.JoinAllowance),
		LengthS: new(s.Length.Seconds()), AddrSlots: new(float64(s.Slots)),
		Links: map[string]linkJSON{}, Phases: []phaseJSON{}, Leaves: s.Leaves.toJSON(),
	}
	if s.Round != 0 {
		manifest.RoundMS = new(Millis(s.Round))
	}
	if s.RoundDatagrams != 0 {
		manifest.Budget = new(float64(s.RoundDatagrams))
	}
	if m := s.Machines; m.Gateways != 0 {
		manifest.Machines = &machinesJSON{new(float64(m.Gateways)), &m.Speed, m.OneProcess}
	}
	for name, link := range s.Links {
		manifest.Links[name] = link.toJSON()
	}
	for _, phase := range s.Phases {
		out := phaseJSON{Name: phase.Name, FromMS: Millis(phase.From), ToMS: Millis(phase.To), LastFaultMS: new(Millis(phase.LastFault))}
		if phase.ConvergedBy != nil {
			out.ConvergedByMS = new(Millis(*phase.ConvergedBy))
		}
		manifest.Phases = append(manifest.Phases, out)
	}
	return writeText(path, func(text *bufio.Writer) error {
		encoder := json.NewEncoder(text)
		encoder.SetIndent("", " ")
		return encoder.Encode(manifest)
	})
}

func (l Link) toJSON() linkJSON {
	return linkJSON{DelayMS: Millis(l.Delay), JitterMS: Millis(l.Jitter), Loss: l.Loss, KbitS: l.KbitPerSecond, QueueMS: Millis(l.Queue), Shared: l.Shared, MTU: float64(l.MTU)}
}
