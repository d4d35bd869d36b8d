package keyring

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Keys follow the revocations of the authority in charge, so those must be the same whether or not a gateway still trusts the one before.
// After a handover, whatever only that one has signed is therefore set aside, in a register of its own. It still revokes.
// That waits for the first gateway that has dropped the old authority, since a newcomer does not heed that register in time.
const topic, asideTopic wire.Topic = 1, 2

// Saved is what the disk keeps. A gateway that has lost it gets all from any other.
type Saved struct {
	Revocations, Aside register.Table
	Key                Key
	// Inherited are those of them that only a former revoker has signed.
	Inherited register.Table
	// Exposed: the fleet's key has not changed since this gateway trusted a further authority.
	Exposed bool
}

// All returns the revocations with those that are set aside.
func (s Saved) All() register.Table {
	all, _ := s.Revocations.With(s.Aside.All())
	return all
}

// Recall sorts what a disk holds. A revocation lapses only with the authority whose certificates it was about.
// So it keeps those of former revokers under a CA that is still trusted, and the one that has ended this gateway's key file.
// A former revoker's go once its successor has said that it has signed all that are to last.
func Recall(trust *credential.Trust, former []credential.Signer, stored register.Table, fileEnded bool) (s Saved) {
	signers := map[skipplus.ID]credential.Signer{}
	for e := range stored.All() {
		signers[e.Key] = trust.SignerOf(e)
	}
	trusted := those(stored, func(e register.Entry) bool { return signers[e.Key] != "" })
	inCharge, handedOver := trust.InCharge(trusted.Get)
	if hasLetLapse(trust, trusted) {
		former = nil
	}
	kept := those(stored, func(e register.Entry) bool {
		return signers[e.Key] != "" || slices.ContainsFunc(former, func(by credential.Signer) bool { return trust.Signed(e, by) })
	})
	s.Revocations = those(kept, func(e register.Entry) bool { return !handedOver || slices.Contains(inCharge, signers[e.Key]) })
	s.Aside = those(stored, func(e register.Entry) bool {
		return s.Revocations.Get(e.Key) != e && (kept.Get(e.Key) == e || fileEnded && credential.Number(e.Key) == credential.FleetKey)
	})
	s.Inherited = those(kept, func(e register.Entry) bool {
		return signers[e.Key] == "" && credential.Number(e.Key) != credential.FleetKey
	})
	return s
}

// hasLetLapse reports whether the signer in charge has said that it has signed all that are to last.
func hasLetLapse(trust *credential.Trust, held register.Table) bool {
	inCharge, handedOver := trust.InCharge(held.Get)
	return handedOver && held.Get(skipplus.ID(inCharge[len(inCharge)-1].Lapse())).Version != 0
}

func (k *Keyring) isInherited(e register.Entry) bool { return k.inherited.Get(e.Key) == e }

// followLapse does as a start would, for a gateway that learns of the lapse only after it has dropped the former revoker.
// With a revocation that its fleet has not, it would never get that fleet's key.
func (k *Keyring) followLapse() {
	if k.inherited.Summary().Len == 0 || k.Fetching() || !hasLetLapse(k.Own.Trust, k.revocations.Table()) {
		return
	}
	stays := func(e register.Entry) bool { return !k.isInherited(e) }
	if staying := those(k.revocations.Table(), stays); staying.Summary() != k.revocations.Table().Summary() {
		k.holdRevocations(staying)
		k.changed()
	}
	if staying := those(k.aside.Table(), stays); staying.Summary() != k.aside.Table().Summary() {
		k.holdAside(staying)
		k.changed()
	}
}

func those(table register.Table, chosen func(register.Entry) bool) register.Table {
	part, _ := register.Table{}.With(func(yield func(register.Entry) bool) {
		table.All()(func(e register.Entry) bool { return !chosen(e) || yield(e) })
	})
	return part
}

func (k *Keyring) holdRevocations(table register.Table) {
	k.revocations = register.New(k.Parts.Parts, register.Config{Topic: topic, Urgent: true, Admits: func(e register.Entry) bool {
		taken := k.Own.Trust.Admits(e) && !k.setAside(e)
		k.leftOut = k.leftOut || !taken
		return taken
	}}, table)
}

func (k *Keyring) holdAside(table register.Table) {
	k.aside = register.New(k.Parts.Parts, register.Config{Topic: asideTopic, Admits: k.Own.Trust.Admits}, table)
}

// Revoked reports whether a certificate is. A cutoff ends only one that has been checked, and no other is believed.
//
// A gateway that only a former revoker has revoked goes on asking its fleet, where that may have lapsed.
func (k *Keyring) Revoked(number credential.Number) bool {
	ending := k.ending(number)
	return len(ending) > 0 && (number != k.Own.Number || !k.isInherited(ending[0]))
}

func (k *Keyring) ending(number credential.Number) []register.Entry {
	held := k.tables()
	if held.Revocations.Summary().Len+held.Aside.Summary().Len == 0 {
		return nil
	}
	if holder, known := k.Certificates.Holder(number); known {
		return held.Ending(holder)
	}
	if e := held.get(number); e.Version != 0 {
		return []register.Entry{e}
	}
	return nil
}

