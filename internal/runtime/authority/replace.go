package authority

import (
	"cmp"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/base/chains"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// replacesFile says where the folder of the authority before is, which enrolls spares until all gateways trust the new one.
// It has the path from this folder and the one from the root, so either folder may be moved with the other, and this one alone.
const replacesFile = "replaces"

func replacesNote(dir, replaces string) file {
	dir, _ = filepath.Abs(dir) // A path that cannot be had leads to no authority.
	replaces, _ = filepath.Abs(replaces)
	relative, _ := filepath.Rel(dir, replaces)
	return file{name: replacesFile, content: []byte(relative + "\n" + replaces + "\n")}
}

func isRevoker(c *x509.Certificate) bool { return !chains.IsAuthority(c) }

// networkOf returns that of a list of trusted certificates. A utility's own CA has other things in its name.
func networkOf(trusted []*x509.Certificate) string {
	return cmp.Or(trusted[max(slices.IndexFunc(trusted, isRevoker), 0)].Subject.OrganizationalUnit...)
}

// allIssued returns a folder's list, after adding to it what the authority before has issued since it was replaced.
func allIssued(dir string) ([]issue, error) {
	list, err := readIssued(dir)
	if err != nil {
		return nil, err
	}
	before, err := issuedBefore(dir)
	listed := map[credential.Number]bool{}
	for _, each := range list {
		listed[each.number()] = true
	}
	if before = slices.DeleteFunc(before, func(each issue) bool { return listed[each.number()] }); len(before) > 0 {
		_ = formatIssued(before).write(dir, os.O_APPEND) // A folder that is read-only can still revoke.
	}
	return append(list, before...), err
}

// folderBefore returns that of the authority which a folder has replaced, unless it is gone.
func folderBefore(dir string) (path string, found bool) {
	note, _ := textfile.Read(filepath.Join(dir, replacesFile)) // Most have replaced none.
	trusted, _ := read(filepath.Join(dir, TrustFile), parseCertificates)
	for line := range strings.Lines(note) {
		if path = strings.TrimRight(line, "\r\n"); !filepath.IsAbs(path) {
			path = filepath.Join(dir, path)
		}
		// Another authority may have taken that path since, or this one.
		if there, err := read(filepath.Join(path, TrustFile), parseCertificates); err == nil && slices.IndexFunc(trusted, there[0].Equal) > 0 {
			return path, true
		}
	}
	return "", false
}

func issuedBefore(dir string) ([]issue, error) {
	if path, found := folderBefore(dir); found {
		if list, err := readIssued(path); !errors.Is(err, fs.ErrNotExist) {
			return list, err
		}
	}
	return nil, nil
}

// Incumbent returns the authority before this one, if its key is at hand and this one has signed nothing yet. Every gateway then trusts that, and some may not trust this.
func (a *Authority) Incumbent(held []wire.Entry) *Authority {
	path, found := folderBefore(a.dir)
	if !found || slices.ContainsFunc(held, func(e wire.Entry) bool { return a.Trust.SignerOf(e) == a.Signer() }) {
		return nil
	}
	incumbent, _ := Open(path) // Its key may be lost.
	return incumbent
}

// HasIssuedAny reports whether some revocations are of a certificate of its own, which outlasts the authority before it.
func (a *Authority) HasIssuedAny(revocations []wire.Entry) bool {
	own := a.ownIssues()
	return slices.ContainsFunc(revocations, func(e wire.Entry) bool { return own[credential.Number(e.Key)].serial != nil })
}

func (a *Authority) ownIssues() map[credential.Number]issue {
	own := map[credential.Number]issue{}
	all, _ := allIssued(a.dir) // One that only revokes has no list.
	for _, each := range all {
		own[each.number()] = each
	}
	before, _ := issuedBefore(a.dir) // Without that list, any may be its own.
	for _, each := range before {
		delete(own, each.number())
	}
	return own
}

// FirstVersion is that of its revocations. It outranks the same ones by the authorities before it, which lapse with those.
func (a *Authority) FirstVersion() uint64 {
	if !a.Trust.Changing() {
		return 1
	}
	return uint64(len(a.Trust.Tags()))
}

// Replaced reports whether a fleet's revocations have the handover of an authority that came after this one.
func (a *Authority) Replaced(held []wire.Entry) bool {
	return slices.ContainsFunc(held, func(e wire.Entry) bool {
		return e.Version >= credential.HandoverVersion && e.Version < credential.MaxVersion && !a.Trust.Admits(e)
	})
}

// Handover returns the entry by which this authority takes over, if it trusts another.
func (a *Authority) Handover(forced bool) []wire.Entry {
	switch {
	case !a.Trust.Changing():
		return nil
	case forced:
		return []wire.Entry{a.Revocation(a.Signer().Handover(), credential.ForcedHandoverVersion)}
	}
	return []wire.Entry{a.Revocation(a.Signer().Handover(), credential.HandoverVersion)}
}

// Sort divides the revocations that others have signed by whether they are to last. Its own are in neither part.
func (a *Authority) Sort(held []wire.Entry, list *Revoked) (listed, unlisted []wire.Entry) {
	for _, e := range held {
		number := credential.Number(e.Key)
		switch {
		case e.Version >= credential.MaxVersion || a.Trust.SignerOf(e) == a.Signer():
		case list.Has(number) || !a.Trust.OfCertificate(number):
			listed = append(listed, e)
		default:
			unlisted = append(unlisted, e)
		}
	}
	return listed, unlisted
}

// Own returns the revocations that it has signed, through any copy of its folder.
func (a *Authority) Own(held []wire.Entry) []wire.Entry {
	return slices.DeleteFunc(slices.Clone(held), func(e wire.Entry) bool { return a.Trust.SignerOf(e) != a.Signer() })
}

// crowdedAbove is how many revocations leave an authority little room for its own.
const crowdedAbove = register.MaxWritten / 12 * 11

// Renew signs some of the revocations that a fleet holds, all of which others have signed.
//
// An authority that issues its own certificates ends all earlier ones. So it leaves their revocations to lapse with them, if they would leave it little room.
func (a *Authority) Renew(listed, held []wire.Entry) (renewed []wire.Entry) {
	lasts := a.lasting(listed, len(listed))
	for _, e := range listed {
		if e.Version >= credential.HandoverVersion || lasts(credential.Number(e.Key)) {
			renewed = append(renewed, a.Revocation(credential.Number(e.Key), e.Version+1))
		}
	}
	if left := len(listed) - len(renewed); left > credential.LeftToLapse(a.lapseIn(held)) {
		renewed = append(renewed, a.Revocation(a.Signer().Lapse(), credential.HandoverVersion+uint64(left)))
	}
	return renewed
}

// lasting returns the test of whether one of some revocations must outlast the authority before, in a fleet that has so many.
func (a *Authority) lasting(entries []wire.Entry, count int) func(credential.Number) bool {
	if !a.own.IsCA || count <= crowdedAbove {
		return func(credential.Number) bool { return true }
	}
	var saved keyring.Saved
	saved.Revocations, _ = saved.Revocations.With(slices.Values(entries))
	lasts := map[credential.Number]bool{credential.FleetKey: true}
	for _, own := range a.ownIssues() {
		for _, e := range saved.Ending(credential.Holder{ID: own.id, Number: own.number(), Issued: credential.IssuedAt(own.serial.Uint64())}) {
			lasts[credential.Number(e.Key)] = true
		}
	}
	return func(number credential.Number) bool { return lasts[number] }
}

func (a *Authority) lapseIn(held []wire.Entry) wire.Entry {
	lapse := skipplus.ID(a.Signer().Lapse())
	if i := slices.IndexFunc(held, func(e wire.Entry) bool { return e.Key == lapse }); i >= 0 {
		return held[i]
	}
	return wire.Entry{}
}

// Missing signs the listed revocations that a fleet lacks, as those that were given beyond a cut.
// If there is no room for all, it leaves out those of certificates that have lapsed or are about to.
func (a *Authority) Missing(held []wire.Entry, list *Revoked) (signed []wire.Entry) {
	holds := map[credential.Number]bool{}
	for _, e := range held {
		holds[credential.Number(e.Key)] = true
	}
	missing := slices.DeleteFunc(list.numbers(), func(number credential.Number) bool {
		return holds[number] || !a.Trust.OfCertificate(number)
	})
	unsigned := make([]wire.Entry, len(missing))
	for i, number := range missing {
		unsigned[i] = wire.Entry{Key: skipplus.ID(number), Version: 1}
	}
	lasts := a.lasting(unsigned, len(held)+len(missing))
	for _, number := range missing {
		if lasts(number) {
			signed = append(signed, a.Revocation(number, a.FirstVersion()))
		}
	}
	return signed
}

// LetLapse returns the entry by which a revoker says that it has signed all that is to last, unless a fleet has that.
// Gateways otherwise keep the former revoker's work for good. An authority's goes with its certificates in any case.
func (a *Authority) LetLapse(held []wire.Entry) []wire.Entry {
	if a.own.IsCA || !a.Trust.Changing() || a.lapseIn(held).Version != 0 {
		return nil
	}
	return []wire.Entry{a.Revocation(a.Signer().Lapse(), credential.HandoverVersion)}
}

// Signers divides those of its ca.crt into the ones that are to stay, with itself first, and the ones that it replaces.
func (a *Authority) Signers() (staying, replaced []credential.Signer) {
	staying = []credential.Signer{a.Signer()}
	for _, c := range a.trusted {
		switch key, err := credential.PublicKeyOf(c.PublicKey); {
		case err != nil || c == a.own:
		case chains.IsAuthority(c) == a.own.IsCA:
			replaced = append(replaced, credential.Signer(key))
		default: // It is the utility's own CA.
			staying = append(staying, credential.Signer(key))
		}
	}
	return staying, replaced
}

// HasTakenOver reports whether a fleet holds its handover, and its signature on each revocation that is not meant to lapse.
func (a *Authority) HasTakenOver(held []wire.Entry, list *Revoked) bool {
	handover := skipplus.ID(a.Signer().Handover())
	listed, unlisted := a.Sort(held, list)
	if len(unlisted) > 0 && !list.dropping {
		return false
	}
	return slices.ContainsFunc(held, func(e wire.Entry) bool { return e.Key == handover }) &&
		len(a.Renew(listed, held))+len(a.Missing(held, list))+len(a.LetLapse(held)) == 0
}
