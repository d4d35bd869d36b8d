package store

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// The lineage file is sealed. One line has the sum of the seeds and then the tags, and the next a sample of the roster, all in hex.
// Another fleet's files are kept as former-TAG.NAME, by the last tag of their lineage.
const (
	lineageName   = "lineage"
	lineageHeader = "fernmoor lineage 1"
	// interimName is that of the roster of the present fleet, while it is in doubt whether the other files are of that too.
	interimName  = interimPrefix + rosterName
	formerPrefix = "former-"
	// maxTags keeps a lineage within an answer to an inquiry. It is over three years of monthly rotations.
	maxTags = 40
)

// Lineage says which fleet a folder's roster, record and retirements are of.
type Lineage struct {
	// Tags name the keys and authorities that the fleet has had, the latest last.
	Tags []uint32
	// Seeds is a sum of the seeds that the gateway last had there.
	Seeds uint32
	// Sample is of the roster that was saved with it.
	Sample Sample
}

// Has reports whether it has any of some tags.
func (l Lineage) Has(tags []uint32) bool {
	return slices.ContainsFunc(tags, func(tag uint32) bool { return slices.Contains(l.Tags, tag) })
}

// Then returns the lineage that goes on with a later one.
func (l Lineage) Then(later Lineage) Lineage {
	tags := slices.DeleteFunc(slices.Clone(l.Tags), func(tag uint32) bool { return slices.Contains(later.Tags, tag) })
	tags = append(tags, later.Tags...)
	return Lineage{Tags: tags[max(len(tags)-maxTags, 0):], Seeds: later.Seeds}
}

// Equal reports whether both would be saved alike.
func (l Lineage) Equal(other Lineage) bool {
	return l.Seeds == other.Seeds && l.Sample == other.Sample && slices.Equal(l.Tags, other.Tags)
}

// LoadLineage returns no tags if the file is missing or damaged.
func (f *Folder) LoadLineage() Lineage { return f.readLineage(lineageName) }

func (f *Folder) readLineage(name string) Lineage {
	content, _ := f.read(name)
	content, sound := unseal(content)
	content, known := strings.CutPrefix(content, lineageHeader+" ")
	content, sample, _ := strings.Cut(content, "\n")
	var words []uint32
	for field := range strings.FieldsSeq(content) {
		word, err := strconv.ParseUint(field, 16, 32)
		words, sound = append(words, uint32(word)), sound && err == nil
	}
	if !sound || !known || len(words) == 0 {
		return Lineage{}
	}
	return Lineage{words[1:], words[0], parseSample(sample)}
}

// SaveLineage replaces it, atomically and durably.
func (f *Folder) SaveLineage(l Lineage) error {
	f.mark = l.mark()
	return f.writeLineage(lineageName, l)
}

func (f *Folder) writeLineage(name string, l Lineage) error {
	line := fmt.Appendf(nil, "%s %08x", lineageHeader, l.Seeds)
	for _, tag := range l.Tags {
		line = fmt.Appendf(line, " %08x", tag)
	}
	return f.replace(name, seal(string(line)+"\n"+l.Sample.line()))
}

// interimFleet stands in for the network's name in an interim roster, which a bench may share.
func interimFleet(network string, tag uint32) string { return fmt.Sprintf("%s %08x", network, tag) }

// LoadInterimRoster returns nothing unless a sound one was saved under a tag of this lineage.
func (f *Folder) LoadInterimRoster(network string, present Lineage) gateway.Roster {
	for _, tag := range present.Tags {
		if roster, err := f.readRoster(interimName, interimFleet(network, tag)); err == nil {
			return roster
		}
	}
	return gateway.Roster{}
}

// SaveInterimRoster replaces it, atomically and durably. The lineage must have tags.
func (f *Folder) SaveInterimRoster(network string, present Lineage, roster gateway.Roster) error {
	return f.replace(interimName, formatRoster(interimFleet(network, present.Tags[len(present.Tags)-1]), roster))
}

// PutAside renames the files that are of a lineage, which must have tags. It drops what was seen in the interim.
func (f *Folder) PutAside(l Lineage) error {
	if err := f.DropInterim(); err != nil {
		return err
	}
	return f.renameFleets(append(slices.Clip(fleetStems), lineageName), "", l.asidePrefix())
}

func (l Lineage) asidePrefix() string {
	return fmt.Sprintf("%s%08x.", formerPrefix, l.Tags[len(l.Tags)-1])
}

func (l Lineage) mark() string {
	if len(l.Tags) == 0 {
		return ""
	}
	return fmt.Sprintf(".%08x", l.Tags[len(l.Tags)-1])
}

