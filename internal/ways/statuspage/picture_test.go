package statuspage_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/profile"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// scripted is a directory whose pictures come from a real ledger, with the events that a test dictates.
type scripted struct {
	*directorytest.Fake
	notes *ledger.Watch
	clock *unpaused
}

func newScripted(fleet *directorytest.Fake) scripted {
	known := ledger.New()
	return scripted{fleet, known.Open([]fernmoor.Range{fernmoor.Prefix(0, 0)}), &unpaused{ledger: known, tickedAt: time.Now()}}
}

// unpaused gives a ledger every tick up to the present. It would take a stall of this machine for a pause of its agent, and blur its dates.
type unpaused struct {
	mu       sync.Mutex
	ledger   *ledger.Ledger
	tickedAt time.Time
}

func (u *unpaused) now() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	for ; u.tickedAt.Before(now); u.tickedAt = u.tickedAt.Add(ledger.TickEvery) {
		u.ledger.Tick(u.tickedAt)
	}
	return now
}

func (a *agent) script(fleet *directorytest.Fake) scripted {
	s := newScripted(fleet)
	s.tell(watch.Up, fleet.Members...)
	s.notes.Note(watch.Event{Kind: watch.Synced}, s.clock.now())
	a.handler.Store(new(api.Handler(api.Config{Directory: s})))
	return s
}

func (s scripted) tell(kind watch.Kind, peers ...fernmoor.Peer) {
	for _, peer := range peers {
		published, _ := profile.Profile(s.Profiles[peer.ID]).Encode()
		s.notes.Note(watch.Event{Kind: kind, Gateway: wire.Pointer(peer), Run: 1, Profile: alike.Of(published), Reason: watch.ReasonPower}, s.clock.now())
	}
}

func (s scripted) Picture(request fernmoor.PictureRequest) (fernmoor.Picture, error) {
	if err := request.Layout.Check(); err != nil {
		return fernmoor.Picture{}, err
	}
	s.notes.Search(func(fernmoor.Range) iter.Seq[fernmoor.ID] { return slices.Values([]fernmoor.ID{}) }, s.clock.now())
	return s.notes.Picture(request, s.clock.now())
}

func TestAResultFollowsItsPicture(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(testFleet())
	p.enter("#query", "0101000000000000/61")
	p.sees("live", "result-age", "updates by itself")
	p.await(green)

	asked, member := fleet.Pages.Load(), fleet.Members[6]
	fleet.tell(watch.Suspect, member)
	p.sees("suspect", "result", "Stopped answering at")
	fleet.tell(watch.Down, member)
	for _, want := range []string{"6 gateways reachable", "Lost power at", markup} {
		p.sees("dark", "result", want)
	}
	p.await("!" + green)
	fleet.tell(watch.Up, member)
	p.await(green)
	if polls := fleet.Pages.Load() - asked; polls > 0 {
		t.Errorf("the page asked for the range %d times beside its picture", polls)
	}

	// A stall of the browser loses ticks, so it does not count. The page also allows for its last round trip.
	a.frozen.Store(true)
	p.await(`window.freshMs = 0, setInterval(() => { if (!document.querySelector("#result.stale")) freshMs += 50; }, 50)`)
	p.await(`document.querySelector("#result.stale") && freshMs < 3000 + Math.max(0, ...performance.getEntriesByType("resource")
		.filter(({name, responseStatus}) => name.includes("v1/picture") && responseStatus === 200).slice(-2).map(({duration}) => duration))`)
	a.frozen.Store(false)
	p.await(green + ` && document.getElementById("result-age").innerText === "This updates by itself."`)
}

