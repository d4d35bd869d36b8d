package statuspage_test

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

var screenshots = flag.String("screenshots", "", "save a picture of each step in this folder")

const markup = `<img src=x onerror="document.title='ran'"><b>North</b>`

// phone is a browser tab with a small screen.
type phone struct {
	t   *testing.T
	ctx context.Context
}

func openPhone(t *testing.T) phone {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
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
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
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
	if *screenshots == "" {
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
	p.await(fmt.Sprintf(`document.querySelector(%q).value = "", true`, field))
	p.do(chromedp.SendKeys(field, text+"\r"))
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
	fleet.Self.Warnings = []fernmoor.Warning{{Code: "wrong_key", Explanation: "A peer uses another key.", NextStep: "Compare the key files."}}
	return fleet
}

func TestPageOnAPhone(t *testing.T) {
	p := openPhone(t)
	server := httptest.NewServer(api.Handler(api.Config{Directory: testFleet(), Token: func() string { return "secret" }}))
	defer server.Close()

	p.do(chromedp.Navigate(server.URL))
	p.sees("locked", "token-help", "needs its API token")
	p.enter("#token", "wrong")
	p.sees("refused", "token-help", "refused")
	p.enter("#token", "secret")
	p.sees("warning", "troubles", "Compare the key files.")
	p.sees("name", "self-about", markup)
	p.await(`[...document.querySelectorAll("#levels g")].map((g) => g.querySelectorAll("circle").length).join() === "5,3,2,1"`)

	for _, test := range []struct{ step, query, want string }{
		{"found", "0101:0000:0000:0007", markup},
		{"not-found", "ff", "Not found"},
		{"retry", "010200000000ffff", "being repaired"},
		{"bad-id", "<b>x</b>", "not a hex digit"},
		{"bad-prefix", "0101/16", "did you mean 0101000000000000/16"},
		{"partial", "0102000000000000/61", "7 gateways confirmed so far"},
		{"between", "0101000000000002 0101000000000004", "3 gateways, complete"},
		{"first-page", "0101000000000000/16", "The first 256 gateways"},
	} {
		p.enter("#query", test.query)
		p.sees(test.step, "result", test.want)
	}
	p.do(chromedp.Click(chromedp.CSS("#result button")))
	p.sees("last-page", "result", "300 gateways, complete")
	p.do(chromedp.Click(chromedp.CSS("#result a")))
	p.sees("linked", "result", "10.0.0.1:7470")

	server.Close()
	p.sees("outage", "health", "No answer")
}
