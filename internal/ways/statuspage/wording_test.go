package statuspage_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
)

// lacks waits until an element is without a text. Call it after [phone.sees], so that there is something to look at.
func (p phone) lacks(id, text string) {
	p.t.Helper()
	p.await(fmt.Sprintf("!document.getElementById(%q).innerText.includes(%q)", id, text))
}

func TestAGatewayThatWasNotWatchedHasItsLastWordShown(t *testing.T) {
	p, a := openPage(t)
	const stopped fernmoor.ID = 0x0701<<48 | 1
	a.script(namedFleet("Mill")).notes.Search(func(fernmoor.Range) iter.Seq[fernmoor.ID] { return slices.Values([]fernmoor.ID{stopped}) }, time.Now())
	p.find(stopped.String(), "already dark")
	p.sees("unwatched", "result", "It was last heard")
	p.lacks("result", "never in this fleet")
}

func TestALeafsPageSaysWhatALeafCannotDo(t *testing.T) {
	p, a := openPage(t)
	fleet := testFleet()
	fleet.Full, fleet.Self.Leaf = true, &fernmoor.LeafStatus{Hosts: fleet.Members[2:3]}
	a.serve(fleet)
	p.sees("", "about", "keep-alive")
	p.find("Mill Lane", "A leaf cannot search by name")
	p.lacks("result", "picture")
	p.find("Feeder 01 01", "gateways reachable from here")
	p.find("status 0101000000000002", "A leaf cannot ask for")
	p.click("#fleet-count")
	p.sees("leaf-count", "fleet-counts", "A leaf cannot count")
}

func TestALeafsStateShowsItsAgeAndHostsAreNoFeeder(t *testing.T) {
	p, a := openPage(t)
	fleet := namedFleet("Mill")
	fleet.Members = append(fleet.Members, fernmoor.Peer{ID: hostid.Reserved.From, Address: fleet.Members[0].Address})
	fleet.Marks.Leaves = []fernmoor.ID{fleet.Members[0].ID}
	a.script(fleet)
	p.find(fleet.Members[0].ID.String(), "Leaf")
	p.sees("leaf-age", "result-age", "Press Find to call it again")
	p.find("recloser", "until its keep-alive is overdue")
	p.find("watch 0/0", "Hosts of leaves")
	p.sees("hosts", "result", "0 of 18 feeders dark")
}

func TestWithNoHostThePageSaysSoAndNotThatItIsCutOff(t *testing.T) {
	p, a := openPage(t)
	fleet := testFleet()
	fleet.Full, fleet.Partitioned, fleet.Self.Warnings = true, true, []fernmoor.Warning{{Code: "no_host", Explanation: "Hosts are off."}}
	a.serve(fleet)
	p.sees("", "health", "No host")
	p.find("0101000000000bad", "No host answers")
	p.lacks("result", "cut off from most")

	leaf := testFleet()
	leaf.Self.Leaf = &fernmoor.LeafStatus{}
	a.serve(leaf)
	p.sees("", "about", "None answers")
	p.await(`document.querySelector("#health.bad")?.innerText === "No host"`)
}

func TestWhyShowsBothTwins(t *testing.T) {
	p, a := openPage(t)
	fleet := testFleet()
	fleet.Clone(fleet.Members[3].ID)
	a.serve(fleet)
	p.find("why "+fleet.Members[3].ID.String(), "10.9.9.9")
	p.sees("why-twins", "result", "Two gateways use one id")
	p.await("!" + green)
}

func TestTheDenialOfANameHasAnAgeAndEndsWhenItsGatewayComes(t *testing.T) {
	p, a := openPage(t)
	a.script(namedFleet("Mill"))
	p.find("Quarry recloser", "Nor has any gateway that")
	p.sees("", "result-age", "As of")
	a.script(namedFleet("Mill", "Quarry"))
	p.sees("", "result", "1 gateway with that text")
}

func TestLooselyTypedQuestionsGetAResultOrAPlainHint(t *testing.T) {
	p, a := openPage(t)
	a.script(namedFleet("Mill"))
	for typed, want := range map[string]string{
		"Why 0101000000000001": "It is not absent",
		"why Mill recloser":    "1 gateway with that text",
		"#recloser":            "1 gateway with that text",
		"recloser Mill":        "Try one word",
	} {
		p.find(typed, want)
		p.lacks("result", "hex digit")
	}
}

func TestOnASmallScreenNoMeterMeetsItsTextAndTheCountHasThePagesClock(t *testing.T) {
	p, _ := openPage(t)
	p.await(`document.getElementById("use-peak-text").style.fontSize = "2rem", true`)
	p.await(`(meter => meter.width > 250 && meter.top >= document.getElementById("use-peak-text").getBoundingClientRect().bottom)(
		document.getElementById("use-peak").getBoundingClientRect())`)
	p.click("#fleet-count")
	p.await(`/answered at \d\d:\d\d:\d\d\./.test(document.getElementById("fleet-counts").innerText)`)
}
