package main

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// core is where the table's files and packages lie.
const core = "internal/protocol"

//go:embed safeguards/*.toml
var table embed.FS

// safeguard is a row of the table.
type safeguard struct {
	Name, File string
	// Old must occur once in the file. Putting New in its place takes the safeguard out.
	Old, New string
	// Test is PACKAGE.FUNCTION.
	Test string
}

func (s safeguard) String() string { return s.File + ": " + s.Name }

func readTable() (all []safeguard, err error) {
	files, err := table.ReadDir("safeguards")
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		text, err := table.ReadFile("safeguards/" + file.Name())
		if err != nil {
			return nil, err
		}
		var part struct{ Safeguard []safeguard }
		if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&part); err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
		all = append(all, part.Safeguard...)
	}
	return all, nil
}

// check demands that the named test passes with the safeguard, and fails without it.
func (s safeguard) check() (caughtBy string, err error) {
	pkg, function, _ := strings.Cut(s.Test, ".")
	args := []string{"-run", "^" + function + "$", packagePath(pkg)}
	with, err := goTest(args...)
	if err != nil {
		return "", err
	}
	if !slices.Contains(with.passed, s.Test) {
		return "", fmt.Errorf("the test %q does not exist, or fails on the code as it is", s.Test)
	}
	without, err := s.testWithout(args...)
	if err == nil && !slices.Contains(without.failed, s.Test) {
		err = fmt.Errorf("%s passes without it", s.Test)
	}
	return s.Test, err
}

// findTests lists the tests of some packages that fail without the safeguard.
func (s safeguard) findTests(packages []string) (caughtBy string, err error) {
	var args []string
	for _, pkg := range packages {
		args = append(args, packagePath(pkg))
	}
	without, err := s.testWithout(args...)
	if err == nil && len(without.failed) == 0 {
		err = errors.New("every test passes without it")
	}
	return strings.Join(without.failed, " "), err
}

func packagePath(pkg string) string { return "./" + path.Join(core, pkg) }

// mutant returns the file's text with the safeguard taken out.
func (s safeguard) mutant() (string, error) {
	source, err := os.ReadFile(filepath.Join(core, s.File))
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), s.Old); count != 1 {
		return "", fmt.Errorf("the edit no longer applies: the file has %q %d times", s.Old, count)
	}
	return strings.Replace(string(source), s.Old, s.New, 1), nil
}

// testWithout has the go command take an edited copy for the file, so the source is never touched.
func (s safeguard) testWithout(args ...string) (outcome, error) {
	file := filepath.Join(core, s.File)
	mutant, err := s.mutant()
	if err != nil {
		return outcome{}, err
	}
	scratch, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return outcome{}, err
	}
	defer func() { _ = os.RemoveAll(scratch) }() // What is left is only a temporary file.
	edited, overlay := filepath.Join(scratch, "edited.go"), filepath.Join(scratch, "overlay.json")
	replacements, err := json.Marshal(map[string]map[string]string{"Replace": {file: edited}})
	if err := errors.Join(err, os.WriteFile(edited, []byte(mutant), 0o600), os.WriteFile(overlay, replacements, 0o600)); err != nil {
		return outcome{}, err
	}
	return goTest(append([]string{"-overlay", overlay}, args...)...)
}

// outcome names top-level tests as the table does.
type outcome struct{ passed, failed []string }

func goTest(args ...string) (o outcome, err error) {
	cmd := exec.Command("go", append([]string{"test", "-json", "-vet=off", "-timeout=2m"}, args...)...)
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		return o, err
	}
	for events := json.NewDecoder(bytes.NewReader(output)); events.More(); {
		var e struct{ Action, Package, Test, Output string }
		if err := events.Decode(&e); err != nil {
			return o, err
		}
		switch name := path.Base(e.Package) + "." + e.Test; {
		case e.Action == "build-output":
			complaint.WriteString(e.Output)
		case e.Test == "" || strings.Contains(e.Test, "/"):
		case e.Action == "pass":
			o.passed = append(o.passed, name)
		case e.Action == "fail":
			o.failed = append(o.failed, name)
		}
	}
	if err != nil && len(o.failed) == 0 {
		return o, fmt.Errorf("go test: %w, though no test failed:\n%s", err, &complaint)
	}
	return o, nil
}
