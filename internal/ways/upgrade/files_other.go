//go:build !unix

package upgrade

import "os"

func writeDurably(path string, content []byte) error { return os.WriteFile(path, content, 0o644) }

func ownLikeRoot(*os.Root, string) error { return nil }
