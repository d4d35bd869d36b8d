package forward_test

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/store"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/forward"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

var seeds = flag.Uint64("seeds", 20, "how many random histories to forward")

var epochField = regexp.MustCompile(`"epoch":"\w*"`)

// agent has a history that may be trimmed or restored. Each stream breaks at its end.
type agent struct {
	mu     sync.Mutex
	events []fernmoor.StoredEvent
	tag    uint32
}

func (a *agent) History(ctx context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error] {
	a.mu.Lock()
	defer a.mu.Unlock()
	if request.After == (store.Cursor{}).String() {
		request.After = ""
	}
	return (&directorytest.Fake{Stored: a.events}).History(ctx, request)
}

func (a *agent) set(events []fernmoor.StoredEvent) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.events = events
}

func (a *agent) add(kind fernmoor.EventKind, id fernmoor.ID) {
	var last store.Cursor
	if len(a.events) > 0 {
		last, _ = store.ParseCursor(a.events[len(a.events)-1].Cursor)
	}
	e := fernmoor.StoredEvent{Cursor: store.Cursor{Number: last.Number + 1, Tag: a.tag}.String(), Kind: kind}
	e.Gateway.ID = id
	a.set(append(slices.Clip(a.events), e))
}

func (a *agent) reopen(events []fernmoor.StoredEvent) {
	a.set(events)
	a.tag++
	a.add(fernmoor.EventGap, 0)
}

func file(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func configFor(t *testing.T, source *agent, url string) forward.Config {
	source.reopen(nil)
	return forward.Config{Source: source, Target: forward.Target{URL: url}, StateFile: filepath.Join(t.TempDir(), "place"), Log: slog.New(slog.DiscardHandler)}
}

func start(t *testing.T, config forward.Config) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := forward.Run(ctx, config); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

// flakyHook fails now and then, before it has taken a message or after.
func flakyHook(t *testing.T, consumer *forwardtest.Consumer) string {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		count := requests.Add(1)
		if body, err := io.ReadAll(r.Body); count%29 == 0 || err != nil {
			http.Redirect(w, r, "/login", http.StatusFound)
		} else if consumer.Take(body); count%37 == 0 {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestNothingIsLostOrOutOfOrderThroughCrashesAndRestores(t *testing.T) {
	var plays sync.WaitGroup // They mostly wait.
	for seed := range *seeds {
		plays.Go(func() { t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, rand.New(rand.NewPCG(seed, 0))) }) })
	}
	plays.Wait()
}

func play(t *testing.T, random *rand.Rand) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	stop, backups := start(t, config), [][]fernmoor.StoredEvent{nil}
	kinds := []fernmoor.EventKind{fernmoor.EventDown, fernmoor.EventDown, fernmoor.EventUp, fernmoor.EventRetired, fernmoor.EventUnretired, fernmoor.EventUnlisted}
	for range 200 {
		switch time.Sleep(10 * time.Millisecond); random.IntN(20) {
		case 0:
			backups = append(backups, source.events)
		case 1:
			source.reopen(backups[random.IntN(len(backups))])
		case 2: // A crash saves nothing, but an epoch is saved before it is used.
			saved, _ := os.ReadFile(config.StateFile)
			stop()
			if last, _ := os.ReadFile(config.StateFile); bytes.Equal(epochField.Find(last), epochField.Find(saved)) {
				config.StateFile = file(t, string(saved))
			}
			stop = start(t, config)
		default:
			source.add(kinds[random.IntN(len(kinds))], fernmoor.ID(random.IntN(8)))
		}
	}
	defer func() { t.Log(consumer.Lacks(source.events)) }()
	nodetest.Eventually(t, "the consumer has it all", func() bool { return consumer.Lacks(source.events) == nil })
}

func awaitStory(t *testing.T, consumer *forwardtest.Consumer, want string) {
	t.Helper()
	var story []string
	nodetest.Eventually(t, "the consumer has "+want, func() bool {
		messages, _, _ := consumer.Messages()
		story = nil
		for _, m := range messages {
			story = append(story, fmt.Sprintf("%s%s%s%d", map[bool]string{true: "="}[m.Restated], m.Reason, m.Kind, uint64(m.Gateway.ID)))
		}
		return len(story) >= len(strings.Fields(want))
	})
	if got := strings.Join(story, " "); got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}

