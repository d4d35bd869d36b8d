package store

import (
	"bufio"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A register's file is NAME-NETWORK_TAG-WORD. Each save draws a new word, so no backup has a file that could be copied over it,
// and all files of a name and network are merged. Its lines are
//
//	fernmoor register 1 ENTRIES CRC
//	KEY VERSION NOTE_IN_HEX CRC
//	KEY 0 FOLLOWS_IN_HEX CRC
//
// The last form comes only just before an entry that follows some undoing. Release 0.6.1 passes over its version.
const (
	// RetirementsName is that of the register of retirements.
	RetirementsName = "retirements"
	registerHeader  = "fernmoor register 1 %d"
	wordBytes       = 8
	// entriesAtOnce bounds the memory that reading takes.
	entriesAtOnce = 4096
)

// ErrRegisterDamaged says that a register's file could not be read whole.
var ErrRegisterDamaged = errors.New("damaged, cut short or in an unknown format")

// Register keeps a register in a folder. Only one of its methods may run at a time.
type Register struct {
	folder     *Folder
	prefix     string
	maxVersion uint64
	// table has all that has been read or given to Save, and stored sums up what the file that is current has.
	table   register.Table
	stored  register.Summary
	current string
	// files are those that have been read or written, as they were then.
	files map[string]registerFile
}

type registerFile struct {
	fs.FileInfo
	whole bool
}

// Register has read nothing yet. Another network's files are left alone.
func (f *Folder) Register(name, network string) *Register {
	r := &Register{folder: f, prefix: fmt.Sprintf("%s-%08x-", name, ledger.NetworkTag(network)), maxVersion: math.MaxUint64, files: map[string]registerFile{}}
	if name == RetirementsName {
		r.maxVersion = register.MaxVersion
	}
	return r
}

// Table returns all that has been read or given to Save.
func (r *Register) Table() register.Table { return r.table }

// Refresh merges the files that are new or have changed. An error says, once, that one is not whole. That file is never removed.
func (r *Register) Refresh() (damage error) {
	found := map[string]registerFile{}
	for _, name := range r.folder.namesWith(r.prefix) {
		path := filepath.Join(r.folder.dir, name)
		info, err := r.folder.system.Stat(path)
		if found[name] = r.files[name]; err != nil || unchanged(found[name].FileInfo, info) {
			continue
		}
		table, err := r.read(path)
		if found[name] = (registerFile{info, err == nil}); err != nil {
			damage = errors.Join(damage, fmt.Errorf("%w: %w", ErrRegisterDamaged, err))
		}
		r.merge(table)
		if name == r.current || err == nil && table.Summary() == r.table.Summary() {
			r.current, r.stored = name, table.Summary()
		}
	}
	if r.files = found; !found[r.current].whole {
		r.current, r.stored = "", register.Summary{}
	}
	return damage
}

func (r *Register) merge(table register.Table) {
	if table.Summary() == r.table.Summary() {
		return
	}
	// In this order it mostly ends up as the newer table itself, which memory then holds once.
	r.table, _ = table.With(r.table.All())
}

// read leaves out versions above the limit, which a member could plant under release 0.6.0.
func (r *Register) read(path string) (table register.Table, err error) {
	file, err := files.Open(r.folder.system, path)
	if err != nil {
		return table, err
	}
	defer file.Close()
	var entries []register.Entry
	var preface register.Entry
	promised, faults, planted := "", 0, 0
	err = readLines(file, 0, func(l line) bool {
		switch e, sound := parseRegisterEntry(l.fields); {
		case sound && e.Version > r.maxVersion:
			planted++
		case sound && e.Version == 0:
			preface = e
		case sound:
			if preface.Key == e.Key {
				e.Follows = preface.Note
			}
			entries = append(entries, e)
		case l.start == 0 && len(l.fields) == 4 && l.fields[2] == "1":
			promised = l.fields[3]
		default:
			faults++
		}
		if len(entries) == entriesAtOnce {
			table, _ = table.With(slices.Values(entries))
			entries = entries[:0]
		}
		return true
	})
	table, _ = table.With(slices.Values(entries))
	if err == nil && (faults > 0 || promised != strconv.Itoa(table.Summary().Len+planted)) {
		err = errors.New(path)
	}
	return table, err
}

func parseRegisterEntry(fields []string) (register.Entry, bool) {
	if len(fields) != 3 {
		return register.Entry{}, false
	}
	key, keyErr := skipplus.ParseID(fields[0])
	version, versionErr := strconv.ParseUint(fields[1], 10, 64)
	note, noteErr := hex.DecodeString(fields[2])
	return register.Entry{Key: key, Version: version, Note: wire.Note(note)}, errors.Join(keyErr, versionErr, noteErr) == nil && len(note) <= wire.MaxNoteBytes
}

// Has reports whether the disk has all of a table, as of the last Refresh.
func (r *Register) Has(table register.Table) bool {
	return table.Summary() == r.stored && r.table.Summary() == r.stored
}

// Save adds a table to what is stored, atomically and durably. So a copy that has lost something in memory takes nothing from the disk.
func (r *Register) Save(table register.Table) error {
	if r.merge(table.Mended()); r.table.Summary() != r.stored {
		if err := r.write(); err != nil {
			return err
		}
	}
	for name, file := range r.files {
		if name != r.current && file.whole && r.folder.system.Remove(filepath.Join(r.folder.dir, name)) == nil {
			delete(r.files, name)
		}
	}
	return nil
}

func (r *Register) write() error {
	if err := r.folder.claim(); err != nil {
		return err
	}
	name := r.prefix + rand.Text()[:wordBytes]
	if strings.HasPrefix(name, RetirementsName) {
		name += r.folder.mark
	}
	path := filepath.Join(r.folder.dir, name)
	err := r.folder.system.Replace(path, func(file files.File) error {
		out := bufio.NewWriter(file)
		text := endLine(fmt.Appendf(nil, registerHeader, r.table.Summary().Len))
		_, _ = out.Write(text) // Flush has the error.
		for e := range r.table.All() {
			if e.Follows != "" {
				text = endLine(fmt.Appendf(text[:0], "%s 0 %x", e.Key, e.Follows))
				_, _ = out.Write(text)
			}
			text = endLine(fmt.Appendf(text[:0], "%s %d %x", e.Key, e.Version, e.Note))
			_, _ = out.Write(text)
		}
		return out.Flush()
	})
	if err != nil {
		return err
	}
	info, err := r.folder.system.Stat(path)
	if err == nil {
		r.current, r.stored, r.files[name] = name, r.table.Summary(), registerFile{info, true}
	}
	return err
}
