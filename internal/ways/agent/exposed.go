package agent

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"fernmoor.example/fernmoor/internal/base/textfile"
)

const othersRead, othersEnter fs.FileMode = 0o004, 0o001

// checkMode logs a secret whose mode lets all users read it. That is a standing warning only if no folder above keeps them out.
func (f *secretFile) checkMode(log *slog.Logger) {
	path := f.paths[len(f.paths)-1]
	loose := allows(path, othersRead) && !textfile.IsPipe(path)
	if loose && !f.loose {
		log.Warn("the "+f.what+" is marked readable by all users: run 'chmod o=' on it", "path", path)
	}
	f.loose, f.exposed = loose, loose && inOpenFolder(path)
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
