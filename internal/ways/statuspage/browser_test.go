package statuspage_test

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

var screenshots = flag.String("screenshots", "", "save a picture of each step in this folder")

const markup = `<img src=x onerror="document.title='ran'"><b>North</b>`

// phone is a browser tab with a small screen.
type phone struct {
	t   testing.TB
	ctx context.Context
}

// openPhone trusts the certificate with the key that has this hash.
func openPhone(t testing.TB, trustedKey string) phone {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("ignore-certificate-errors-spki-list", trustedKey),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 127.9.*"),
	})...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	p := phone{t, ctx}
	p.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateScale(2)))
	return p
}

func (p phone) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

func (p phone) await(condition string) {
	p.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		// The page forbids eval, which the library's own polling needs.
		met, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](
			"new Promise(requestAnimationFrame).then(() => !!("+condition+"))", chromedp.EvalAwaitPromise))
		if err != nil {
			p.t.Fatal(err)
		}
		if met {
			return
		}
	}
	text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
	p.t.Fatalf("never true: %s\nThe page says:\n%s", condition, text)
}

// sees waits for visible text, and checks that the page then fits the screen and holds no planted element.
func (p phone) sees(step, id, text string) {
	p.t.Helper()
	p.await(fmt.Sprintf("document.getElementById(%q).checkVisibility() && document.getElementById(%[1]q).innerText.includes(%q)", id, text))
	p.await(`document.documentElement.scrollWidth <= 360 && !document.querySelector("img, b")`)
	p.shoot(step)
}

func (p phone) shoot(step string) {
	p.t.Helper()
	if *screenshots == "" || step == "" {
		return
	}
	picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, step+".png"), picture, 0o644)
	}
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p phone) enter(field chromedp.CSS, text string) {
	p.t.Helper()
	p.awaitUncovered(field)
	p.await(fmt.Sprintf(`document.querySelector(%q).value = "", true`, field))
	p.do(chromedp.SendKeys(field, text+"\r"))
}

func (p phone) click(target chromedp.CSS) {
	p.t.Helper()
	p.awaitUncovered(target)
	p.do(chromedp.Click(target))
}

// awaitUncovered waits until no dialog lies over an element. The page behind it may show a change before the request that made it has ended.
func (p phone) awaitUncovered(target chromedp.CSS) {
	p.t.Helper()
	p.await(fmt.Sprintf(`((dialog) => !dialog?.checkVisibility() || dialog.contains(document.querySelector(%q)))(document.getElementById("change"))`, target))
}

func (p phone) text(selector string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector)))
	if err != nil {
		p.t.Fatal(err)
	}
	return text
}

// onEachPage runs a script now, and before those of each page that the tab loads.
func (p phone) onEachPage(script string) {
	p.t.Helper()
	params := page.AddScriptToEvaluateOnNewDocumentParams{Source: script, RunImmediately: new(true)}
	if _, err := chromedp.Call(p.ctx, page.AddScriptToEvaluateOnNewDocument, params); err != nil {
		p.t.Fatal(err)
	}
}

func testFleet() *directorytest.Fake {
	fleet := directorytest.NewFake(2, 300)
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(directorytest.FeederID(2, 1), 16)}
	fleet.Profiles[directorytest.FeederID(1, 7)] = fernmoor.Profile{Name: markup, Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{markup}}
	fleet.Self.ID, fleet.Self.Name, fleet.Self.Neighbors = fleet.Members[4].ID, markup, nil
	for i, level := range map[int]int{0: 2, 2: 1, 3: 0, 5: 0, 6: 0, 7: 3} {
		fleet.Self.Neighbors = append(fleet.Self.Neighbors, fernmoor.Neighbor{Peer: fleet.Members[i], Level: level})
	}
	slices.SortFunc(fleet.Self.Neighbors, func(a, b fernmoor.Neighbor) int { return a.Address.Compare(b.Address) })
	fleet.Self.Lost, fleet.Self.Received = 3, fernmoor.Traffic{Datagrams: 1187, Bytes: 97035}
	fleet.Self.Warnings = []fernmoor.Warning{{Code: "wrong_key", Explanation: "A peer uses another key.", NextStep: "Compare the key files."}}
	return fleet
}

// agent serves a fleet over TLS. A test can swap the fleet, or break some paths.
type agent struct {
	*httptest.Server
	handler atomic.Pointer[http.Handler]
	// broken, if set, is the start of the paths that get no answer. Frozen ones hang, and others fail at once.
	broken atomic.Pointer[string]
	frozen atomic.Bool
}

func (a *agent) serve(fleet *directorytest.Fake) {
	a.handler.Store(new(api.Handler(api.Config{Directory: fleet, Token: func() string { return "secret" }})))
}

func (a *agent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	for a.frozen.Load() && r.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if broken := a.broken.Load(); broken != nil && strings.HasPrefix(r.URL.Path, *broken) {
		panic(http.ErrAbortHandler)
	}
	(*a.handler.Load()).ServeHTTP(freezable{w, a}, r)
}

// freezable loses what is written while the agent is frozen.
type freezable struct {
	http.ResponseWriter
	agent *agent
}

func (f freezable) Unwrap() http.ResponseWriter { return f.ResponseWriter }

func (f freezable) Write(text []byte) (int, error) {
	if f.agent.frozen.Load() {
		return len(text), nil
	}
	return f.ResponseWriter.Write(text)
}

