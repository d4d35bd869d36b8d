package proof

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Queue is a Checker that runs nothing until it is told to.
type Queue struct {
	Waiting []*Check
	Taken   int
}

func (q *Queue) Take(c *Check) bool {
	q.Waiting, q.Taken = append(q.Waiting, c), q.Taken+1
	return true
}

func (*Queue) Behind() bool { return false }

// Run returns the checks that were waiting.
func (q *Queue) Run() (checks []*Check) {
	checks, q.Waiting = q.Waiting, nil
	for _, c := range checks {
		c.Run()
	}
	return checks
}

// lone is a guard with no port.
type lone struct {
	Guard

	queue   Queue
	revoked []credential.Number
}

func newLone(own *credential.Credentials) *lone {
	l := new(lone)
	l.Init(Parts{
		Self:  new(base.NewSelf(0, own.ID, own.Trust.Network(), base.DefaultRound, base.DefaultBudget, rand.NewPCG(1, 2), func(base.Event) {})),
		Table: new(overlay.Table), Own: own, Checker: &l.queue,
		Revoked: func(number credential.Number) bool { return slices.Contains(l.revoked, number) },
	})
	return l
}

func pointerOf(id skipplus.ID) wire.Pointer {
	return wire.Pointer{ID: id, Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(id >> 16), byte(id >> 8), byte(id)}), 7470)}
}

// show has a certificate come, with a signature for one address that is said to be for another.
func (l *lone) show(other *credential.Credentials, signed, claimed wire.Pointer) {
	for _, piece := range PiecesOf(claimed.ID, other.Chain) {
		l.Certificates.Take(claimed.Address, piece.(*wire.Certificate))
	}
	signature := other.Sign(Location(l.Self.Network, signed))
	l.takeProof(claimed.Address, &wire.Proof{Step: wire.Located, Pointer: claimed, Number: uint64(other.Number), Signature: signature})
}

func (l *lone) meet(others ...*credential.Credentials) {
	for _, other := range others {
		l.show(other, pointerOf(other.ID), pointerOf(other.ID))
	}
	l.Conclude(l.queue.Run())
}

func TestAProofThatIsPutOffCountsOnlyOnceItIsChecked(t *testing.T) {
	ours, theirs := issuer.New("ours"), issuer.New("theirs")
	own, other, moved := ours.Enroll(1), ours.Enroll(2), wire.Pointer{ID: 2, Address: pointerOf(9).Address}
	for name, c := range map[string]struct {
		by              *credential.Credentials
		signed, claimed wire.Pointer
		meanwhile       func(*lone)
		counts          bool
	}{
		"true":                 {by: other, signed: pointerOf(2), claimed: pointerOf(2), counts: true},
		"for another address":  {by: other, signed: pointerOf(2), claimed: moved},
		"for another id":       {by: other, signed: pointerOf(3), claimed: pointerOf(3)},
		"of another authority": {by: theirs.Enroll(2), signed: pointerOf(2), claimed: pointerOf(2)},
		"revoked meanwhile":    {by: other, signed: pointerOf(2), claimed: pointerOf(2), meanwhile: func(l *lone) { l.revoked = []credential.Number{other.Number} }},
		"distrusted meanwhile": {by: other, signed: pointerOf(2), claimed: pointerOf(2), meanwhile: func(l *lone) { l.SetCredentials(theirs.Enroll(1)) }},
	} {
		l := newLone(own)
		l.show(c.by, c.signed, c.claimed)
		checks, early := l.queue.Run(), l.placed(c.claimed)
		if c.meanwhile != nil {
			c.meanwhile(l)
		}
		if l.Conclude(checks); len(checks) != 1 || early || l.placed(c.claimed) != c.counts {
			t.Errorf("%s: %d were put off. It counted before: %t, and after: %t", name, len(checks), early, l.placed(c.claimed))
		}
	}
}

func TestTheNextRunChecksNothingAgainButHeedsRevocationsAndAuthorities(t *testing.T) {
	old, next := issuer.New("old"), issuer.New("next")
	certificate := next.Issue(1)
	own, others := certificate.Under(next.Trust(old)), []*credential.Credentials{next.Enroll(2), next.Enroll(3), old.Enroll(4)}
	first := newLone(own)
	first.meet(others...)
	stored := first.Checked().Encode(own)
	for name, c := range map[string]struct {
		own     *credential.Credentials
		revoked []credential.Number
		want    []skipplus.ID
	}{
		"as before":             {own: own, want: []skipplus.ID{2, 3, 4}},
		"revoked since":         {own: own, revoked: []credential.Number{others[0].Number}, want: []skipplus.ID{3, 4}},
		"an authority has gone": {own: certificate.Under(next.Trust()), want: []skipplus.ID{2, 3}},
	} {
		checked, err := DecodeChecked(c.own, stored)
		l := newLone(c.own)
		l.revoked = c.revoked
		l.Recall(checked)
		placed := slices.DeleteFunc([]skipplus.ID{2, 3, 4, 5}, func(id skipplus.ID) bool { return !l.placed(pointerOf(id)) })
		if l.meet(others[:2]...); err != nil || !slices.Equal(placed, c.want) || l.queue.Taken > 0 || l.Learned() > 0 {
			t.Errorf("%s: %v count, and %d were checked again: %v", name, placed, l.queue.Taken, err)
		}
	}
}

func TestOnlyAGatewaysOwnWholeFileIsRecalled(t *testing.T) {
	authority := issuer.New("fleet")
	own, other := authority.Enroll(1), authority.Enroll(2)
	l := newLone(own)
	l.meet(other)
	stored := l.Checked().Encode(own)
	bad := [][]byte{l.Checked().Encode(other), append(bytes.Clone(stored), 0)}
	for i := range stored {
		flipped := bytes.Clone(stored)
		flipped[i] ^= 1 << (i % 8)
		bad = append(bad, stored[:i], flipped)
	}
	for _, file := range bad {
		if checked, err := DecodeChecked(own, file); err == nil || checked.Len() > 0 {
			t.Fatalf("%x is taken", file)
		}
	}
}

// BenchmarkStart gives what 60,000 certificates cost a center's start: to check them, or to recall them.
func BenchmarkStart(b *testing.B) {
	const fleet = 60_000
	authority := issuer.New("fleet")
	own := authority.Enroll(fleet + 1)
	l := newLone(own)
	for id := range skipplus.ID(fleet) {
		l.show(authority.Enroll(id), pointerOf(id), pointerOf(id))
	}
	b.Run("check", func(*testing.B) { l.Conclude(l.queue.Run()) })
	b.Run("copy", func(*testing.B) { l.Checked() })
	stored := l.Checked().Encode(own)
	b.Run("recall", func(b *testing.B) {
		checked, err := DecodeChecked(own, stored)
		if newLone(own).Recall(checked); err != nil || checked.Len() != fleet {
			b.Fatal(checked.Len(), err)
		}
		b.ReportMetric(float64(len(stored))/1e6, "MB")
	})
}
