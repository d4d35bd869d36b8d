package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The collector lists a feeder of three for the client, and all three are dead.
const collectorID, clientID = 20, 10

var deadFeeder = []skipplus.ID{320, 330, 340}

// collecting is a fleet in which the test hands the collector its queries.
type collecting struct {
	*fleet
	// asked are the collector's queries about the subject, and told its reports to the client.
	asked []wire.Query
	told  []wire.Report
	// toLose is how many more of those queries are lost.
	toLose int
}

func newCollecting(t *testing.T) *collecting {
	c := &collecting{fleet: newFleet(t)}
	c.crash(deadFeeder...)
	c.bury()
	c.lost = func(from, to skipplus.ID, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Query:
			if from == collectorID && m.Subject == subjectID && m.Doubt {
				c.asked, c.toLose = append(c.asked, *m), c.toLose-1
				return c.toLose >= 0
			}
		case *wire.Report:
			if from == collectorID && to == clientID {
				c.told = append(c.told, m.Clone())
			}
		}
		return false
	}
	return c
}

// collect asks for the feeder, and runs until the list has come or the client has left. It returns how long that took.
func (c *collecting) collect(left time.Duration) (took time.Duration) {
	collector := c.gateways[collectorID]
	c.asked, c.told = nil, nil
	collector.receive(clientID, &wire.Query{
		To: coretest.Peer(collectorID), Ticket: wire.Ticket{Search: uint32(collector.Self.Now)}, Purpose: wire.List, Way: wire.Last,
		Range: skipplus.Range{From: 315, To: 345}, Limit: 100, Left: wire.SpanOf(left), Doubt: true,
	})
	for ; took < left && !slices.ContainsFunc(c.told, func(m wire.Report) bool { return m.Finding == wire.Result }); took += hop {
		c.run(hop)
	}
	return took
}

// warm has the collector learn who denies each member, and returns how long a further list then takes.
func (c *collecting) warm() time.Duration {
	c.collect(time.Second)
	c.run(time.Second)
	took := c.collect(time.Second)
	c.run(time.Second)
	return took
}

func TestALostQuestionToADenierCostsOneCall(t *testing.T) {
	c := newCollecting(t)
	usual := c.warm()
	c.toLose = 1
	if took, most := c.collect(timeout), usual+c.gateways[collectorID].Router.ReplyTakes()+2*hop; took > most {
		t.Errorf("it took %v, and %v with no loss", took, usual)
	}
}

func TestALateKeeperDoesNotHoldUpTheNextRound(t *testing.T) {
	c := newCollecting(t)
	usual := c.warm()
	late := silentReport(wire.Pending, subjectID)
	late.Ticket, late.Due = c.asked[0].Ticket, wire.SpanOf(2*time.Second)
	c.gateways[collectorID].receive(600, &late)
	if took := c.collect(timeout); took > usual {
		t.Errorf("it took %v, and %v without that keeper", took, usual)
	}
}

func TestACollectorsQueryOutlastsAWaiterThatIsAboutToLeave(t *testing.T) {
	c := newCollecting(t)
	c.warm()
	c.collect(10 * hop)
	if left := c.asked[0].Left.Duration(); left < 2*time.Second {
		t.Errorf("its keeper would forget it after %v", left)
	}
}

func TestARangeLooksUpItsDeadByTwoWays(t *testing.T) {
	c := newCollecting(t)
	c.collect(timeout)
	if len(c.asked) < 2 || c.asked[0].Ticket != c.asked[1].Ticket || c.asked[0].To == c.asked[1].To {
		t.Errorf("it sent %+v", c.asked)
	}
}

func TestAWaiterHasEveryAddressForItsLastCallsBeforeTheList(t *testing.T) {
	c := newCollecting(t)
	for _, g := range c.gateways {
		g.Pacer.Observe(400 * time.Millisecond)
	}
	c.toLose = 2 // so it learns of that one last
	c.collect(timeout)
	ahead := func(m wire.Report) bool { return m.Finding == wire.Collecting && len(m.Silent) == len(deadFeeder) }
	if !slices.ContainsFunc(c.told, ahead) {
		t.Errorf("it was told %+v", c.told)
	}
}

func TestAKeepersLongLastCallRunsBesideTheOrigins(t *testing.T) {
	const origin = 10
	k := newKeeping(t)
	k.gateways[keeperID].Pacer.Observe(400 * time.Millisecond)
	k.crash(subjectID)
	k.bury()
	k.ask(origin, wire.Last)
	k.run(2 * hop)
	k.mustHaveTold(origin, wire.Pending, true)
	k.mustHaveTold(origin, wire.Result, false)
}

func TestARetryLooksUpTheDeadOfItsLastAttemptAtOnce(t *testing.T) {
	const origin = 20
	f, asked := withoutVerdict(t, subjectID), false
	f.gateways[origin].searches.Range(search.RangeRequest{Tag: 5, Range: feeder, Limit: 100, Timeout: 3 * time.Second})
	f.answer(origin, search.Retry)
	f.lost = func(from, _ skipplus.ID, message wire.Message) bool {
		q, query := message.(*wire.Query)
		asked = asked || query && from == origin && q.Subject == subjectID && q.Doubt
		return false
	}
	f.list(origin, feeder, 100)
	if f.run(hop); !asked {
		t.Error("its keepers were not asked")
	}
}
