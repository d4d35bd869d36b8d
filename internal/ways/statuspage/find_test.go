package statuspage_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestPartOfANameFindsItsGatewaysAndFollowsTheirState(t *testing.T) {
	g := startGrid(t, "--picture", "0/0")
	p := g.open("#watch 0/0")
	p.sees("named-cells", "result", "Coldwater")
	p.await(`[...document.querySelectorAll(".cell small")].every((count) => parseFloat(getComputedStyle(count).fontSize) >= 12)`)
	p.find("watch 0002000100000000/32", "3 of 3 reachable")
	p.await(`document.querySelector(".trail").innerText.includes("Coldwater")`)
	p.await(`[...document.querySelectorAll("#result a")].every((link) => link.getBoundingClientRect().height >= 44)`)
	p.shoot("named-feeder")
	p.find("WATER r", "3 gateways with that text")
	g.must(g.feeders[2][1].Close())
	p.sees("matches", "result", "Stopped")
	p.find(g.feeders[3][0].Address().String(), "Dunmore R1")
	p.click("#result a")
	p.sees("", "result", "Found")
	p.find("Nowhere Lane", "Nor has any gateway that in its name")
}

func TestAnAbsentIDInGroupsIsNoFeedersName(t *testing.T) {
	p, a := openPage(t)
	a.script(namedFleet("Mill"))
	p.find("ab-cd-00-00-00-00-00-01", "Not found")
}

func TestAFeedersTokenIsToldOfItsLimitAndCanSignOut(t *testing.T) {
	g := openGuarded(t, false)
	g.enter("#token", "other")
	g.find("Mill", "Your token is only for 0102000000000000/16")
	g.shoot("token-limit")
	g.click("#sign-out")
	// Questions to a tab fail while it changes pages.
	nodetest.Eventually(t, "the page asks for a token", func() bool {
		help, _ := chromedp.Run(g.ctx, chromedp.Evaluate[string](`document.getElementById("token-help").innerText`))
		return strings.Contains(help, "needs its API token")
	})
}

func TestTheWordOfARetirementEndsWithIt(t *testing.T) {
	g := startGrid(t, "--token-file", secretFile(t, []byte(token)), "--picture", "0/0")
	p := g.open("#watch 0002000100000000/32")
	p.enter("#token", token)
	p.sees("", "result", "3 of 3 reachable")
	id := g.feeders[2][0].Status().ID.String()
	g.must(g.feeders[2][0].Close())
	p.sees("", "result", "1 gateway dark")
	p.click("[data-change]")
	p.click("#change-confirm")
	p.sees("", "change-outcome", "Retired 1 gateway")
	g.must(g.program("outage", "--unretire", id, "--token-file", secretFile(t, []byte(token))).Run())
	p.sees("retirement-ended", "change-outcome", "Retired now: 0 of 1 gateway")
}