func openPage(t *testing.T) (phone, *agent) {
	t.Parallel()
	return signIn(t)
}

func signIn(t testing.TB) (phone, *agent) {
	a := &agent{}
	polled := testFleet()
	polled.Full = true
	a.serve(polled)
	a.Server = httptest.NewTLSServer(a)
	t.Cleanup(a.Close)
	key := sha256.Sum256(a.Certificate().RawSubjectPublicKeyInfo)
	p := openPhone(t, base64.StdEncoding.EncodeToString(key[:]))
	// Phones of 2021 lack these.
	p.onEachPage(`delete Map.groupBy; delete Object.groupBy; delete AbortSignal.timeout; delete Array.prototype.at; delete Array.prototype.toSorted`)
	p.do(chromedp.Navigate(a.URL))
	p.sees("locked", "token-help", "needs its API token")
	p.enter("#token", "wrong")
	p.sees("refused", "token-help", "refused")
	p.enter("#token", "secret")
	p.sees("warning", "troubles", "Compare the key files.")
	return p, a
}

const green = `document.querySelector("#result:not(.stale) .good")`

func TestPageOnAPhone(t *testing.T) {
	p, _ := openPage(t)
	p.sees("name", "self-about", markup)
	for _, fact := range []string{"1.2.3", "0123abcd", "3 silent neighbors", "1,187 datagrams", "about 600 gateways"} {
		p.sees("facts", "content", fact)
	}
	p.await(`[...document.querySelectorAll("#levels g")].map((g) => g.querySelectorAll("circle").length).join() === "5,3,2,1"`)

	for _, test := range []struct{ step, query, want string }{
		{"found", "0101:0000:0000:0007", markup},
		{"not-found", "00000000000000ff", "Not found"},
		{"groups", "0101 0000 0000 0004", "10.0.0.4:7470"},
		{"halves", "01010000 00000003", "10.0.0.3:7470"},
		{"retry", "010200000000ffff", "being repaired"},
		{"bad-id", "<b>x</b>", "not a hex digit"},
		{"partial", "0102000000000000 / 61", "7 gateways confirmed so far"},
		{"between", "0101000000000002 0101000000000004", "3 gateways reachable from here"},
		{"between-groups", "0101 0000 0000 0002 0101 0000 0000 0005", "4 gateways reachable from here"},
		{"empty", "0103000000000000/16", "No gateway is reachable from here"},
	} {
		p.enter("#query", test.query)
		p.sees(test.step, "result", test.want)
	}
	p.await("!" + green)
	for query, want := range map[string]string{"0101/16": "bits set past", "0101": "asked for 0000000000000101", "0101 0101": "to 0000000000000101"} {
		p.enter("#query", query)
		p.sees("suggestion", "result", want)
		p.click("#result .suggestion a")
		p.sees("first-page", "result", "The first 256 gateways")
	}
	p.click("#more")
	p.sees("last-page", "result", "300 gateways reachable from here")
	p.click("#result a")
	p.sees("linked", "result", "Show its status")
	p.click("#result .suggestion a")
	p.sees("far-status", "result", "Needs attention")
}

func TestResultsAreAskedAgainIfWatchesAreRefusedAndErrorsClear(t *testing.T) {
	p, a := openPage(t)
	p.enter("#query", "0101000000000000/61")
	p.sees("whole", "result", "7 gateways reachable from here")
	p.sees("age", "result-age", "As of 1 s ago")
	p.await(green)

	storm := testFleet()
	storm.Full = true
	storm.Silence(directorytest.FeederID(1, 2))
	storm.Remove(directorytest.FeederID(1, 3))
	storm.Clone(directorytest.FeederID(1, 4))
	storm.Partitioned, storm.Self.Warnings = true, []fernmoor.Warning{{Code: "partitioned", Explanation: "Less than half."}}
	a.serve(storm)
	for _, want := range []string{"5 gateways reachable", "1 gateway dark or not answering", "Went silent at", "1 gateway dropped out", "only for its own side", "10.9.9.9"} {
		p.sees("storm", "result", want)
	}
	p.sees("storm", "health", "Cut off")
	p.await("!" + green)

	storm = testFleet()
	storm.Full = true
	a.serve(storm)
	a.broken.Store(new("/v1/gateways"))
	p.enter("#query", "0101000000000000/16")
	p.sees("unasked", "result-problem", "The gateway that serves this page did not answer")
	a.broken.Store(nil)
	p.await(green + ` && !document.getElementById("result-problem").innerText`)

	a.broken.Store(new("/v1/gateways"))
	p.click("#more")
	p.await(`(box => box.height > 0 && box.top >= 0 && box.bottom <= innerHeight + 1)(document.getElementById("more-problem").getBoundingClientRect())`)
	a.broken.Store(nil)

	a.frozen.Store(true)
	p.sees("frozen", "health", "No answer")
	p.await("!" + green)
	a.frozen.Store(false)
	p.await(green + ` && !document.getElementById("outage").innerText`)
}

func TestAPageThatCannotStartSaysWhy(t *testing.T) {
	p, a := openPage(t)
	p.await(`!document.getElementById("unsupported")`)
	a.broken.Store(new("/ui/picture.js"))
	p.do(chromedp.Reload())
	p.sees("unsupported", "unsupported", "a browser from 2021")
}
