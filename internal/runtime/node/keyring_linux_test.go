package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// withEndedKey returns the settings of a gateway whose data folder has the revocation of its key file.
func withEndedKey(t *testing.T) node.Config {
	t.Parallel()
	authority := issuer.New("fleet")
	config := node.Config{ID: 1, Credentials: authority.Enroll(1), DataDir: filepath.Join(t.TempDir(), "data")}
	n := nodetest.Start(t, config)
	_ = n.Revoke(authority.Revocation(credential.FleetKey)) // It has nobody to confirm that.
	must(t, n.Close())
	return config
}

func awaitRevocation(t *testing.T, n *node.Node) {
	t.Helper()
	nodetest.Eventually(t, "it holds the revocation", func() bool {
		held, _ := n.Revocations() // It has credentials.
		return held.Summary().Len == 1
	})
}

func TestADiskThatAnswersLateStillBringsItsRevocations(t *testing.T) {
	config := withEndedKey(t)
	// Reading a pipe waits for its writer.
	slow := filepath.Join(config.DataDir, "peers")
	must(t, syscall.Mkfifo(slow, 0o600))
	n := nodetest.Start(t, config)
	pipe, err := os.OpenFile(slow, os.O_WRONLY, 0)
	must(t, err)
	must(t, os.Remove(slow))
	must(t, pipe.Close())
	awaitRevocation(t, n)
}

func TestAnEndedKeyIsNotUsedWhileTheRevocationsAreBeingChecked(t *testing.T) {
	config := withEndedKey(t)
	ended, err := os.ReadFile(filepath.Join(config.DataDir, "ended-keys"))
	must(t, err)
	slow := filepath.Join(config.DataDir, "revokers")
	must(t, syscall.Mkfifo(slow, 0o600))
	if used := nodetest.Start(t, config).KeyFingerprints(); used[0]+"\n" == string(ended) {
		t.Error("it seals with that")
	}
	must(t, os.WriteFile(slow, nil, 0))
}

func TestAFolderThatIsMountedLateStillBringsItsRevocations(t *testing.T) {
	config := withEndedKey(t)
	dir := config.DataDir
	must(t, os.Rename(dir, dir+".card"))
	n := nodetest.Start(t, config)
	must(t, n.Save())
	must(t, os.Rename(dir, dir+".below"))
	nodetest.Eventually(t, "it is mounted", func() bool { return os.RemoveAll(dir) == nil && os.Rename(dir+".card", dir) == nil })
	must(t, n.Save())
	awaitRevocation(t, n)
}

func TestADroppedAuthorityIsRememberedWhileTheKeyStays(t *testing.T) {
	t.Parallel()
	old, next := issuer.New("old"), issuer.New("new")
	own := next.Issue(1)
	config := node.Config{ID: 1, DataDir: filepath.Join(t.TempDir(), "data")}
	remembered := func() int {
		text, _ := os.ReadFile(filepath.Join(config.DataDir, "authorities"))
		return len(strings.Fields(string(text)))
	}
	for _, trust := range []*credential.Trust{next.Trust(old), next.Trust()} {
		config.Credentials = own.Under(trust)
		n := nodetest.Start(t, config)
		_ = n.Revoke(next.Revocation(credential.FleetKey)) // It has nobody to confirm that.
		if must(t, n.Close()); remembered() != 2 {
			t.Fatalf("it remembers %d authorities", remembered())
		}
	}
}

func TestALeafLearnsThatItsKeyFileIsEndedAndRemembersThat(t *testing.T) {
	t.Parallel()
	authority, hostID := issuer.New("fleet"), hostid.Reserved.From
	member := nodetest.Start(t, node.Config{ID: 2, Credentials: authority.Enroll(2)})
	_ = member.Revoke(authority.Revocation(credential.FleetKey)) // It has nobody to confirm that.
	host := nodetest.Start(t, node.Config{
		ID: hostID, Credentials: authority.Enroll(hostID), Seeds: nodetest.Seeds(member), Leaves: node.Leaves{Host: true},
	})
	config := node.Config{
		ID: 1, Credentials: authority.Enroll(1), Seeds: nodetest.Seeds(host), DataDir: t.TempDir(), Leaves: node.Leaves{Leaf: true},
	}
	leaf := nodetest.Start(t, config)
	nodetest.Eventually(t, "it has noted the end of its key", func() bool {
		_, err := os.Stat(filepath.Join(config.DataDir, "ended-keys"))
		return err == nil
	})
	must(t, leaf.Close())
	leaf = nodetest.Start(t, config)
	nodetest.Eventually(t, "it has no key", func() bool { return len(leaf.KeyFingerprints()) == 0 })
}

// besideAThief starts a gateway whose data folder has another's revocation, and hangs at one file. It then starts that other.
func besideAThief(t *testing.T, hangsAt string) (thief *node.Node, thaw func()) {
	t.Parallel()
	authority := issuer.New("fleet")
	stolen := authority.Enroll(2)
	config := node.Config{ID: 1, Credentials: authority.Enroll(1), Keys: []wire.Key{}, DataDir: t.TempDir()}
	n := nodetest.Start(t, config)
	_ = n.Revoke(authority.Revocation(credential.FleetKey), authority.Revocation(stolen.Number)) // It has nobody to confirm that.
	must(t, n.Close())
	slow := filepath.Join(config.DataDir, hangsAt)
	must(t, errors.Join(os.RemoveAll(slow), syscall.Mkfifo(slow, 0o600)))
	thaw = sync.OnceFunc(func() {
		pipe, err := os.OpenFile(slow, os.O_WRONLY, 0)
		must(t, errors.Join(err, os.Remove(slow), pipe.Close()))
	})
	n = nodetest.Start(t, config)
	t.Cleanup(thaw)
	return nodetest.Start(t, node.Config{ID: 2, Credentials: stolen, Keys: []wire.Key{}, Seeds: nodetest.Seeds(n)}), thaw
}

func isToldOfItsRevocation(n *node.Node) bool {
	return slices.Contains(n.Status().Warnings, base.Warning{Code: base.WarnRevoked})
}

// Thousands of signatures take a small gateway longer than a start waits. The list of revokers is read just before they are checked.
func TestAGatewayThatIsStillCheckingItsRevocationsLetsNobodyIn(t *testing.T) {
	keepsThiefOut(t, "revokers")
}

func TestNorDoesOneWhoseDiskHangs(t *testing.T) { keepsThiefOut(t, "peers") }

func keepsThiefOut(t *testing.T, hangsAt string) {
	thief, thaw := besideAThief(t, hangsAt)
	nodetest.Eventually(t, "the thief has tried for a while", func() bool {
		status := thief.Status()
		if len(status.Neighbors) > 0 {
			t.Fatal("it is in")
		}
		return status.Counters.SentDatagrams > 10
	})
	thaw()
	nodetest.Eventually(t, "it is told", func() bool { return isToldOfItsRevocation(thief) })
}
