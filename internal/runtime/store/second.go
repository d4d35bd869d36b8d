package store

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A sealed file has a hard link, NAME.v2-WORD. That outlasts release 0.3.0, which replaces the file with one that says less.
// Once a link has been left behind, the next has another word. Otherwise, copying back a backup that has the outdated one
// would write through the link, over the file itself.
const secondInfix, secondWordBytes = ".v2-", 8

// secondNames returns a file's second name, or a new one if it has none, and those that have been left behind.
func (f *Folder) secondNames(name string) (current string, leftBehind []string) {
	file, _ := os.Stat(filepath.Join(f.dir, name))
	entries, _ := os.ReadDir(f.dir)
	current = name + secondInfix + rand.Text()[:secondWordBytes]
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), name+secondInfix) {
			continue
		}
		if second, _ := os.Stat(filepath.Join(f.dir, entry.Name())); os.SameFile(file, second) {
			current = entry.Name()
		} else {
			leftBehind = append(leftBehind, entry.Name())
		}
	}
	return current, leftBehind
}

// keepSealed gives a file its second name, and removes outdated ones. Without one, only a rollback loses anything.
func (f *Folder) keepSealed(name, second string) {
	_, leftBehind := f.secondNames(name)
	for _, outdated := range leftBehind {
		_ = os.Remove(filepath.Join(f.dir, outdated))
	}
	_ = os.Link(filepath.Join(f.dir, name), filepath.Join(f.dir, second))
}

// lastSealed returns the newest second name that has been left behind, or else one that leads nowhere.
func (f *Folder) lastSealed(name string) string {
	_, leftBehind := f.secondNames(name)
	if len(leftBehind) == 0 {
		return name + secondInfix
	}
	return slices.MaxFunc(leftBehind, func(a, b string) int {
		first, errFirst := os.Stat(filepath.Join(f.dir, a))
		second, errSecond := os.Stat(filepath.Join(f.dir, b))
		if errFirst != nil || errSecond != nil {
			return 0
		}
		return first.ModTime().Compare(second.ModTime())
	})
}