// SortRetirements puts aside those that were saved under a tag which is not known to be of the folder's fleet, and takes back any that now is.
// A backup replaces all other files of the folder that it is copied over, which may be another fleet's.
func (f *Folder) SortRetirements(present Lineage) (err error) {
	stored := f.LoadLineage()
	known, outlived := stored, f.outlived(stored, present)
	if outlived {
		known = present
	}
	f.mark = cmp.Or(known.mark(), present.mark())
	whole := len(known.Tags) > 0 && len(known.Tags) < maxTags
	if len(known.Tags) == 0 || known.Has(present.Tags) {
		known.Tags = slices.Concat(known.Tags, present.Tags)
	}
	rename := func(from, to string) {
		err = errors.Join(err, f.system.Rename(filepath.Join(f.dir, from), filepath.Join(f.dir, to)))
	}
	for _, name := range f.namesWith(RetirementsName) {
		_, mark, _ := strings.Cut(name, ".")
		if tag, unmarked := strconv.ParseUint(mark, 16, 32); whole && unmarked == nil && !slices.Contains(known.Tags, uint32(tag)) {
			rename(name, formerPrefix+name)
		}
	}
	for _, name := range f.namesWith(formerPrefix + RetirementsName) {
		if slices.ContainsFunc(known.Tags, func(tag uint32) bool { return strings.HasSuffix(name, Lineage{Tags: []uint32{tag}}.mark()) }) {
			rename(name, strings.TrimPrefix(name, formerPrefix))
		}
	}
	if outlived && err == nil {
		return f.system.Remove(filepath.Join(f.dir, lineageName))
	}
	return err
}

// outlived reports whether another fleet's lineage has stayed beside a roster that is mostly new to it. A backup of an earlier release has none to replace it.
func (f *Folder) outlived(stored, present Lineage) bool {
	if len(present.Tags) == 0 || stored.Has(present.Tags) || stored.Sample == (Sample{}) {
		return false
	}
	roster, _ := f.anyRoster()
	return roster.Known.Len() > 0 && 2*stored.Sample.shares(roster) <= roster.Known.Len()
}

// HasRecord reports whether there is a file of the outage list, or of retirements.
func (f *Folder) HasRecord() bool {
	return len(f.namesWith(outageName)) > 0 || len(f.namesWith(RetirementsName)) > 0
}

// HasPutAside reports whether there are files that were put aside under one of some tags.
func (f *Folder) HasPutAside(tags []uint32) bool { return f.prefixOf(tags) != "" }

func (f *Folder) prefixOf(tags []uint32) string {
	for _, name := range f.namesWith(formerPrefix) {
		if prefix, is := strings.CutSuffix(name, lineageName); is && f.readLineage(name).Has(tags) {
			return prefix
		}
	}
	return ""
}

// TakeBack swaps the files for those, if there are such.
func (f *Folder) TakeBack(tags []uint32) error {
	present, prefix := f.LoadLineage(), f.prefixOf(tags)
	if err := f.gather(present); err != nil || present.Has(tags) || prefix == "" {
		return err
	}
	if len(present.Tags) > 0 {
		if err := f.PutAside(present); err != nil {
			return err
		}
	}
	return f.renameFleets(append([]string{lineageName}, fleetStems...), prefix, "")
}

// gather brings back what a power cut has left aside of the folder's own fleet. It replaces no file.
func (f *Folder) gather(own Lineage) error {
	if len(own.Tags) == 0 || len(f.namesWith(own.asidePrefix()+lineageName)) > 0 {
		return nil
	}
	for _, aside := range f.namesWith(own.asidePrefix()) {
		path := filepath.Join(f.dir, strings.TrimPrefix(aside, own.asidePrefix()))
		if _, err := f.system.Lstat(path); err == nil {
			continue
		}
		if err := f.system.Rename(filepath.Join(f.dir, aside), path); err != nil {
			return err
		}
	}
	return nil
}

// fleetStems begin the names of a fleet's files. Its lineage goes aside after them, and comes back before them.
// So after a power cut, the lineage that is in place says whose the files beside it are.
var fleetStems = []string{outageName, historyName, RetirementsName, clearedName, fleetName, tieName, sightingsName, rosterName}

// renameFleets gives a fleet's files another prefix.
func (f *Folder) renameFleets(stems []string, from, to string) error {
	for _, stem := range stems {
		for _, name := range f.namesWith(from + stem) {
			if err := f.system.Rename(filepath.Join(f.dir, name), filepath.Join(f.dir, to+name[len(from):])); err != nil {
				return err
			}
		}
	}
	return nil
}
