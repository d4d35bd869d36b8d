package authority

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// revokedFile tells what the operator has revoked from what a thief has signed with the same key. Its lines are
//
//	whole           it lists all that was revoked before, which a folder of release 0.6.1 does not
//	revoked NUMBER  written before the revocation is sent
//	refused NUMBER  takes back one such line
//	shut ID SECOND  at that Unix time, the command found a gateway gone that it had revoked
//	dropping        the operator has said that those which it does not list are to lapse
//
// Damage loses no revocation: one that the fleet holds and the file lacks is shown to the operator.
const revokedFile = "revoked"

const wholeWord, revokedWord, refusedWord = "whole", "revoked", "refused"

const shutWord, droppingWord = "shut", "dropping"

// Revoked is a folder's list of revocations.
type Revoked struct {
	// Unsaved is why some change has not reached the disk. A folder that is read-only can still revoke.
	Unsaved error

	dir             string
	whole, dropping bool
	shutAt          map[skipplus.ID]time.Time
	// times has how often each number has been revoked and not refused.
	times map[credential.Number]int
}

// Revoked reads the list, and adds what the authority before has revoked since it was replaced.
func (a *Authority) Revoked() (*Revoked, error) { return allRevoked(a.dir) }

func allRevoked(dir string) (*Revoked, error) {
	list, err := readRevoked(dir)
	path, replaces := folderBefore(dir)
	if err != nil || !replaces {
		return list, err
	}
	before, err := readRevoked(path)
	if err != nil {
		return nil, err
	}
	list.Add(slices.DeleteFunc(before.numbers(), list.Has)...)
	for id, at := range before.shutAt {
		if at.After(list.shutAt[id]) {
			list.NoteShutOut([]skipplus.ID{id}, at)
		}
	}
	if before.whole {
		list.markWhole()
	}
	return list, nil
}

func readRevoked(dir string) (*Revoked, error) {
	text, err := os.ReadFile(filepath.Join(dir, revokedFile))
	if err == nil {
		text, err = io.ReadAll(textfile.Decode(bytes.NewReader(text)))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, invalid.Mark(err)
	}
	list := &Revoked{dir: dir, times: map[credential.Number]int{}, shutAt: map[skipplus.ID]time.Time{}}
	for line := range strings.Lines(string(text)) {
		word, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		digits, second, _ := strings.Cut(digits, " ")
		key, err := skipplus.ParseID(digits)
		switch {
		case word == wholeWord:
			list.whole = true
		case word == droppingWord:
			list.dropping = true
		case err != nil || digits != key.String(): // It was cut short.
		case word == revokedWord:
			list.times[credential.Number(key)]++
		case word == refusedWord:
			list.takeBack(credential.Number(key))
		case word == shutWord:
			unix, _ := strconv.ParseInt(second, 10, 64) // One that is cut short is long ago, so a spare is expected.
			list.shutAt[key] = time.Unix(unix, 0)
		}
	}
	return list, nil
}

// firstRevoked returns the file for a new folder, which may replace another.
func firstRevoked(replaces string) (file, error) {
	list := &Revoked{whole: true}
	if replaces != "" {
		var err error
		if list, err = allRevoked(replaces); err != nil {
			return file{}, err
		}
	}
	text := linesOf(revokedWord, list.numbers())
	for _, id := range slices.Sorted(maps.Keys(list.shutAt)) {
		text += shutLine(id, list.shutAt[id])
	}
	if list.whole {
		text += wholeWord + "\n"
	}
	return file{revokedFile, []byte(text)}, nil
}

// linesOf begins with a line break, in case a crash has cut the last line short.
func linesOf(word string, numbers []credential.Number) string {
	text := []byte("\n")
	for _, number := range numbers {
		text = fmt.Appendln(text, word, number)
	}
	return string(text)
}

func (r *Revoked) write(lines string) {
	err := textfile.Append(filepath.Join(r.dir, revokedFile), lines, 0o644, func() error { return nil })
	if err != nil {
		r.Unsaved = err
	}
}

// Has reports whether it has a number.
func (r *Revoked) Has(number credential.Number) bool { return r.times[number] > 0 }

func (r *Revoked) numbers() []credential.Number { return slices.Sorted(maps.Keys(r.times)) }

// Add has the numbers on the disk when it returns.
func (r *Revoked) Add(numbers ...credential.Number) {
	for _, number := range numbers {
		r.times[number]++
	}
	if len(numbers) > 0 {
		r.write(linesOf(revokedWord, numbers))
	}
}

// Refused undoes an Add whose revocations no agent has taken.
func (r *Revoked) Refused(numbers ...credential.Number) {
	for _, number := range numbers {
		r.takeBack(number)
	}
	if len(numbers) > 0 {
		r.write(linesOf(refusedWord, numbers))
	}
}

func (r *Revoked) takeBack(number credential.Number) {
	r.times[number]--
	if r.times[number] <= 0 {
		delete(r.times, number)
	}
}

// NoteDropping records that what it does not list is meant to lapse.
func (r *Revoked) NoteDropping() {
	if !r.dropping {
		r.dropping = true
		r.write("\n" + droppingWord + "\n")
	}
}

func (r *Revoked) markWhole() {
	if !r.whole {
		r.whole = true
		r.write("\n" + wholeWord + "\n")
	}
}

// Adopt adds those of some revocations that it lacks.
func (r *Revoked) Adopt(entries []wire.Entry) {
	var lacking []credential.Number
	for _, e := range entries {
		if number := credential.Number(e.Key); !r.Has(number) {
			lacking = append(lacking, number)
		}
	}
	r.Add(lacking...)
}

// Begin has a folder that kept no list so far adopt what its fleet holds, as far as that is accepted.
func (r *Revoked) Begin(held []wire.Entry, accepted func(wire.Entry) bool) {
	if r.whole {
		return
	}
	r.Adopt(slices.DeleteFunc(slices.Clone(held), func(e wire.Entry) bool { return !accepted(e) }))
	if r.Unsaved == nil {
		r.markWhole()
	}
}

// cutoffs returns those that it lists, in the form in which gateways look for them.
func (r *Revoked) cutoffs() (saved keyring.Saved) {
	saved.Revocations, _ = saved.Revocations.With(func(yield func(wire.Entry) bool) {
		for _, number := range r.numbers() {
			if number.OfCutoff() && !yield(wire.Entry{Key: skipplus.ID(number), Version: 1}) {
				return
			}
		}
	})
	return saved
}
