//go:build !unix

package upgrade

import (
	"os"
	"os/exec"
)

// There is no systemd here, so these only let the program build.

func writeAtomically(path string, content []byte) error { return os.WriteFile(path, content, 0o644) }

// SyncFolder does nothing on this system.
func SyncFolder(string) error { return nil }

func ownLikeRoot(*os.Root, string) error { return nil }
func syncDisks()                         {}
func detach(*exec.Cmd)                   {}
