package statuspage_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// namedFleet has districts 01 to 06 of three feeders, the first with some names. Each has a recloser and a switch.
func namedFleet(names ...string) *directorytest.Fake {
	fleet := directorytest.NewFake(1, 36)
	for i := range fleet.Members {
		fleet.Members[i].ID = fernmoor.ID((1+i/6)<<56 | (1+i/2%3)<<48 | (1 + i%2))
		if i/2 < len(names) {
			fleet.Profiles[fleet.Members[i].ID] = fernmoor.Profile{Name: names[i/2] + []string{" recloser", " switch"}[i%2]}
		}
	}
	return fleet
}

// find starts from an empty result, so that what it waits for is new.
func (p phone) find(typed, want string) {
	p.t.Helper()
	p.await(`location.hash = location.hash.replace(/^#[^&]*/, "#"), !document.getElementById("result").innerText`)
	p.enter("#query", typed)
	p.sees("", "result", want)
}

func (p phone) hide(hidden bool) {
	p.t.Helper()
	p.await(fmt.Sprintf(`Object.defineProperty(document, "hidden", {value: %t, configurable: true}), document.dispatchEvent(new Event("visibilitychange"))`, hidden))
}

// hold keeps the requests for some paths waiting until it is released, and then serves them even if their callers have gone.
func (a *agent) hold(t *testing.T, paths ...string) (release func()) {
	handler, held := *a.handler.Load(), new(atomic.Bool)
	held.Store(true)
	a.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, path := range paths {
			for strings.HasPrefix(r.URL.Path, path) && held.Load() {
				time.Sleep(10 * time.Millisecond)
			}
		}
		handler.ServeHTTP(w, r)
	}))))
	release = func() { held.Store(false) }
	t.Cleanup(release)
	return release
}

func TestANameThatThePictureShowsComesBeforeAnyOtherReading(t *testing.T) {
	p, a := openPage(t)
	names := []string{"Feeder 05", "F13", "Ede", "Watch Hill", "Status Lane"}
	fleet := a.script(namedFleet(names...))
	fleet.tell(watch.Down, fleet.Members[:10]...)
	// No picture has been opened in this tab, but the agent watches the fleet.
	for _, name := range names {
		p.find(name, name+" recloser")
		p.sees("", "result", "2 gateways dark")
	}
	p.find("Feeder 03", "6 places have that name")
	p.find("Feeder 04", "No feeder called Feeder 04")
	p.find("Feeder 02 03", "Feeder 02 03")
	p.await(`location.hash = "", true`)
	p.find("District 07", "No gateway is known here")
	p.click(".trail a")
	p.await(`!location.hash.includes("&")`)
	p.sees("", "result", "5 of 18 feeders dark")
}

func TestANameIsMatchedAgainstTheWholeFleetAfterAReload(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(namedFleet("Feeder 03"))
	fleet.tell(watch.Down, fleet.Members[:2]...)
	p.find("Feeder 03", "2 gateways dark")
	p.find("Feeder 02 03", "No gateway is dark")
	p.do(chromedp.Reload())
	p.sees("", "result", "No gateway is dark")
	p.find("Feeder 03", "2 gateways dark")
}

// unwatching draws pictures, and watches no range of its own accord.
type unwatching struct{ scripted }

func (unwatching) OutagePage(fernmoor.ID, int, ...fernmoor.Range) fernmoor.Outage {
	return fernmoor.Outage{Watched: []fernmoor.Span{}}
}

func (unwatching) Find(request fernmoor.FindRequest) (fernmoor.Matches, error) {
	return (&directorytest.Fake{Full: true}).Find(request)
}

func TestANameOpensNothingByItselfWherePartOfTheFleetIsKnown(t *testing.T) {
	p, a := openPage(t)
	a.handler.Store(new(api.Handler(api.Config{Directory: unwatching{a.script(namedFleet("Feeder 03", "F13"))}})))
	p.find("F13", "No feeder called F13")
	p.sees("short-name", "result", "Nor is a gateway with that id")
	p.await(`!document.querySelector("#result .bad")`)
	p.find("watch 0200000000000000/8", "No gateway is dark")
	p.find("Feeder 03", "Check that this is the place")
	p.shoot("partly-known")
}

func TestADeadFeedersListKeepsItsLastAddresses(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(namedFleet("Mill"))
	fleet.tell(watch.Down, fleet.Members[:2]...)
	for _, query := range []string{"0101000000000000/16", "watch 0101000000000000/16"} {
		p.find(query, "Mill switch")
		p.sees("last-addresses", "result", "Last at "+fleet.Members[1].Address.String())
	}
}