func TestAPictureKeepsItsLayoutAndNamesEachMistake(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(directorytest.NewFake(30, 20))
	fleet.tell(watch.Down, fleet.Members[80:101]...)
	p.enter("#query", "0100000000000000/8")
	p.sees("wide", "result", "The first 256")
	p.click("#watch-all")
	p.sees("picture", "result", "21 of 600 dark")
	p.await(`["good", "warn", "bad"].map((tone) => document.querySelectorAll(".cell." + tone).length).join() === "28,1,1"`)

	p.enter("#district-bits", "12")
	p.sees("districts", "result", "District 011")
	p.do(chromedp.Reload())
	p.sees("districts", "result", "0 of 300 dark")
	fleet.notes.Note(watch.Event{Kind: watch.Stale, Reason: "this gateway hears no other"}, time.Now())
	p.sees("stale-picture", "result", "hears no other")
	p.await("!" + green)
	p.click(".cell.bad")
	p.sees("dark-feeder", "result", "Feeder 010 5")

	fleet.notes.Note(watch.Event{Kind: watch.Synced}, time.Now())
	for _, test := range []struct{ query, want string }{
		{"watch 0101/16", "bits set past"},
		{"watch north", "No feeder called north"},
		{"watch 0102 0101", "swap"},
		{"watch 0101 0102", "asked for 0000000000000101"},
	} {
		p.enter("#query", test.query)
		p.sees("mistyped", "result", test.want)
	}
	p.click("#result .suggestion a")
	p.sees("meant", "result", "40 of 40 reachable")
	p.enter("#feeder-bits", "4")
	p.sees("bad-layout", "result", "the district's is no longer")
}

// openPicture follows a change to a plain fleet. Its status moves the tabs, which a click could miss.
func (p phone) openPicture() {
	p.t.Helper()
	p.sees("", "health", "Healthy")
	p.click("#to-picture")
}

// stormyFleet has 60,000 gateways in nine /16 districts of /32 feeders. A fifth of them are dark, most in one stretch.
func stormyFleet(a *agent) scripted {
	fleet, random := directorytest.NewFake(1, 2), rand.New(rand.NewPCG(1, 2))
	places := []string{"Ashgrove", "Bracken Hill", "Coldwater", "Dunmore Road", "Elmstead", "Foxley Works", "Gorse End"}
	fleet.Members = nil
	for district, thousands := range []int{5, 8, 7, 12, 4, 6, 5, 6, 7} {
		for feeder, end := 1, len(fleet.Members)+1000*thousands; len(fleet.Members) < end; feeder++ {
			for unit := range min(8+random.IntN(57), end-len(fleet.Members)) {
				id, n := fernmoor.ID((district+1)*0x1a3<<48|feeder<<32|unit+1), len(fleet.Members)
				fleet.Members = append(fleet.Members, fernmoor.Peer{ID: id, Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 7470)})
				fleet.Profiles[id] = fernmoor.Profile{Name: fmt.Sprintf("%s %d R%d", places[feeder%len(places)], feeder, unit+1)}
			}
		}
	}
	s := a.script(fleet)
	s.tell(watch.Down, fleet.Members[16000:27900]...)
	for i := range 100 {
		s.tell(watch.Down, fleet.Members[28000+97*i])
	}
	return s
}

func TestThePictureOfAWholeFleetLeadsToEachGateway(t *testing.T) {
	p, a := openPage(t)
	stormyFleet(a)
	p.openPicture()
	for _, want := range []string{"12,000 gateways dark", "48,000 of 60,000 reachable", "District 068c", "7,942 of 12,000 dark"} {
		p.sees("fleet", "result", want)
	}
	p.await(`document.querySelectorAll("*").length < 3000 && document.documentElement.scrollHeight < 5 * innerHeight`)
	p.do(chromedp.EmulateViewport(1600, 900))
	p.shoot("fleet-desk")
	p.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateScale(2)))
	p.click("[data-expand]")
	p.sees("all-dark-feeders", "result", "068c 0001 Bracken Hill 1")
	p.click(".district:nth-child(4) .dots")
	p.sees("district", "result", "7,942 gateways dark")
	p.click(".cell.bad")
	for _, want := range []string{"Feeder 068c 0001", "Bracken Hill 1 R1", "Lost power at"} {
		p.sees("feeder", "result", want)
	}
	p.click(".trail a")
	p.sees("fleet", "result", "12,000 gateways dark")
}

