// Package report holds the verdict and figures of a run, and writes them as
// JSON, as a page and as a few lines of text. A nil figure had nothing to measure.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Report is the content of report.json. docs/checker.md defines the measure.
type Report struct {
	OK       bool    `json:"ok"`
	Run      Run     `json:"run"`
	Gateways int     `json:"gateways"`
	LengthS  float64 `json:"length_s"`
	// Violations lists the earliest of each promise. ViolationCounts counts them all.
	Violations      []Violation    `json:"violations"`
	ViolationCounts map[string]int `json:"violation_counts"`
	// ViolationKinds counts the same by kind.
	ViolationKinds map[Kind]int `json:"violation_kinds"`
	// Excuses counts the requests, or for repair the deadlines, that each excuse kept from being a violation.
	Excuses map[Excuse]int `json:"excuses"`
	// Notes say what the record did not allow to be judged.
	Notes []string `json:"notes"`

	Traffic
	ByTag  map[string]Traffic `json:"by_tag"`
	Phases []Phase            `json:"phases"`
	Peak   Peak               `json:"peak"`
	Joins  Joins              `json:"joins"`
	// FirstJoins are those of the Joins whose id had never been acknowledged.
	FirstJoins Joins     `json:"first_joins"`
	Evictions  Evictions `json:"evictions"`
	// Watches is nil for a scenario without any.
	Watches *Watches `json:"watches,omitempty"`
	// Leaves is nil for a scenario without any.
	Leaves *Leaves `json:"leaves,omitempty"`
	// BytesSent is by all gateways over the whole run, with IPv4 and UDP headers.
	BytesSent int `json:"bytes_sent"`
	// IdleBytesPerGatewayS includes IPv4 and UDP headers.
	IdleBytesPerGatewayS *float64 `json:"idle_bytes_per_gateway_s"`

	// Roofline is nil unless it was asked for.
	Roofline *Roofline `json:"roofline,omitempty"`

	Faults   []FaultMark `json:"faults"`
	Timeline []Second    `json:"timeline"`
}

// New returns the report of a run in which nothing has been found yet.
func New(s *scenario.Scenario) *Report {
	run := Run{Scenario: cmp.Or(s.Name, s.Folder)}
	if s.Name != "" {
		run.Seed = &s.Seed
	}
	return &Report{
		OK: true, Run: run, Gateways: len(s.Fleet), LengthS: s.Length.Seconds(),
		Violations: []Violation{}, ViolationCounts: map[string]int{}, ViolationKinds: map[Kind]int{}, Excuses: map[Excuse]int{},
		Notes: []string{}, Phases: []Phase{}, Faults: []FaultMark{},
	}
}

// Fail adds a violation that the record does not show, ahead of the others.
func (r *Report) Fail(v Violation) {
	r.OK, r.Violations = false, append([]Violation{v}, r.Violations...)
	r.Count(v.Promise, v.Kind)
}

// Count adds a violation to the counts.
func (r *Report) Count(promise string, kind Kind) {
	r.ViolationCounts[promise]++
	r.ViolationKinds[kind]++
}

// Run says what was played. A scenario that was not generated goes by its folder, and has no seed.
type Run struct {
	Scenario string  `json:"scenario"`
	Seed     *uint64 `json:"seed"`
	Runner   string  `json:"runner"`
}

// Simulator is the Runner of a simulated run.
func Simulator(seed uint64) string { return fmt.Sprintf("simulator, seed %d", seed) }

// Violation is one breach of a promise, "P1" to "P9" or "L1" to "L5", or a MissedTarget or Crashed.
type Violation struct {
	Promise string  `json:"promise"`
	Kind    Kind    `json:"kind"`
	TimeMS  float64 `json:"t_ms"`
	Detail  string  `json:"detail"`
	// Request is the row of the trace, from 1, that got a wrong answer or none. Watcher is the gateway whose watch was at fault.
	Request int    `json:"request,omitempty"`
	Watcher string `json:"watcher,omitempty"`
}

// Traffic describes a set of requests.
type Traffic struct {
	Answers Answers  `json:"answers"`
	LeftOut LeftOut  `json:"left_out"`
	Lookups Requests `json:"lookups"`
	Ranges  Requests `json:"ranges"`
}

