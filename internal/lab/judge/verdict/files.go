package verdict

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/pack"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const recordExtension = ".rec"

// find lists the files with an extension in the given folders, at any depth.
func find(extension string, dirs ...string) (paths []string, err error) {
	for _, dir := range dirs {
		err = errors.Join(err, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, extension) {
				paths = append(paths, path)
			}
			return err
		}))
	}
	return slices.Compact(slices.Sorted(slices.Values(paths))), err
}

// readAll decodes the JSON files with an extension in the given folders.
func readAll[T any](extension string, dirs ...string) (values []T, paths []string, err error) {
	if paths, err = find(extension, dirs...); err != nil {
		return nil, nil, err
	}
	values = make([]T, len(paths))
	for i, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		if err := json.Unmarshal(content, &values[i]); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return values, paths, nil
}

// PackRecords replaces one machine's parts of the record in dir with packed ones.
func PackRecords(s *scenario.Scenario, dir string, machine int) error {
	names, _ := fs.Glob(os.DirFS(dir), fleet.WriterPrefix(machine)+"*"+recordExtension) // The pattern is well formed.
	for _, name := range names {
		path := filepath.Join(dir, name)
		parts, err := record.Open(path)
		if err != nil {
			continue // It was cut before its header, so it counts as lost.
		}
		var content bytes.Buffer
		if err := pack.Pack(&content, parts[0], s); err != nil {
			return err
		}
		if err := renameio.WriteFile(strings.TrimSuffix(path, recordExtension)+pack.Extension, content.Bytes(), 0o644); err != nil {
			return err
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// openParts finds the parts in the given folders. A machine that was lost had no time to pack its own.
func openParts(s *scenario.Scenario, dirs []string) (parts []*record.Part, err error) {
	packed, packedErr := find(pack.Extension, dirs...)
	loose, looseErr := find(recordExtension, dirs...)
	if err := errors.Join(packedErr, looseErr); err != nil {
		return nil, err
	}
	loose = slices.DeleteFunc(loose, func(path string) bool {
		return slices.Contains(packed, strings.TrimSuffix(path, recordExtension)+pack.Extension)
	})
	if len(loose)+len(packed) == 0 {
		return nil, fmt.Errorf("no machine left a record in %v: did the run reach t=0?", dirs)
	}
	if len(packed) > 0 && s == nil {
		return nil, fmt.Errorf("%s is packed, and cannot be read without its scenario", packed[0])
	}
	if len(loose) > 0 {
		if parts, err = record.Open(loose...); err != nil {
			return nil, err
		}
	}
	for _, path := range packed {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		part, err := pack.Unpack(bytes.NewReader(content), s)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if slices.ContainsFunc(parts, func(other *record.Part) bool { return other.Writer == part.Writer }) {
			return nil, fmt.Errorf("%s: the record of %q is there twice", path, part.Writer)
		}
		parts = append(parts, part)
	}
	return parts, nil
}
