package sim

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

type certifier interface {
	Enroll(id skipplus.ID) *credential.Credentials
	Revocation(number credential.Number) register.Entry
}

// longChains are real if FERNMOOR_RSA is set. Otherwise they are padded, so that a seed repeats its run.
func longChains(f fleet) certifier {
	if os.Getenv("FERNMOOR_RSA") != "" {
		return newRSACA(f)
	}
	padded := issuer.New("fleet")
	padded.ChainBytes = rsaChainBytes
	return padded
}

// oldFleet gives gateways certificates, and disks with 1,000 revocations.
func oldFleet(authority certifier) func(*Node) {
	entries := make([]register.Entry, 1000)
	for i := range entries {
		entries[i] = authority.Revocation(credential.Number(i+1) * 0x9e3779b97f4a7c15)
	}
	old, _ := register.Table{}.With(slices.Values(entries))
	return func(n *Node) {
		n.Config.Keys, n.Config.Credentials, n.disk.keyring.Revocations = nil, authority.Enroll(n.ID()), old
	}
}

// FERNMOOR_SCALE overrides the gateways and the seed, as in "1000 2".
func TestScaleFailuresKeepEveryPromiseWithLongChainsOldRevocationsAndAMissedKey(t *testing.T) {
	t.Parallel()
	size, seed := 60, uint64(1)
	_, _ = fmt.Sscan(os.Getenv("FERNMOOR_SCALE"), &size, &seed)
	for _, kind := range []string{"rejoin", "partition", "partition-interleaved"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			var written bytes.Buffer
			f := fleet{t: t}
			authority := longChains(f)
			s, err := generate.New(kind, size, seed)
			f.must(err)
			p, err := NewPlayer(s, Options{Settings: Settings{Seed: seed}, Equip: oldFleet(authority)}, record.NewWriter(&written, HeaderFor(s)))
			f.must(err)

			// The larger part changes its key while the others are dark, or cut off.
			if i := slices.IndexFunc(s.Faults, func(fault scenario.Fault) bool { return fault.Op == scenario.OpPartition }); i >= 0 {
				f.must(p.PlayTo(s.Faults[i].At + time.Second))
			}
			f.World = p.World()
			agent := allBut(f.Up(), p.members("third")...)[0]
			t.Logf("a chain has %d bytes", len(agent.Config.Credentials.Chain))
			missed := keysOf(agent)[0]
			agent.Revoke(authority.Revocation(1))
			f.must(p.Play(t.Context()))
			f.must(p.Close())

			part, err := record.FromBytes(written.Bytes())
			f.must(err)
			report, err := check.Run(s, part)
			f.must(err)
			if t.Log(report.Summary()); !report.OK {
				t.Fail()
			}
			f.mustAll(f.Up(), f.Now(), 0, "the old key is useless", func(n *Node) bool { return !slices.Contains(keysOf(n), missed) })
		})
	}
}