func TestANameThatIsOnlySpelledLeavesTheLayoutAlone(t *testing.T) {
	p, _ := openPage(t)
	for _, name := range []string{"Feeder 01 01", "District 010"} {
		p.find(name, "limit of watches")
		p.await(`!location.hash.includes("&")`)
	}
	p.find("Feeder 01", "No feeder called")
	p.find("01010000 0101ffff", "This was read as one id")
	p.click("#result .suggestion a")
	p.sees("", "result", "No gateway is reachable")
}

func TestAResultFromBeforeTheTabWasHiddenIsGrayUntilTheNewOne(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(namedFleet())
	dead := fleet.Members[3]
	p.find(dead.ID.String(), "Found")
	p.sees("", "result-age", "updates by itself")
	p.hide(true)
	p.await(`(window.hiddenAt ??= Date.now()) < Date.now() - 4000`)
	after := namedFleet()
	after.Remove(dead.ID)
	fleet.tell(watch.Down, dead)
	a.handler.Store(new(api.Handler(api.Config{Directory: scripted{after, fleet.notes, fleet.clock}})))
	release := a.hold(t, "/v1/gateways")
	p.await(`new MutationObserver(() => {
		window.wrong ||= !!(` + green + `) || !!document.getElementById("outage").innerText;
	}).observe(document, {subtree: true, childList: true, attributes: true}), true`)
	p.hide(false)
	p.await(`(window.shownAt ??= Date.now()) < Date.now() - 1500`)
	release()
	p.sees("", "result", "Not found")
	p.await(`window.wrong === false`)
}

func TestADenialFollowsTheMarkOfItsPicture(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(namedFleet())
	p.find("00000000000000ff", "Not found")
	p.sees("", "result-age", "updates by itself")
	p.await(`(window.foundAt ??= Date.now()) < Date.now() - 2500`) // It asks once more when its picture has come.
	for _, cutOff := range []bool{true, false} {
		side := namedFleet()
		side.Partitioned = cutOff
		a.handler.Store(new(api.Handler(api.Config{Directory: scripted{side, fleet.notes, fleet.clock}})))
		fleet.notes.Note(watch.Event{Kind: watch.Synced, Partitioned: cutOff}, time.Now())
		p.await(fmt.Sprintf(`document.querySelector("#result:not(.stale)")?.innerText.includes("Cut off") === %t`, cutOff))
	}
}

// retiring is a directory with one dark gateway, whose retirement ends as a test says.
type retiring struct {
	scripted

	count   int
	err     error
	retired *atomic.Bool
}

func (r retiring) RetireUnless(fernmoor.Range, func() bool) (int, error) {
	r.retired.Store(r.count > 0)
	return r.count, r.err
}

func (r retiring) RetiredPage(fernmoor.ID, int, ...fernmoor.Range) fernmoor.Retirements {
	if !r.retired.Load() {
		return fernmoor.Retirements{Retired: []fernmoor.Dark{}}
	}
	return fernmoor.Retirements{Retired: r.OutagePage(0, 1).Dark}
}

func TestARetirementSaysWhatHappened(t *testing.T) {
	p, a := openPage(t)
	members := namedFleet()
	fleet, dark := a.script(members), members.Members[3]
	fleet.tell(watch.Down, dark)
	members.Silence(dark.ID)
	proxy := func(direct http.Handler) http.Handler { return direct }
	retire := func(count int, err error, held ...string) (release func()) {
		directory := retiring{fleet, count, err, new(atomic.Bool)}
		a.handler.Store(new(proxy(api.Handler(api.Config{Directory: directory, Token: func() string { return "secret" }}))))
		p.find(dark.ID.String(), "Retire it")
		release = a.hold(t, held...)
		p.click("[data-change]")
		p.click("#change-confirm")
		return release
	}
	retire(0, nil)
	p.sees("", "change-problem", "Nothing was retired")
	p.click("#change-cancel")

	retire(1, errors.New("the change is made, but a restart may undo it"))
	p.sees("", "change-problem", "The gateway says: the change is made")
	p.click("#change-cancel")
	p.sees("", "change-outcome", dark.ID.String()+" is retired")

	retire(1, &fernmoor.RetryError{Reason: "no other machine has confirmed it", Taken: true})
	p.sees("", "change-outcome", "Retired 1 gateway, but that is not confirmed")

	// The agent drops a change that the page has given up.
	release := retire(1, nil, "/v1/")
	p.sees("", "change-problem", "may still be made")
	release()
	p.sees("", "change-outcome", dark.ID.String()+" is not retired")

	// It cannot behind a proxy that keeps its connection.
	proxy = func(direct http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			direct.ServeHTTP(w, r.WithContext(context.WithoutCancel(r.Context())))
		})
	}
	release = retire(1, nil, "/v1/")
	p.sees("", "change-problem", "may still be made")
	p.click("#change-cancel")
	p.sees("retire-open", "change-outcome", "may still be made")
	release()
	p.sees("", "change-outcome", dark.ID.String()+" is retired")

	// A dialog that was left open must not go on saying that the outcome is not known.
	release = retire(1, nil, "/v1/")
	p.sees("", "change-problem", "may still be made")
	release()
	p.sees("", "change-outcome", dark.ID.String()+" is retired")
	p.await(`!document.body.innerText.includes("may still be made")`)
}

