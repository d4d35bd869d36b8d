package agent

import (
	"os"
	"reflect"
)

// stamps tell that files have not changed, for a tenth of what reading them costs.
type stamps struct {
	// last is all that the system says of each file. That includes its inode and change time, which no copy can keep.
	last []any
	// repeated: the look before saw the same. One alone could miss a write within the same tick of a coarse clock.
	repeated bool
}

// untouched looks at the files, and reports whether they are as at the last two looks.
func (s *stamps) untouched(paths []string) bool {
	seen := stampsOf(paths)
	same := reflect.DeepEqual(seen, s.last)
	untouched := same && s.repeated
	s.last, s.repeated = seen, same
	return untouched
}

func stampsOf(paths []string) []any {
	seen := make([]any, len(paths))
	for i, path := range paths {
		if info, err := os.Stat(path); err == nil {
			seen[i] = info.Sys()
		}
	}
	return seen
}

// versionsOf differs after each write or replacement of a file, and unlike a stamp not after a read.
func versionsOf(paths []string) (versions []int64) {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			versions = append(versions, info.Size(), info.ModTime().UnixNano())
		}
	}
	return versions
}
