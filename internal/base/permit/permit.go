// Package permit lets a client show that it may write a data folder. The client makes an empty file there, and sends a random word.
// The file's name is a hash of that word and the request, so a permit serves once, for that request alone,
// and not whoever can only list the folder.
package permit

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// FilePrefix begins the name of each such file.
const FilePrefix = ".permit-"

// The HTTP headers of a permit.
const (
	// FolderHeader comes with an agent's refusal of a change, and has its data folder, escaped as in a URL.
	FolderHeader = "Fernmoor-Data-Folder"
	Header       = "Fernmoor-Permit"
)

// PrefixHeader comes with each answer to a token that is only for one prefix, and names that.
const PrefixHeader = "Fernmoor-Token-Prefix"

func pathOf(dir, permit, request string) string {
	return filepath.Join(dir, fmt.Sprintf("%s%x", FilePrefix, sha256.Sum256([]byte(permit+"\n"+request))))
}

// Make returns a permit for a request. Call withdraw afterwards, in case it was not used.
func Make(dir, request string) (permit string, withdraw func(), err error) {
	permit = rand.Text()
	path := pathOf(dir, permit, request)
	withdraw = func() { _ = os.Remove(path) }
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", nil, fmt.Errorf("cannot write %s: %w", dir, errors.Unwrap(err))
	}
	_ = file.Close() // Nothing was written.
	return permit, withdraw, nil
}

// Use reports whether a permit was made for a request, and uses it up.
func Use(dir, permit, request string) bool {
	return dir != "" && permit != "" && os.Remove(pathOf(dir, permit, request)) == nil
}
