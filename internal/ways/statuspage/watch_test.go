package statuspage_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAResultFollowsItsWatch(t *testing.T) {
	p, a := openPage(t)
	fleet := testFleet()
	fleet.Changes = make(chan fernmoor.Event)
	a.serve(fleet)
	p.enter("#query", "0101000000000000/61")
	p.sees("live", "result-age", "Live")
	p.await(green)

	asked, member := fleet.Pages.Load(), fleet.Members[6]
	fleet.Changes <- fleet.Event(fernmoor.EventSuspect, member)
	p.sees("suspect", "result", "not answering")
	fleet.Changes <- fleet.Event(fernmoor.EventDown, member)
	for _, want := range []string{"6 gateways reachable", "silent", markup} {
		p.sees("dark", "result", want)
	}
	p.await("!" + green)
	fleet.Changes <- fleet.Event(fernmoor.EventUp, member)
	p.await(green)
	if polls := fleet.Pages.Load() - asked; polls > 0 {
		t.Errorf("the page polled %d times beside its watch", polls)
	}

	// The page times this by its own clock, which a busy test machine does not slow.
	a.frozen.Store(true)
	p.await(`(window.frozenAt ??= performance.now()), new MutationObserver(() => {
		if (document.querySelector("#result.stale")) window.staleAt ??= performance.now();
	}).observe(document.getElementById("result"), {attributes: true}), true`)
	p.await(`window.staleAt - window.frozenAt < 3000`)
	a.frozen.Store(false)
	p.await(green + ` && document.getElementById("result-age").innerText === "Live."`)
}

func TestAWideRangeShowsAnOutagePicture(t *testing.T) {
	p, a := openPage(t)
	fleet := directorytest.NewFake(30, 20)
	fleet.Changes = make(chan fernmoor.Event)
	for number := 1; number <= 20; number++ {
		fleet.Silence(directorytest.FeederID(5, number))
	}
	a.serve(fleet)
	p.enter("#query", "0100000000000000/8")
	p.sees("wide", "result", "The first 256")
	p.do(chromedp.Click(chromedp.CSS("#watch-all")))
	p.sees("picture", "result", "580 gateways reachable from here, 20 dark")
	fleet.Changes <- fleet.Event(fernmoor.EventDown, fleet.Members[0])
	p.sees("picture", "result", "0100000000000000/8 21 of 600 dark")
	p.await(`["good", "warn", "bad"].map((tone) => document.querySelectorAll(".cell." + tone).length).join() === "28,1,1"`)
	p.await(`new Set([...document.querySelectorAll("#result td:last-child")].map((since) => since.innerText)).size === 2`)

	p.enter("#district-bits", "12")
	p.sees("districts", "result", "0110000000000000/12 0 of 300 dark")
	fleet.Changes <- fernmoor.Event{Kind: fernmoor.EventStale, Reason: "this gateway hears no other"}
	p.sees("stale-picture", "result", "hears no other")
	p.await("!" + green)
	p.do(chromedp.Click(chromedp.CSS(".cell.bad")))
	p.sees("dark-feeder", "result", "20 gateways dark or not answering")

	p.await(`location.hash = "", true`)
	p.sees("offer", "watched", "Outage picture of 0000000000000000")
}

func TestThePictureFollowsRealGateways(t *testing.T) {
	p, a := openPage(t)
	fleet, err := directorytest.StartFleet(2, 3, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer fleet.Close()
	a.handler.Store(new(api.Handler(api.Config{Directory: fleet[0]})))
	p.enter("#query", "watch 0/0")
	p.await(green)
	_ = fleet[4].Close()
	for _, want := range []string{"5 gateways reachable from here, 1 dark", "0102000000000002", "stopped since"} {
		p.sees("real", "result", want)
	}
}