// Answers is the main measure: over all answers, and for each kind alone.
type Answers struct {
	Waits
	Live   Waits `json:"live"`
	Dead   Waits `json:"dead"`
	Absent Waits `json:"absent"`
	// A damaged feeder has a member that is down or across a partition.
	WholeFeeders   Waits `json:"whole_feeders"`
	DamagedFeeders Waits `json:"damaged_feeders"`
	// Survivors is how long the streams of damaged feeders took to name every living member. It is no part of the measure.
	Survivors Waits `json:"survivors"`
}

// LeftOut is the requests that Answers does not count.
type LeftOut struct {
	// OriginNotReady came from a gateway that was joining, or that stopped or paused before the answer.
	OriginNotReady Waits `json:"origin_not_ready"`
	WideRanges     Waits `json:"wide_ranges"`
	// TargetNotReady asked for a gateway that was joining, behind a block, or no longer recorded.
	TargetNotReady Waits `json:"target_not_ready"`
}

// Kinds returns each kind alone.
func (l LeftOut) Kinds() []NamedWaits {
	return []NamedWaits{
		{"from a gateway that was joining or had stopped", l.OriginNotReady},
		{"ranges of over 256 gateways", l.WideRanges},
		{"for a gateway that was joining or blocked", l.TargetNotReady},
	}
}

// Count returns how many there are in all.
func (l LeftOut) Count() int {
	return l.OriginNotReady.Count + l.WideRanges.Count + l.TargetNotReady.Count
}

// ExcusedDenials returns how many of them had one.
func (l LeftOut) ExcusedDenials() int {
	return l.OriginNotReady.ExcusedDenials + l.WideRanges.ExcusedDenials + l.TargetNotReady.ExcusedDenials
}

// Waits describes the waits for a right and definite answer.
type Waits struct {
	Count int `json:"count"`
	// GaveUp had no definite answer in 10 s, and Denied a denial with no excuse. Both count as 10 s.
	GaveUp int `json:"gave_up"`
	Denied int `json:"denied"`
	// ExcusedDenials are answers with a denial that P8 excuses. They are timed like any other, and are in Count.
	ExcusedDenials int     `json:"excused_denials"`
	P50MS          float64 `json:"p50_ms"`
	P99MS          float64 `json:"p99_ms"`
	// StormP99MS is that of the worst 10 s window, which starts at WorstWindowS.
	StormP99MS   float64 `json:"storm_p99_ms"`
	WorstWindowS int     `json:"worst_window_s"`
	// WorstWindowIn3S is the lowest share, of any window, that was answered in 3 s.
	WorstWindowIn3S float64 `json:"worst_window_in_3s"`
}

// NamedWaits is one kind of answer, for display.
type NamedWaits struct {
	Name string
	Waits
}

// Kinds returns each kind alone.
func (a Answers) Kinds() []NamedWaits {
	return []NamedWaits{
		{"live ids", a.Live}, {"dead ids", a.Dead}, {"absent ids", a.Absent},
		{"whole feeders", a.WholeFeeders}, {"damaged feeders", a.DamagedFeeders},
	}
}

// Requests describes lookups or ranges. Its figures are zero if Timed is.
type Requests struct {
	Count    int `json:"count"`
	Attempts int `json:"attempts"`
	// Wrong counts requests with an answer that broke a promise.
	Wrong int `json:"wrong"`
	// Missed counts those told that a live, acknowledged, reachable gateway
	// is not there, whether or not a promise excuses it.
	Missed int `json:"missed"`
	// GaveUp counts timed requests that ran out of patience.
	GaveUp int `json:"gave_up"`
	// Timed counts those whose origin kept running and, of lookups, whose
	// target stayed live, acknowledged and reachable. The waits are theirs.
	Timed                int     `json:"timed"`
	P50MS                float64 `json:"p50_ms"`
	P99MS                float64 `json:"p99_ms"`
	StormP99MS           float64 `json:"storm_p99_ms"`
	WorstWindowFoundIn3S float64 `json:"worst_window_found_in_3s"`
	// Absent counts lookups of an id that did not run. They wait for not-found.
	Absent      int     `json:"absent"`
	AbsentP50MS float64 `json:"absent_p50_ms"`
	AbsentP99MS float64 `json:"absent_p99_ms"`
	HopsMean    float64 `json:"hops_mean"`
	HopsMax     int     `json:"hops_max"`
	RightPerS   float64 `json:"right_per_s"`
}

