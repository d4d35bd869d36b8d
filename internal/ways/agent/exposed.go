package agent

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const othersRead, othersEnter fs.FileMode = 0o004, 0o001

// checkModes logs each secret whose mode lets all users read it. That is a standing warning only if no folder above keeps them out.
func (s *secrets) checkModes(log *slog.Logger) {
	exposed := false
	for _, file := range s.files {
		path := file.paths[len(file.paths)-1]
		loose := allows(path, othersRead) && !isPipe(path)
		if loose && !file.loose {
			log.Warn("the "+file.what+" is marked readable by all users: run 'chmod o=' on it", "path", path)
		}
		file.loose, exposed = loose, exposed || loose && inOpenFolder(path)
	}
	s.exposed.Store(exposed)
}

func (s *secrets) troubles() []base.Warning {
	if s.exposed.Load() {
		return []base.Warning{{Code: node.WarnExposedSecret}}
	}
	return nil
}

// allows is false on Windows, where modes do not say who may read.
func allows(path string, bit fs.FileMode) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&bit != 0 && runtime.GOOS != "windows"
}

func inOpenFolder(path string) bool {
	path, _ = filepath.Abs(path)
	path, _ = filepath.EvalSymlinks(path)
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		if !allows(parent, othersEnter) {
			return false
		}
	}
	return true
}