func (k *Keyring) tables() Saved {
	return Saved{Revocations: k.revocations.Table(), Aside: k.aside.Table()}
}

// Write takes in revocations that have been checked, and spreads them.
func (k *Keyring) Write(entries ...register.Entry) {
	// The few that change the set must go as news, and not behind a bulk of new signatures.
	entries = slices.DeleteFunc(slices.Clone(entries), k.setAside)
	if hasLetLapse(k.Own.Trust, k.revocations.Table()) {
		entries = slices.DeleteFunc(entries, k.isInherited) // The disk has them until the next start.
	}
	isHeld := func(e register.Entry) bool { return k.tables().get(credential.Number(e.Key)).Version != 0 }
	k.revocations.Write(slices.DeleteFunc(slices.Clone(entries), isHeld)...)
	k.revocations.Write(entries...)
	k.followTable()
}

// TakeIn takes in what [Recall] has made of a disk that was read after the start.
func (k *Keyring) TakeIn(saved Saved) {
	k.exposure.held.Set(k.exposure.held.Get() || saved.Exposed)
	k.inherited, _ = k.inherited.With(saved.Inherited.All())
	untraced := func(e register.Entry) bool { return !k.Own.Trust.Admits(e) }
	k.aside.Write(slices.Collect(those(saved.Aside, untraced).All())...)
	k.Write(slices.AppendSeq(slices.Collect(saved.Revocations.All()), those(saved.Aside, k.Own.Trust.Admits).All())...)
}

// setAside does so if a revocation's signer has been replaced, and reports whether it has.
func (k *Keyring) setAside(e register.Entry) bool {
	if !k.replaced()(e) {
		return false
	}
	k.aside.Write(e)
	return true
}

// replaced returns the test of whether a revocation's signer has been.
func (k *Keyring) replaced() func(register.Entry) bool {
	trust := k.Own.Trust
	inCharge, handedOver := trust.InCharge(k.revocations.Table().Get)
	return func(e register.Entry) bool {
		return k.lastStep && handedOver && trust.Changing() && !slices.Contains(inCharge, trust.SignerOf(e))
	}
}

// tellOfLastStep answers entries that were not taken.
func (k *Keyring) tellOfLastStep(to netip.AddrPort) {
	if signer := k.successor(); signer != "" && (k.lastStep || !k.Own.Trust.Changing()) && !k.busy(false) && k.allows(&k.desk.referrals, 4) {
		k.book(k.takes(len(k.Own.Chain) + stepBytes))
		k.post(to, k.chain(), k.step(wire.LastStep, []byte(signer)), nil)
	}
}

// successor returns the signer that has taken over, or none.
func (k *Keyring) successor() credential.Signer {
	if signers, handedOver := k.Own.Trust.InCharge(k.revocations.Table().Get); handedOver {
		return signers[len(signers)-1]
	}
	return ""
}

// beginLastStep takes any member's word, which undoes no revocation.
func (k *Keyring) beginLastStep(successor credential.Signer) {
	if !k.lastStep && k.Own.Trust.Changing() && successor != "" && successor == k.successor() {
		k.lastStep = true
		k.review()
	}
}

// MayHaveLapsed reports whether a certificate could be among revocations that were not renewed, and that this gateway has not fetched.
func (k *Keyring) MayHaveLapsed(holder credential.Holder) bool {
	signers, handedOver := k.Own.Trust.InCharge(k.revocations.Table().Get)
	if !handedOver || len(signers) > 1 || !k.Own.Trust.Superseded(holder) {
		return false
	}
	return credential.LeftToLapse(k.revocations.Table().Get(skipplus.ID(signers[0].Lapse()))) > max(int(k.set.count), k.asideSummary.Len)
}

// followHandover sets aside what was taken before a handover came. A register never shrinks, so another takes its place.
func (k *Keyring) followHandover() {
	if !k.lastStep || !k.Own.Trust.Changing() {
		return
	}
	table, replaced := k.revocations.Table(), k.replaced()
	if moved := slices.Collect(those(table, replaced).All()); len(moved) > 0 {
		k.aside.Write(moved...)
		k.holdRevocations(register.Table{})
		k.revocations.Write(slices.DeleteFunc(slices.Collect(table.All()), replaced)...)
	}
}

// followTable acts on any change in the revocations.
func (k *Keyring) followTable() {
	if k.revocations.Table().Summary() != k.summary || k.aside.Table().Summary() != k.asideSummary {
		k.review()
	}
}

// Fetching reports whether revocations are known to be lacking.
func (k *Keyring) Fetching() bool { return k.revocations.Fetching() || k.aside.Fetching() }

// followFetch lets a long fetch go on for a while between two reviews, each of which reads the whole table.
// A newcomer has no neighbor to shut out meanwhile, so it waits longer.
func (k *Keyring) followFetch() {
	pauseEach := 5 * time.Microsecond
	if !k.Self.Joined {
		pauseEach = time.Millisecond
	}
	if !k.Fetching() || (k.Self.Now-k.reviewedAt).Abs() >= min(base.Time(k.set.count)*pauseEach, time.Second) {
		k.followTable()
	}
}
