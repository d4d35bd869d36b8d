package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// forgetfulFleet has machines that are not steady: they forget their router's address with the carrier, as Linux does by default.
func forgetfulFleet(t *testing.T, size int) (fleet, []*Node) {
	f, nodes := newFleet(t, Settings{Seed: 1, Unsteady: 1}, size)
	f.must(f.Converge(nodes))
	return f, nodes
}

// unresolved stops what a gateway sends, or else what its router sends to it, while others keep looking it up.
func (f fleet) unresolved(n *Node, atRouter bool, period time.Duration) []*Call {
	from, to := []*Node{n}, except(f.Nodes(), n)
	calls := f.schedule(period+resolveEvery, 20, to[:10], *LookupCall(n.ID()))
	if atRouter {
		from, to = to, from
	}
	resolve := f.Block(from, to)
	f.RunFor(period)
	resolve()
	return calls
}

// The silences after a fade are the longest that real agents showed. An agent sends nothing without carrier, and speaks when that returns.
// But if another program has sent, or the router is not ready yet, the machine has just asked in vain, and waits until it may ask again.
func TestAFadeThatTakesTheCarrierGetsNobodyDenied(t *testing.T) {
	const fade, promptly = 1500 * time.Millisecond, 50 * time.Millisecond
	for name, silence := range map[string]time.Duration{"answered at once": promptly, "asked in vain": resolveEvery + promptly} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, nodes := forgetfulFleet(t, 100)
			f.forbidEvictions()
			for i, n := range everyNth(nodes[20:], 8) {
				calls := f.schedule(fade, 20, nodes[:10], *LookupCall(n.ID()))
				heal := f.Partition([]*Node{n})
				f.RunFor(fade)
				heal()
				// What it says at once is held, and the simulator cannot hold it. So it is left out.
				calls = append(calls, f.unresolved(n, i%2 == 1, silence)...)
				f.mustNeverGet(search.NotFound, f.finish(calls))
				f.RunFor(5 * time.Second)
			}
		})
	}
}

// At 30% loss each way half the router's questions go unanswered, so ten in a row do within days.
// The gateway's own machine asks none while it is answered, as TestAnIdleGatewayNeedsNoRecheckOfItsRouter shows on real agents.
func TestALossyLinkWhoseRouterLosesItForSecondsGetsNobodyDenied(t *testing.T) {
	for _, silence := range []time.Duration{4 * resolveEvery, 10 * resolveEvery, 13 * resolveEvery} {
		t.Run(silence.String(), func(t *testing.T) {
			f, nodes := convergedFleet(t, 100) // its machines are steady, so the verdicts rest on speaking up alone
			lossy := everyNth(nodes[20:], 16)
			f.Degrade(lossy, link.Profile{Loss: 0.3})
			f.RunFor(30 * time.Second)
			for _, n := range lossy {
				f.mustNeverGet(search.NotFound, f.finish(f.unresolved(n, true, silence)))
				f.RunFor(20 * time.Second)
			}
		})
	}
}

// At 30% loss each way half the questions go unanswered, at either end.
func TestALossyLinkThatLosesItsRouterForSecondsGetsNobodyDenied(t *testing.T) {
	for name, atRouter := range map[string]bool{"at the gateway": false, "at the router": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, nodes := forgetfulFleet(t, 100)
			lossy := everyNth(nodes[20:], 16)
			f.Degrade(lossy, link.Profile{Loss: 0.3})
			f.RunFor(30 * time.Second)
			for _, n := range lossy {
				f.mustNeverGet(search.NotFound, f.finish(f.unresolved(n, atRouter, 10*resolveEvery)))
				f.RunFor(20 * time.Second)
			}
		})
	}
}

// denialAfterLossFor has a gateway lose its router for a silence, once its link has been lossy for a period.
func denialAfterLossFor(t *testing.T, gateway int, period, silence time.Duration) error {
	f, nodes := forgetfulFleet(t, 40)
	f.Degrade(nodes[gateway:gateway+1], link.Profile{Loss: 0.3})
	f.RunFor(period)
	return denialAmong(f.finish(f.unresolved(nodes[gateway], false, silence)))
}

func denialAmong(calls []*Call) error {
	if slices.ContainsFunc(calls, func(c *Call) bool { return c.Answer.Outcome == search.NotFound }) {
		return errors.New("it was denied")
	}
	return nil
}

// No datagram has been lost before the silence, so nothing tells it from a crash.
func TestALinkThatLosesItsRouterBeforeItHasToldOfLossGetsNobodyDenied(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "n-arp-fails-before-loss-is-known", denialAfterLossFor(t, 20, 0, longestRefusal))
}

// A feeder with deaths in a row must be answered before this silence is over.
func TestALinkThatLosesItsRouterBrieflyAsLossBeginsGetsNobodyDenied(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "n-short-arp-failure-is-denied", denialAfterLossFor(t, 20, 0, 6*resolveEvery))
}

// Word of the loss has gone out by then for only some of them, by chance. The means are 11 and 3.5.
func TestALinkThatLosesItsRouterSoonAfterLossBeganIsDeniedAtTheKnownRate(t *testing.T) {
	for bug, silence := range map[string]time.Duration{"n-arp-fails-before-loss-is-known": longestRefusal, "n-short-arp-failure-is-denied": 6 * resolveEvery} {
		for period, most := range map[time.Duration]int{2 * time.Second: 18, 5 * time.Second: 10} {
			t.Run(fmt.Sprint(silence, " after ", period), func(t *testing.T) {
				t.Parallel()
				var shown []error
				for gateway := 20; gateway < 40; gateway++ {
					if err := denialAfterLossFor(t, gateway, period, silence); err != nil {
						shown = append(shown, err)
					}
				}
				knownbug.AtMost(t, bug, knownbug.Rate{Most: most, Of: 20}, shown)
			})
		}
	}
}
