package textfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const shortestToken = 16

// longWord is as long as the shortest token, and wordsOfAName matches what people call their files.
// A phrase can be a token too, so a long name needs a folder or a usual ending.
var (
	likeAPath    = regexp.MustCompile(`[/\\]|\.(key|keys|pem|token|txt)$`)
	longWord     = regexp.MustCompile(`[^.\s]{16,}`)
	wordsOfAName = regexp.MustCompile(`^[a-z_/\\-]+$`)
)

// ReadSecret is Read for a key or token. The secret itself may have been given in place of its file,
// so an error leaves out a name that does not exist and looks random.
func ReadSecret(path string) (string, error) {
	text, err := Read(path)
	failure, ok := errors.AsType[*fs.PathError](err)
	if !ok {
		return text, err
	}
	missing := missingPart(path)
	name := strings.TrimLeft(missing, `/\`)
	random := slices.ContainsFunc(longWord.FindAllString(missing, -1), func(word string) bool { return !wordsOfAName.MatchString(word) })
	if random || len(name) >= shortestToken && !likeAPath.MatchString(name) {
		return "", fmt.Errorf("%w: the name is not shown, as it may be the secret itself: give the path of the file that holds it", failure.Err)
	}
	return "", err
}

// missingPart returns what follows the longest start of a path that exists.
func missingPart(path string) string {
	path = filepath.Clean(path)
	for start := path; start != filepath.Dir(start); start = filepath.Dir(start) {
		if _, err := os.Lstat(start); err == nil {
			return strings.TrimPrefix(path, start)
		}
	}
	return path
}
