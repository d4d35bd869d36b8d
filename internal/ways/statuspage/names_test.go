package statuspage_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/ways/api"
)

func TestAShownNameIsFoundAfterAReloadAndAsAPhoneTypesIt(t *testing.T) {
	p, a := openPage(t)
	a.handler.Store(new(api.Handler(api.Config{Directory: unwatching{a.script(namedFleet("St Mary's", "F13"))}})))
	p.find("01 02 F13", "F13 recloser")
	p.find("watch 0/0", "36 of 36")
	p.find("watch 0201000000000000/16", "2 of 2")
	p.do(chromedp.Reload())
	p.find("St Mary’s", "Feeder 01 01")
	p.click("#result .suggestion a")
	p.sees("", "result", "St Mary's recloser")
}

func TestNoAddressOfATwinLooksPlain(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(namedFleet())
	twin := fleet.Members[0]
	fleet.notes.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer(twin), Run: 1, Twin: netip.MustParseAddrPort("10.9.9.9:7470")}, time.Now())
	for _, query := range []string{"watch 0101000000000000/16", "0101000000000000/16"} {
		p.find(query, "Two gateways use this id")
		p.await(`!` + green + ` && document.getElementById("result").innerText.split("` + twin.Address.String() + `").length === 2`)
	}
}

func TestAPageThatLoadsSlowlyDoesNotAskForJavaScript(t *testing.T) {
	p, a := openPage(t)
	release := a.hold(t, "/ui/picture.js")
	p.await(`window.slow = open("/", "_blank", "popup"), true`)
	p.await(`slow.document.getElementById("unsupported") && slow.performance.now() > 2500`)
	p.await(`!slow.document.body.innerText.includes("JavaScript")`)
	release()
	p.await(`!slow.document.getElementById("unsupported")`)
}

// partlyWatching watches the ranges that a test gives it.
type partlyWatching struct {
	scripted
	watched *atomic.Pointer[[]fernmoor.Span]
}

func (d partlyWatching) OutagePage(fernmoor.ID, int, ...fernmoor.Range) fernmoor.Outage {
	return fernmoor.Outage{Watched: *d.watched.Load()}
}

func (d partlyWatching) Find(request fernmoor.FindRequest) (fernmoor.Matches, error) {
	if len(*d.watched.Load()) == 0 {
		return unwatching{}.Find(request)
	}
	return d.scripted.Find(request)
}

func (a *agent) watchPartly(names ...string) (keep func(...fernmoor.Range)) {
	d := partlyWatching{a.script(namedFleet(names...)), new(atomic.Pointer[[]fernmoor.Span])}
	keep = func(ranges ...fernmoor.Range) {
		spans := []fernmoor.Span{}
		for _, r := range ranges {
			spans = append(spans, fernmoor.Span(r))
		}
		d.watched.Store(&spans)
	}
	keep()
	a.handler.Store(new(api.Handler(api.Config{Directory: d})))
	return keep
}

func TestANameIsFoundInANarrowPictureThatTheAgentKeeps(t *testing.T) {
	p, a := openPage(t)
	a.watchPartly("Mill", "Quarry")(fernmoor.Prefix(0x0101<<48, 16), fernmoor.Prefix(0x0102<<48, 16))
	p.find("Quarry", "Check that this is the place")
	p.click("#result .suggestion a")
	p.sees("", "result", "Quarry recloser")
}

func TestANameThatIsAskedForBeforeThePictureHasBegunIsFoundLater(t *testing.T) {
	p, a := openPage(t)
	keep := a.watchPartly("Mill", "Quarry 11/33kV")
	p.find("11/33kV Quarry", "No feeder called 11/33kV Quarry")
	p.find("Quarry 11/33kV", "No feeder called Quarry 11/33kV")
	keep(fernmoor.Prefix(0, 0))
	p.sees("", "result", "Quarry 11/33kV recloser")
}
