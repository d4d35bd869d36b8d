package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A record that was kept under another key is a bench's, or the gateway has missed a whole rotation. Only the fleet's ids tell which.
const (
	// keyName is a file with the fingerprint of the key that the record was last kept under.
	keyName, keyFormat = "outage.key", "fernmoor key 1 %s\n"
	// The fingerprint follows these, in the name of a record that awaits the roster, and of one that does not fit it.
	unprovenOutageName, otherKeyOutageName = "outage.unproven-", "outage.key-"
)

// SetKeys gives the fingerprints of the keys in use, the sealing key first. Without any, keys count for nothing.
func (o *Outage) SetKeys(fingerprints []string) { o.keys = fingerprints }

// holdBackOtherKeys comes before the file is read.
func (o *Outage) holdBackOtherKeys() error {
	stored, _ := o.folder.read(keyName)
	content, sound := unseal(stored)
	if _, err := fmt.Sscanf(content, keyFormat, &o.savedKey); err != nil || !sound {
		o.savedKey = ""
	}
	if found, _ := o.stat(); found == nil || o.savedKey == "" || len(o.keys) == 0 || slices.Contains(o.keys, o.savedKey) {
		return nil
	}
	o.retirements.discardOthers()
	return o.putAway(unprovenOutageName + o.savedKey)
}

func (o *Outage) saveKey() {
	if len(o.keys) == 0 || o.keys[0] == o.savedKey || o.ledger.Empty() {
		return
	}
	// If this fails, the next start only waits for the roster.
	if o.folder.replace(keyName, seal(fmt.Sprintf(keyFormat, o.keys[0]))) == nil {
		o.savedKey = o.keys[0]
	}
}

// isOfKeyInUse is for the name of a file that has been put away.
func (o *Outage) isOfKeyInUse(name string) bool {
	return slices.ContainsFunc(o.keys, func(key string) bool {
		return strings.HasPrefix(name, unprovenOutageName+key) || strings.HasPrefix(name, otherKeyOutageName+key)
	})
}

func (o *Outage) unproven() []string {
	return slices.DeleteFunc(o.folder.namesWith(unprovenOutageName), func(name string) bool { return slices.Contains(o.returned, name) })
}

// AwaitsRoster reports whether a record is held back until [Outage.Prove] is called.
func (o *Outage) AwaitsRoster() bool { return len(o.unproven()) > 0 }

// Prove takes in each record that is held back, if a trusted roster has at least half of the other gateways that it last knew.
// An error names those that are left aside.
func (o *Outage) Prove(own skipplus.ID, inRoster func(skipplus.ID) bool, now time.Time) (failures error) {
	for _, name := range o.unproven() {
		var ids []skipplus.ID
		if file, err := os.Open(o.path(name)); err == nil {
			ids = ledger.LastKnown(file, own)
			_ = file.Close() // It was only read.
		}
		if count := len(ids); 2*len(slices.DeleteFunc(ids, inRoster)) <= count {
			failures = errors.Join(failures, o.takeBackFile(name, now))
			continue
		}
		aside := o.freeName(strings.Replace(name, unprovenOutageName, otherKeyOutageName, 1))
		failures = errors.Join(failures, fmt.Errorf("%s has another key and other gateways", aside), os.Rename(o.path(name), aside))
	}
	return failures
}
