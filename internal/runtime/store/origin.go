package store

import (
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A bench may have the fleet's network name. Its record shows by two signs together: it was kept under another key, and beside a
// roster that has little in common with the fleet's. Both can mislead, so the record is believed until then, is set aside with that
// roster, and is taken in again whenever most of that roster's gateways are expected.
const (
	// keyName has the fingerprint of the key under which the record is kept.
	keyName = "outage.key"
	// Each is followed by the same word.
	asideName, asideRosterName = "outage.aside-", "outage.roster-"
	// doubtLasts lets spares that start before their backhaul meet the fleet.
	doubtLasts = 24 * time.Hour
)

// origin is what is known of the fleets that the records in a folder are of.
type origin struct {
	network string
	own     skipplus.ID
	began   time.Time
	// key is the stored fingerprint. While unweighed it is not replaced.
	key       string
	unweighed bool
	// doubted is the roster that lay beside a record of another key, or empty.
	doubted gateway.Roster
	// asides are the rosters of the records that have been set aside, by their words.
	asides map[string]gateway.Roster
	// weighed is the size of the last roster that they were compared with.
	weighed int
}

// NoteStart follows Load, with the fingerprints of the gateway's keys and its stored roster.
// It reports whether the record may be another fleet's, which only [Outage.Weigh] can tell.
func (o *Outage) NoteStart(own skipplus.ID, keys []string, stored gateway.Roster, now time.Time) (doubted bool) {
	g := &o.origin
	key, _ := o.folder.read(keyName) // Without one, the record is believed.
	g.own, g.began, g.key, g.asides = own, now, strings.TrimSpace(key), map[string]gateway.Roster{}
	if g.key != "" && !slices.Contains(keys, g.key) && stored.Known.Len() > 0 {
		g.doubted, g.unweighed = stored, true
	}
	for _, name := range o.folder.namesWith(asideRosterName) {
		content, _ := o.folder.readUpTo(name, maxRosterBytes)
		if roster, err := parseRoster(g.network, content); err == nil {
			g.asides[strings.TrimPrefix(name, asideRosterName)] = roster
		}
	}
	return g.unweighed
}

// NoteKey stores the fingerprint of the key in use, if there is a record. A failure only leaves the next start in doubt.
func (o *Outage) NoteKey(fingerprint string) {
	if g := &o.origin; g.key != fingerprint && !g.unweighed && o.known != nil {
		g.key = fingerprint
		_ = o.folder.replace(keyName, []byte(fingerprint+"\n"))
	}
}

// Weighs reports whether Weigh has anything to decide.
func (o *Outage) Weighs() bool { return o.origin.doubted.Known.Len() > 0 || len(o.origin.asides) > 0 }

// Weigh compares the records with the trusted roster of a fleet that is not cut off. It reports whether it has set one aside.
func (o *Outage) Weigh(fleet gateway.Roster, now time.Time) (setAside bool, err error) {
	g := &o.origin
	if now.Sub(g.began) > doubtLasts {
		g.doubted = gateway.Roster{}
	}
	if g.unweighed = false; g.weighed == fleet.Known.Len() {
		return false, nil
	}
	g.weighed = fleet.Known.Len()
	if common, before := g.shared(g.doubted, fleet); before > 0 && areStrangers(common, before, fleet) {
		err = o.setAside(fleet, now)
		setAside = err == nil
	}
	for word, roster := range g.asides {
		if common, before := g.shared(roster, fleet); common == 0 || areStrangers(common, before, fleet) {
			continue
		}
		delete(g.asides, word)
		readErr := o.readAside(asideName+word, now)
		if err = errors.Join(err, readErr); readErr == nil {
			o.returned = append(o.returned, asideRosterName+word, asideName+word)
		}
	}
	return setAside, err
}

// areStrangers reports whether an earlier roster is another fleet's. One that has most of this fleet is not, however many have gone.
func areStrangers(common, before int, fleet gateway.Roster) bool {
	return 2*common <= before && 2*common < fleet.Known.Len()-1
}

// shared counts the other gateways of an earlier roster that the fleet expects, and all of them.
func (g *origin) shared(earlier, fleet gateway.Roster) (common, all int) {
	for id := range earlier.Known.Within(skipplus.WholeLine) {
		if id == g.own {
			continue
		}
		if all++; fleet.Known.Has(id) {
			common++
		}
	}
	return common, all
}

func (o *Outage) setAside(fleet gateway.Roster, now time.Time) error {
	g, word := &o.origin, rand.Text()[:secondWordBytes]
	// The roster may be of another fleet than the record, so it takes only its own gateways along.
	foreign := func(id skipplus.ID) bool { return g.doubted.Known.Has(id) && !fleet.Known.Has(id) }
	err := o.ledger.SetAside(foreign, now, func(_ bool, write func(ledger.File) error) error {
		if err := replaceFile(o.path(asideName+word), func(file *os.File) error { return write(file) }); err != nil {
			return err
		}
		return o.folder.replace(asideRosterName+word, formatRoster(g.network, g.doubted))
	})
	if err == nil {
		g.asides[word], g.doubted = g.doubted, gateway.Roster{}
	}
	return err
}

func (o *Outage) readAside(name string, now time.Time) error {
	defer o.ledger.Rewrite()
	return o.read(name, ledger.Source{}, now)
}