func TestTheLatestFeederStaysFirstAfterAGap(t *testing.T) {
	p, a := openPage(t)
	fleet := directorytest.NewFake(3, 1)
	s := newScripted(fleet)
	note := func(kind watch.Kind, member int, ago time.Duration) {
		s.notes.Note(watch.Event{Kind: kind, Gateway: wire.Pointer(fleet.Members[member]), Run: 1}, time.Now().Add(-ago))
	}
	for member, ago := range []time.Duration{3 * time.Hour, 2 * time.Hour, time.Hour} {
		note(watch.Up, member, ago)
		note(watch.Down, member, ago)
	}
	note(watch.Synced, 0, 0)
	a.handler.Store(new(api.Handler(api.Config{Directory: s})))
	p.await(`location.hash = "watch 0/0&district=8&feeder=16", true`)
	p.sees("", "result", "It went between")
	p.await(`[...document.querySelectorAll(".feeders .mono")].map((name) => name.innerText.slice(-1)).join() === "3,2,1"`)
}

func TestBackReturnsToThePlaceInALongList(t *testing.T) {
	p, a := openPage(t)
	fleet := stormyFleet(a)
	p.openPicture()
	p.sees("", "result", "12,000 gateways dark") // Until then, the button may move from under a click.
	p.click("[data-expand]")
	p.sees("", "result", "Show the latest only")
	p.leaveAndReturn(".feeders li:nth-child(150) a", "Lost power at", func() { fleet.tell(watch.Down, fleet.Members[50000:51000]...) })

	p.enter("#query", "01a3000000000000/16")
	p.sees("", "result", "The first 256")
	p.click("#more")
	p.sees("", "result", "The first 512")
	p.leaveAndReturn("#result tr:nth-child(400) a", "Show its status", func() {})
}

// leaveAndReturn follows a link to a view with some text, and expects Back to show the link where it was, with the focus.
func (p phone) leaveAndReturn(link chromedp.CSS, text string, meanwhile func()) {
	p.t.Helper()
	p.await(fmt.Sprintf(`((link) => link && (link.scrollIntoView({block: "center"}), window.left = {href: link.href, top: link.getBoundingClientRect().top}, scrollY > 0))(document.querySelector(%q))`, link))
	p.click(link)
	p.sees("", "result", text)
	meanwhile()
	p.goBack()
	p.await(`document.activeElement.href === left.href && Math.abs(document.activeElement.getBoundingClientRect().top - left.top) < 2`)
}

func TestARowDoesNotChangeUnderATap(t *testing.T) {
	p, _ := openPage(t)
	p.await(`import("./ui/dom.js").then(({html, redrawIfChanged}) => {
		const list = document.body.appendChild(html("div"));
		const show = (name) => (redrawIfChanged(list, name, () => [html("span", {}, name)]), list.innerText);
		show("first");
		list.firstChild.dispatchEvent(new PointerEvent("pointerdown", {bubbles: true}));
		const pressed = show("second");
		list.firstChild.click();
		window.shown = pressed + " " + show("second");
	}), true`)
	p.await(`window.shown === "first second"`)
}

// BenchmarkAWholeFleetOnAPhone slows the browser's processor to a quarter.
func BenchmarkAWholeFleetOnAPhone(b *testing.B) {
	p, a := signIn(b)
	fleet := stormyFleet(a)
	if _, err := chromedp.Call(p.ctx, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: 4}); err != nil {
		b.Fatal(err)
	}
	p.await(`window.longest = 0, new PerformanceObserver((tasks) => { longest = Math.max(longest, ...tasks.getEntries().map((t) => t.duration)); })
		.observe({type: "longtask"}), true`)
	var opening time.Duration
	for b.Loop() {
		p.await(`location.hash = "", !document.querySelector(".headline")`)
		start := time.Now()
		p.await(`location.hash = "watch 0/0", document.querySelector(".summary")?.innerText === "12,000 gateways dark"`)
		opening += time.Since(start)
		fleet.tell(watch.Down, fleet.Members[40000:52000]...)
		p.sees("", "result", "24,000 gateways dark")
		fleet.tell(watch.Up, fleet.Members[40000:52000]...)
	}
	longest, _ := chromedp.Run(p.ctx, chromedp.Evaluate[float64]("longest"))
	size, _ := chromedp.Run(p.ctx, chromedp.Evaluate[float64](`Math.max(...performance.getEntriesByType("resource").map((r) => r.transferSize))`))
	b.ReportMetric(float64(opening.Milliseconds())/float64(b.N), "ms-to-open")
	b.ReportMetric(longest, "ms-longest-task")
	b.ReportMetric(size, "B-largest-answer")
}