func TestAResetRaisesNoOldAlarm(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	source.add(fernmoor.EventDown, 1)
	source.add(fernmoor.EventDown, 2)
	source.add(fernmoor.EventUp, 1)
	config.FromNow = true
	stop, story, backup := start(t, config), "resetgap0 =down2", source.events
	awaitStory(t, consumer, story)

	source.reopen(backup)
	source.add(fernmoor.EventDown, 3)
	story += " gap0 down3"
	awaitStory(t, consumer, story)
	source.reopen(backup)
	story += " resetgap0 =down2 gap0"
	awaitStory(t, consumer, story)

	stop()
	source.add(fernmoor.EventDown, 4)
	source.add(fernmoor.EventDown, 5)
	source.set(source.events[len(source.events)-1:])
	start(t, config)
	awaitStory(t, consumer, story+" resetgap0 down5")
}

func TestARestoreIsNoticedThoughACrashHasLeftThePlaceBeforeIt(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	stop, backup := start(t, config), source.events
	var saved []byte
	nodetest.Eventually(t, "the place is saved", func() bool {
		saved, _ = os.ReadFile(config.StateFile)
		return bytes.Contains(saved, []byte(backup[0].Cursor))
	})
	source.add(fernmoor.EventDown, 1)
	awaitStory(t, consumer, "resetgap0 gap0 down1")
	stop()
	source.reopen(backup)
	config.StateFile = file(t, string(saved))
	start(t, config)
	awaitStory(t, consumer, "resetgap0 gap0 down1 resetgap0 gap0")
}

func TestAWebhookGetsASignatureAndATokenOverTLS(t *testing.T) {
	const secret = "whsec_c2VjcmV0IG9mIGEgdGVzdA=="
	verifier, _ := webhooks.NewWebhook(secret)
	consumer := new(forwardtest.Consumer)
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if err := verifier.Verify(body, r.Header); err != nil || r.Header.Get("Authorization") != "Bearer word" {
			t.Errorf("%v, with %v", err, r.Header)
		}
		consumer.Take(body)
	}))
	t.Cleanup(server.Close)
	config := configFor(t, new(agent), server.URL)
	config.Target.SecretFile, config.Target.PasswordFile = file(t, secret+"\n"), file(t, "\ufeffword\r\n")
	config.Target.CAFile = file(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	start(t, config)
	awaitStory(t, consumer, "resetgap0 gap0")
	if err := forward.Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "another forwarder") {
		t.Errorf("a second on the same file: %v", err)
	}
}

func TestBadSettingsAreRefusedAtOnceAndShowNoSecret(t *testing.T) {
	secret := file(t, "hush hush")
	for _, c := range []struct {
		target        forward.Target
		state, reason string
	}{
		{target: forward.Target{URL: "127.0.0.1:1/hush"}, reason: "must be a URL"},
		{target: forward.Target{URL: "mqtt://user:hush@127.0.0.1:1/t"}, reason: "in a file"},
		{target: forward.Target{URL: "mqtt://127.0.0.1:1"}, reason: "topic"},
		{target: forward.Target{URL: "mqtt://127.0.0.1:1/a/#"}, reason: "wildcard"},
		{target: forward.Target{URL: "mqtt://127.0.0.1:1/a/+/b"}, reason: "wildcard"},
		{target: forward.Target{URL: "mqtt://127.0.0.1:1/t", SecretFile: secret}, reason: "signed"},
		{target: forward.Target{URL: "http://127.0.0.1:1", SecretFile: secret}, reason: "base64"},
		{target: forward.Target{URL: "http://127.0.0.1:1", CAFile: secret}, reason: "no TLS"},
		{target: forward.Target{URL: "http://hook.invalid", PasswordFile: secret}, reason: "in the clear"},
		{target: forward.Target{URL: "http://127.0.0.1:1"}, state: "hush", reason: "damaged"},
		{target: forward.Target{URL: "http://127.0.0.1:1"}, state: `{"ranges":[{"from":"1","to":"2"}]}`, reason: "other ranges"},
	} {
		// With no source, it could not get as far as to send anything.
		config := forward.Config{Target: c.target, StateFile: file(t, c.state)}
		err := forward.Run(t.Context(), config)
		if left, _ := os.ReadFile(config.StateFile); !errors.Is(err, fernmoor.ErrInvalid) || !strings.Contains(err.Error(), c.reason) || strings.Contains(err.Error(), "hush") || string(left) != c.state {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