// recorded has its first silent gateway retired, and the others stopped.
type recorded struct{ *directorytest.Fake }

func (r recorded) RetiredPage(fernmoor.ID, int, ...fernmoor.Range) fernmoor.Retirements {
	return fernmoor.Retirements{Retired: r.Fake.OutagePage(0, 1).Dark}
}

func (r recorded) OutagePage(_ fernmoor.ID, limit int, _ ...fernmoor.Range) fernmoor.Outage {
	outage := r.Fake.OutagePage(r.Silent[1].ID, limit)
	for i := range outage.Dark {
		outage.Dark[i].Reason = "left"
	}
	return outage
}

func TestALongListSaysWhatAFeedersPictureWould(t *testing.T) {
	p, a := openPage(t)
	fleet := directorytest.NewFake(2, 200)
	fleet.Silence(directorytest.FeederID(1, 3), directorytest.FeederID(1, 9), directorytest.FeederID(2, 150))
	fleet.Clone(directorytest.FeederID(1, 1))
	a.handler.Store(new(api.Handler(api.Config{Directory: recorded{fleet}})))
	p.find("0/0", "1 gateway dark or not answering")
	p.click("#more")
	p.sees("", "result", "2 gateways dark or not answering")
	if text := p.text("#result"); strings.Count(text, "Stopped at") != 2 || strings.Contains(text, "silent") {
		t.Errorf("got %.600s", text)
	}
	for _, query := range []string{"0101000000000001", "status 0101000000000001"} {
		p.find(query, "Two gateways use one id")
		p.sees("", "result", "10.9.9.9")
	}
}

func TestAWidePictureNamesTheFeedersWithTwins(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(directorytest.NewFake(3, 100))
	p.openPicture()
	p.sees("", "result", "300 of 300 reachable")
	twinned := fleet.Members[150]
	fleet.notes.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer(twinned), Run: 1, Twin: fleet.Members[0].Address}, time.Now())
	p.sees("wide-twins", "result", "Two gateways use one id")
	p.click(".lists .suggestion a")
	p.sees("", "result", twinned.Address.String())
}

func TestTheTitleHasNoOldCountAndANameTurnsNothingAround(t *testing.T) {
	p, a := openPage(t)
	members := namedFleet()
	members.Self.Name = "North\u2069\u202e"
	fleet := a.script(members)
	fleet.tell(watch.Down, members.Members[3])
	const counted = `document.title.includes("1 gateway dark")`
	p.do(chromedp.Reload())
	p.click("#to-picture")
	p.await(counted)
	// The address begins with 1 and ends with 0.
	p.await(`((text) => {
		const leftOf = (i, range = new Range()) => (range.setStart(text, i), range.setEnd(text, i + 1), range.getBoundingClientRect().left);
		return leftOf(text.data.indexOf("10.0")) < leftOf(text.length - 1);
	})(document.getElementById("self-about").lastChild)`)

	a.broken.Store(new("/v1/"))
	p.await("!" + counted)
	a.broken.Store(nil)
	p.await(counted)
	a.handler.Store(new(api.Handler(api.Config{Directory: fleet, Token: func() string { return "another" }})))
	p.sees("", "token-help", "refused")
	p.await("!" + counted)
}

// allRetired has each of its silent gateways retired.
type allRetired struct{ *directorytest.Fake }

func (r allRetired) RetiredPage(start fernmoor.ID, limit int, _ ...fernmoor.Range) fernmoor.Retirements {
	page := r.OutagePage(start, limit)
	return fernmoor.Retirements{Retired: page.Dark, Next: page.Next}
}

func TestALongListOfTheRetiredOffersNoPageOfTheLiving(t *testing.T) {
	p, a := openPage(t)
	fleet := directorytest.NewFake(1, 3)
	for id := range fernmoor.ID(5000) {
		fleet.Silent = append(fleet.Silent, fernmoor.Peer{ID: id + 1})
	}
	a.handler.Store(new(api.Handler(api.Config{Directory: allRetired{fleet}, Token: func() string { return "secret" }})))
	p.find("retired 0/0", "Ask for a narrower range")
	p.await(`document.getElementById("result").innerText.includes("Over") && document.getElementById("more").hidden`)
}
