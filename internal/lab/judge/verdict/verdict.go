// Package verdict takes a run from its scenario to its output folder: it has
// the scenario played, the record checked and the report written.
package verdict

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// dataPrefix begins the name of the folder of the gateways' disks. Only a run that was killed leaves one.
const dataPrefix = "fernlab-data-"

// Agents is the runner that starts a process for each gateway.
const Agents = "one agent process a gateway"

// Result is what came of a run. Usage is nil for a simulated one.
type Result struct {
	Report *report.Report
	Usage  *fleet.Usage
}

// String returns a few lines, the verdict last.
func (r Result) String() string {
	if r.Usage == nil {
		return r.Report.Summary()
	}
	return fmt.Sprintf("%-10s %v\n%s", "usage", r.Usage, r.Report.Summary())
}

// Clear removes what an earlier run wrote in out, and nothing else, so that an
// old verdict cannot pass for a new one. It returns the folder for the record.
func Clear(out string) (recordDir string, err error) {
	recordDir = filepath.Join(out, "record")
	if err := os.MkdirAll(recordDir, 0o750); err != nil {
		return "", invalid.Errorf("cannot use the output folder: %w", err)
	}
	for dir, patterns := range map[string][]string{
		out:       {"report.json", "report.html", "usage.json", timingFile, dataPrefix + "*"},
		recordDir: {"*" + recordExtension, "*" + fleet.NotesExtension, "machine*.log", "machine*.prof"},
	} {
		for _, pattern := range patterns {
			names, _ := fs.Glob(os.DirFS(dir), pattern) // The patterns are well formed.
			for _, name := range names {
				err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
			}
		}
	}
	return recordDir, err
}

// Prepare clears out, and sets the folders of a run on this machine alone.
func Prepare(settings *fleet.Settings, out string) (err error) {
	if settings.RecordDir, err = Clear(out); err == nil {
		settings.DataDir, err = os.MkdirTemp(out, dataPrefix)
	}
	return err
}

// Play plays a scenario on this machine alone, and judges it. After a crash or
// another mishap it returns both a result and an error.
func Play(ctx context.Context, s *scenario.Scenario, settings fleet.Settings, out string, log io.Writer) (Result, error) {
	if err := Prepare(&settings, out); err != nil {
		return Result{}, err
	}
	runErr := fleet.Run(ctx, s, settings, log)
	crashed := errors.Is(runErr, instance.ErrCrashed) && ctx.Err() == nil
	if runErr != nil && !crashed && !errors.Is(runErr, fleet.ErrMishap) {
		return Result{}, runErr
	}
	result, err := checkFolder(s, settings.RecordDir)
	switch {
	case crashed:
		if err != nil {
			result.Report = report.New(s)
			result.Report.Notes = append(result.Report.Notes, "nothing could be judged: "+err.Error())
		}
		result.Report.Fail(report.Violation{Promise: report.Crashed, Kind: report.Crash, Detail: runErr.Error()})
	case err != nil:
		return Result{}, errors.Join(runErr, err)
	case runErr != nil:
		result.Report.Notes = append(result.Report.Notes, runErr.Error())
	}
	result.Report.Run.Runner = Agents
	if settings.PerProcess > 0 {
		result.Report.Run.Runner = fmt.Sprintf("%d gateways a process", settings.PerProcess)
	}
	return result, errors.Join(runErr, result.save(out))
}

// Judge checks the record in recordDir, and writes the report in out.
func Judge(s *scenario.Scenario, runner, out, recordDir string) (Result, error) {
	result, err := checkFolder(s, recordDir)
	if err != nil {
		return Result{}, err
	}
	result.Report.Run.Runner = runner
	return result, result.save(out)
}

func checkFolder(s *scenario.Scenario, recordDir string) (Result, error) {
	parts, err := record.Open(recordDir)
	if err != nil {
		return Result{}, err
	}
	notes, _, err := readAll[fleet.Notes](fleet.NotesExtension, recordDir)
	if err != nil {
		return Result{}, err
	}
	return checkParts(s, parts, notes)
}

func checkParts(s *scenario.Scenario, parts []*record.Part, notes []fleet.Notes) (result Result, err error) {
	if result.Report, err = check.Run(s, parts...); err != nil {
		return Result{}, err
	}
	if len(notes) > 0 {
		result.Usage = new(fleet.UsageOf(notes))
	}
	return result, nil
}

func (r Result) save(out string) error {
	if err := r.Report.Save(out); err != nil || r.Usage == nil {
		return err
	}
	return r.Usage.Save(out)
}