// Phase describes one phase of the scenario.
type Phase struct {
	Name   string  `json:"name"`
	FromMS float64 `json:"from_ms"`
	ToMS   float64 `json:"to_ms"`
	// From the phase's last fault until: exact SKIP+ that then lasts; that, and no
	// temporary pointer either; the last refusal of a range. Nil means never.
	RepairMS         *float64 `json:"repair_ms"`
	DrainMS          *float64 `json:"drain_ms"`
	RangesCompleteMS *float64 `json:"ranges_complete_ms"`
	// Overlays is the number of separate ones that the fleet had to form.
	Overlays int `json:"overlays"`
	// NeighborChanges counts entries to and exits from stable sets, and
	// NeighborChangesNeeded those that exact SKIP+ itself went through.
	NeighborChanges       int     `json:"neighbor_changes"`
	NeighborChangesNeeded int     `json:"neighbor_changes_needed"`
	BytesPerGatewayS      float64 `json:"bytes_per_gateway_s"`
	Joins                 Joins   `json:"joins"`
	Traffic
}

// Peak holds the highest values of any one gateway.
type Peak struct {
	DatagramsPerRound int `json:"datagrams_per_round"`
	BytesPerRound     int `json:"bytes_per_round"`
	Pointers          int `json:"pointers"`
	StableNeighbors   int `json:"stable_neighbors"`
	// ExactNeighbors is the highest degree in exact SKIP+. OverDegreeCap says that
	// SKIP+ itself passed 6·log2 n, which is reported and is no violation.
	ExactNeighbors int  `json:"exact_neighbors"`
	OverDegreeCap  bool `json:"over_degree_cap"`
}

// Joins describes the waits from a start to its acknowledgement.
type Joins struct {
	Count          int     `json:"count"`
	Unacknowledged int     `json:"unacknowledged"`
	P50MS          float64 `json:"p50_ms"`
	P99MS          float64 `json:"p99_ms"`
	MaxMS          float64 `json:"max_ms"`
}

// Evictions counts neighbors given up for silence.
type Evictions struct {
	Count       int `json:"count"`
	OfTheLiving int `json:"of_the_living"`
}

// FaultMark counts the faults of one kind in one second.
type FaultMark struct {
	TimeS int    `json:"t_s"`
	Op    string `json:"op"`
	Count int    `json:"count"`
}

// Second is one second of the run. Waits belong to the second of the scheduled
// send, right answers to the one they arrived in, and tables to its end.
type Second struct {
	TimeS        int `json:"t_s"`
	Requests     int `json:"requests"`
	LeftOut      int `json:"left_out"`
	RightAnswers int `json:"right_answers"`
	// These are over the requests that Answers counts.
	AnswerP99MS   *float64 `json:"answer_p99_ms"`
	LiveP99MS     *float64 `json:"live_p99_ms"`
	NotFoundP99MS *float64 `json:"dead_or_absent_p99_ms"`
	FeederP99MS   *float64 `json:"feeder_p99_ms"`
	AnsweredIn3S  *float64 `json:"answered_in_3s"`
	// These are over those that Lookups and Ranges time.
	LookupP50MS  *float64 `json:"lookup_p50_ms"`
	LookupP99MS  *float64 `json:"lookup_p99_ms"`
	RangeP99MS   *float64 `json:"range_p99_ms"`
	FoundIn3S    *float64 `json:"found_in_3s"`
	CompleteIn3S *float64 `json:"complete_in_3s"`

	Running          int `json:"running"`
	WrongTables      int `json:"wrong_tables"`
	HoldingTemporary int `json:"holding_temporary"`
	NeighborChanges  int `json:"neighbor_changes"`
	Datagrams        int `json:"datagrams"`
	// Bytes includes IPv4 and UDP headers.
	Bytes int `json:"bytes"`
}

// Save writes report.json and report.html into dir.
func (r *Report) Save(dir string) error {
	data, jsonErr := json.MarshalIndent(struct {
		Headline Headline          `json:"headline"`
		NotTried map[string]string `json:"not_tried"`
		*Report
	}{r.Headline(), r.NotTried(), r}, "", " ")
	page, pageErr := r.page()
	if err := errors.Join(jsonErr, pageErr, os.MkdirAll(dir, 0o750)); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o600),
		os.WriteFile(filepath.Join(dir, "report.html"), page, 0o600),
	)
}
