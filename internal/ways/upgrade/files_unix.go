//go:build unix

package upgrade

import (
	"os"
	"syscall"

	"github.com/google/renameio/v2"
)

func writeDurably(path string, content []byte) error { return renameio.WriteFile(path, content, 0o644) }

// ownLikeRoot gives a folder the owner of the one that it lies in.
func ownLikeRoot(root *os.Root, name string) error {
	info, err := root.Stat(".")
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return root.Lchown(name, int(owner.Uid), int(owner.Gid))
}
