package authority

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Order is for one gateway's credentials.
type Order struct {
	ID  skipplus.ID
	Dir string
	// holder is nil if the gateway is to be given a key too.
	holder crypto.PublicKey
}

// OrderFor reads a request that [Request] has written.
func (a *Authority) OrderFor(path, dir string) (Order, error) {
	request, err := read(path, parseRequest)
	if err != nil {
		return Order{}, err
	}
	network, id, err := credential.ParseName(request.Subject)
	if err == nil && network != a.Trust.Network() {
		err = fmt.Errorf("it is for the network %.80q, and the authority for %q", network, a.Trust.Network())
	}
	if err != nil {
		return Order{}, invalid.Errorf("%s: %w", path, err)
	}
	return Order{id, dir, request.PublicKey}, nil
}

// Fulfilled reports whether an order's folder has what this authority would write there.
// It first finishes or clears one that an earlier run has left half written.
func (a *Authority) Fulfilled(order Order) bool {
	if moveUp(order.Dir) != nil || clearIfSpoiled(order.Dir) {
		return false
	}
	chain, chainErr := read(filepath.Join(order.Dir, CertificateFile), parseCertificates)
	_, keyErr := read(filepath.Join(order.Dir, KeyFile), parseKey)
	_, trustErr := read(filepath.Join(order.Dir, TrustFile), parseCertificates)
	if cmp.Or(chainErr, keyErr, trustErr) != nil {
		return false
	}
	_, id, err := credential.ParseName(chain[0].Subject)
	return err == nil && id == order.ID && bytes.Equal(chain[0].RawIssuer, a.own.RawSubject)
}

// clearIfSpoiled deletes credentials of which a file is empty, as a power cut leaves those that had not reached the disk.
func clearIfSpoiled(dir string) bool {
	names := []string{TrustFile, KeyFile, CertificateFile}
	i := slices.IndexFunc(names, func(name string) bool {
		info, err := os.Lstat(filepath.Join(dir, name))
		return err == nil && info.Size() == 0
	})
	if i < 0 || lacks(dir, RequestFile) != nil {
		return false
	}
	// The empty one goes last, so that a further run would still see it.
	for _, name := range slices.Concat(names[i+1:], names[:i+1]) {
		_ = os.Remove(filepath.Join(dir, name)) // Enroll names one that stays.
	}
	return true
}

// Enroll writes credentials, unless any of their folders has some. It lists them first, so that none exist that could not be revoked.
// However it ends, it leaves no folder half written.
func (a *Authority) Enroll(ctx context.Context, orders ...Order) error {
	key, issues := a.key.(ed25519.PrivateKey)
	if !issues || !a.own.IsCA {
		return invalid.Errorf("the authority in %s only revokes: make a request with 'fernmoor enroll --request', and have your CA sign it", a.dir)
	}
	revoked, err := a.Revoked()
	if err != nil {
		return err
	}
	cutoffs, list := revoked.cutoffs(), make([]issue, len(orders))
	for i, order := range orders {
		names := []string{CertificateFile, TrustFile}
		if order.holder == nil {
			names = append(names, KeyFile)
		}
		if err := vacant(order.Dir, names...); err != nil {
			return err
		}
		// A spare outlasts this folder's cutoffs even if the clock has gone back.
		list[i] = newIssue(order.ID, max(now(), cutoffs.LastCutoff(order.ID).Before))
	}
	if err := textfile.Append(filepath.Join(a.dir, issuedFile), string(formatIssued(list).content), 0o644, ctx.Err); err != nil {
		return err
	}
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i := 0; i < len(orders) && working.Err() == nil; i++ {
		group.Go(func() error { return a.fulfill(orders[i], list[i].serial, key) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (a *Authority) fulfill(order Order, serial *big.Int, key ed25519.PrivateKey) error {
	files := []file{trustFile(a.trusted)}
	if order.holder == nil {
		own := newKey()
		order.holder, files = own.Public(), append(files, keyFile(KeyFile, own))
	}
	certificate, err := credential.Issue(a.own, key, credential.GatewayName(a.Trust.Network(), order.ID), serial, order.holder)
	if err != nil {
		return err
	}
	return create(order.Dir, append(files, pemFile(CertificateFile, certificateBlock, certificate.Raw))...)
}

// Issued returns the numbers of all certificates that have been issued here, by id.
func (a *Authority) Issued() (map[skipplus.ID][]credential.Number, error) {
	numbers := map[skipplus.ID][]credential.Number{}
	if !a.own.IsCA {
		return numbers, nil
	}
	list, err := allIssued(a.dir)
	for _, each := range list {
		numbers[each.id] = append(numbers[each.id], each.number())
	}
	return numbers, err
}

// issue is a line of the list: an id and a serial number, in 16 hex digits each.
type issue struct {
	id     skipplus.ID
	serial *big.Int
}

// newIssue draws a serial number.
func newIssue(id skipplus.ID, issued credential.Second) issue {
	for {
		var random [4]byte
		_, _ = rand.Read(random[:]) // It is documented never to fail.
		drawn := issue{id, credential.Serial(issued, binary.BigEndian.Uint32(random[:]))}
		if !drawn.number().OfCutoff() {
			return drawn
		}
	}
}

func (i issue) number() credential.Number { return credential.NumberOf(i.id, i.serial) }

const issueChars = 16 + 1 + 16

// formatIssued begins with a line break, in case a crash has cut the last line short. No certificate was written for that one.
// Each line is there twice, so that a changed digit hides no certificate. The second has no space, and release 0.6.0 takes it for one that was cut short.
func formatIssued(list []issue) file {
	f := file{issuedFile, []byte("\n")}
	for _, space := range [...]string{" ", ""} {
		for _, each := range list {
			f.content = fmt.Appendf(f.content, "%v%s%016x\n", each.id, space, each.serial)
		}
	}
	return f
}

func readIssued(dir string) ([]issue, error) {
	path := filepath.Join(dir, issuedFile)
	text, err := os.ReadFile(path)
	if err == nil {
		text, err = io.ReadAll(textfile.Decode(bytes.NewReader(text)))
	}
	if err != nil {
		return nil, invalid.Mark(err)
	}
	list, err := parseIssued(string(text))
	if err != nil {
		return nil, invalid.Errorf("%s: %w", path, err)
	}
	return list, nil
}

func parseIssued(text string) (list []issue, err error) {
	listed := map[[2]skipplus.ID]bool{}
	for i, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); len(line) == issueChars-1 && !strings.Contains(line, " ") {
			line = line[:len(line)/2] + " " + line[len(line)/2:]
		}
		idText, serialText, _ := strings.Cut(line, " ")
		if len(line) < issueChars && strings.Trim(idText+serialText, "0123456789abcdef") == "" {
			continue
		}
		id, err := skipplus.ParseID(idText)
		serial, serialErr := skipplus.ParseID(serialText)
		if err != nil || serialErr != nil {
			return nil, fmt.Errorf("line %d is damaged: want an id and a serial number, in hex", i+1)
		}
		if both := [...]skipplus.ID{id, serial}; !listed[both] {
			list, listed[both] = append(list, issue{id, new(big.Int).SetUint64(uint64(serial))}), true
		}
	}
	return list, nil
}
