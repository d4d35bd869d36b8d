package why

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var (
	now  = time.Date(2027, 1, 8, 14, 0, 0, 0, time.UTC)
	pole = netip.MustParseAddrPort("10.0.0.7:7470")
)

// ago is a sign of a run, so many seconds ago.
func ago(seconds uint64, kind wire.SignKind, boot uint64, warnings ...string) wire.Sign {
	return wire.Sign{Kind: kind, Address: pole, Boot: boot, AgeMs: 1000 * seconds, Warnings: warnings}
}

func lasting(seconds uint64, s wire.Sign) wire.Sign {
	s.ForMs = 1000 * seconds
	return s
}

func near(signs ...wire.Sign) Testimony {
	return Testimony{Recollection: wire.Recollection{Given: true, Signs: signs}, At: now, Near: true}
}

func far(signs ...wire.Sign) Testimony {
	return Testimony{Recollection: wire.Recollection{Given: true, Signs: signs}, At: now}
}

func revoking(t Testimony) Testimony {
	t.Revoked = true
	return t
}

func told(all ...Testimony) Facts { return Facts{Testimonies: all} }

func (f Facts) with(change func(*Facts)) Facts {
	change(&f)
	return f
}

func listed(seconds time.Duration, reason string, watched bool) func(*Facts) {
	return func(f *Facts) {
		f.Outage = &directory.Dark{Reason: reason, Date: directory.Date{Time: now.Add(-seconds * time.Second), Witnessed: true}}
		f.Watched = watched
	}
}

func retired(f *Facts) {
	listed(600, "silent", true)(f)
	f.Retired, f.Outage.RetiredAt = true, now.Add(-5*time.Minute)
}

// outlivedBy has so many others of its feeder fall silent 10 s later, and so many run.
func outlivedBy(silent, running skipplus.ID) func(*Facts) {
	return func(f *Facts) {
		f.Feeder.Complete = true
		for id := range silent {
			witness := far()
			witness.Silences = []wire.Silence{{ID: 100 + id, HeardMs: 590_000, LostMs: 588_000}}
			f.Feeder.Known, f.Testimonies = append(f.Feeder.Known, 100+id), append(f.Testimonies, witness)
		}
		for id := range running {
			f.Feeder.Running = append(f.Feeder.Running, 200+id)
		}
	}
}

// listedWith has a last gasp in the outage list, and the only other of its feeder so many seconds later.
func listedWith(seconds time.Duration, reason string) func(*Facts) {
	return func(f *Facts) {
		listed(600-seconds, reason, true)(f)
		f.Outage.Gateway.ID = 100
		f.Feeder.Outages = []directory.Dark{*f.Outage}
		listed(600, "power", true)(f)
	}
}

func TestACauseIsNamedOnlyIfNothingLaterCouldBeAnother(t *testing.T) {
	const unknown = directory.CauseUnknown
	gasp, heard := near(ago(600, wire.SignLastGasp, 1)), near(ago(600, wire.SignHeard, 1))
	deaf := lasting(20, ago(3, wire.SignTroubles, 1, "isolated"))
	lossy := ago(60, wire.SignHeard, 1)
	lossy.Loss = 45
	for name, c := range map[string]struct {
		facts        Facts
		cause, guess directory.Cause
	}{
		"nothing":                        {told(), unknown, ""},
		"silence":                        {told(heard), unknown, ""},
		"a closed port":                  {told(heard).with(func(f *Facts) { f.PortClosed = true }), unknown, directory.CauseCrash},
		"loss, which a crash may end":    {told(near(lossy)), unknown, directory.CauseWeakSignal},
		"a last gasp":                    {told(gasp, near(ago(599, wire.SignHeard, 1))), directory.CausePowerCut, ""},
		"a goodbye":                      {told(near(ago(9, wire.SignGoodbye, 1))), directory.CauseStopped, ""},
		"a gasp and a later run":         {told(gasp, near(ago(300, wire.SignHeard, 2))), unknown, ""},
		"a gasp and a later call":        {told(gasp, far(ago(300, wire.SignCall, 2))), unknown, ""},
		"a gasp and a listed later run":  {told(gasp).with(listed(100, "silent", true)), unknown, ""},
		"a gasp that the list missed":    {told(gasp).with(listed(595, "silent", true)), directory.CausePowerCut, ""},
		"a gasp at a former neighbor":    {told(far(ago(600, wire.SignLastGasp, 1))), unknown, ""},
		"a gasp before a cut":            {told(gasp).with(func(f *Facts) { f.Partitioned = true }), unknown, directory.CauseCutOff},
		"a gasp at all its hosts":        {told(gasp).with(func(f *Facts) { f.Partitioned, f.HostsHeard = true, true }), directory.CausePowerCut, ""},
		"a gasp and no denial":           {told(gasp).with(func(f *Facts) { f.Undecided = "timed out" }), unknown, directory.CausePowerCut},
		"a gasp and a greeting":          {told(gasp, far(lasting(60, ago(5, wire.SignGreeting, 0)))), unknown, directory.CausePowerCut},
		"greetings, lately at another":   {told(heard, far(lasting(60, ago(5, wire.SignGreeting, 0))), far(ago(1, wire.SignGreeting, 0))), unknown, directory.CauseFirewall},
		"a gasp and a claim":             {told(gasp, far(ago(5, wire.SignUntrusted, 0))), unknown, directory.CauseWrongAuthority},
		"a claim and then a gasp":        {told(gasp, far(ago(900, wire.SignUntrusted, 0))), directory.CausePowerCut, ""},
		"a claim with another key":       {told(far(ago(5, wire.SignWrongKey, 0))), unknown, directory.CauseWrongKey},
		"a listed gasp":                  {told().with(listed(600, "power", true)), directory.CausePowerCut, ""},
		"a listed gasp, unwatched":       {told().with(listed(600, "power", false)), unknown, ""},
		"a listed gasp and a short run":  {told(near(ago(599, wire.SignHeard, 2))).with(listed(600, "power", true)), unknown, ""},
		"a revocation":                   {told(revoking(heard)), directory.CauseRevoked, ""},
		"a revocation and a spare":       {told(revoking(heard), near(ago(60, wire.SignHeard, 2))), unknown, ""},
		"a revocation, a listed spare":   {told(revoking(heard)).with(listed(60, "silent", true)), unknown, ""},
		"revoked, and a spare greets":    {told(revoking(heard), far(lasting(60, ago(5, wire.SignGreeting, 0)))), unknown, directory.CauseFirewall},
		"revoked, and a foreign spare":   {told(revoking(heard), far(ago(5, wire.SignUntrusted, 0))), unknown, directory.CauseWrongAuthority},
		"revoked, and a foreign leaf":    {told(revoking(heard), near(lasting(20, ago(5, wire.SignWrongKey, 0)))), unknown, directory.CauseWrongKey},
		"a revoked leaf's last datagram": {told(revoking(heard), near(ago(5, wire.SignWrongKey, 0))), directory.CauseRevoked, ""},
		"revoked, and then told so":      {told(revoking(heard), far(ago(5, wire.SignGreeting, 0)), near(ago(6, wire.SignRevoked, 0))), directory.CauseRevoked, ""},
		"revoked, but renewed since":     {told(revoking(heard), near(ago(60, wire.SignHeard, 1))), unknown, ""},
		"retired, and back but deaf":     {told(heard, near(deaf)).with(retired), directory.CauseUnreachable, directory.CauseFirewall},
		"retired, and then a claim":      {told(heard, far(ago(5, wire.SignUntrusted, 0))).with(retired), unknown, directory.CauseWrongAuthority},
		"a claim, and then retired":      {told(heard, far(ago(400, wire.SignUntrusted, 0))).with(retired), directory.CauseRetired, ""},
		"a revocation that nobody saw":   {told().with(func(f *Facts) { f.RevokedBefore = now }), unknown, directory.CauseRevoked},
		"a retirement":                   {told(gasp).with(listed(600, "power", true)).with(func(f *Facts) { f.Retired = true }), directory.CauseRetired, ""},
		"deafness":                       {told(heard, near(deaf)), directory.CauseUnreachable, directory.CauseFirewall},
		"deafness after loss":            {told(near(lossy, deaf)), directory.CauseUnreachable, directory.CauseWeakSignal},
		"deafness for a moment":          {told(heard, near(ago(3, wire.SignCall, 1, "isolated"))), unknown, ""},
		"deafness long ago":              {told(heard, near(lasting(60, ago(300, wire.SignCall, 1, "isolated")))), unknown, directory.CauseFirewall},
		"deafness and then a return":     {told(near(ago(1, wire.SignHeard, 1)), near(deaf)), unknown, ""},
		"deafness and a claim":           {told(near(deaf, ago(2, wire.SignWrongKey, 0))), unknown, directory.CauseWrongKey},
		"a gasp, and then two silent":    {told(gasp).with(outlivedBy(2, 9)), unknown, directory.CausePowerCut},
		"a gasp, and then one of many":   {told(gasp).with(outlivedBy(1, 9)), directory.CausePowerCut, ""},
		"a gasp, and then the last one":  {told(gasp).with(outlivedBy(1, 0)), unknown, directory.CausePowerCut},
		"a gasp and a marked feeder":     {told(gasp).with(func(f *Facts) { f.Feeder.Partitioned = true }), unknown, directory.CausePowerCut},
		"a listed gasp, then silence":    {told().with(listedWith(5, "silent")), unknown, directory.CausePowerCut},
		"a listed gasp, with silence":    {told().with(listedWith(3, "silent")), directory.CausePowerCut, ""},
		"a listed gasp, then another":    {told().with(listedWith(60, "power")), directory.CausePowerCut, ""},
		"revoked, and then two silent":   {told(revoking(heard)).with(outlivedBy(2, 9)), unknown, directory.CauseRevoked},
		"revoked, and a prompt spare":    {told(revoking(near(ago(600, wire.SignHeard, 1), ago(599, wire.SignGreeting, 0)))), unknown, ""},
		"a sign of a later release":      {told(gasp, near(ago(5, 200, 0))), directory.CausePowerCut, ""},
	} {
		c.facts.Now = now
		why, guess := Explain(&c.facts), directory.Cause("")
		if len(why.Guesses) > 0 {
			guess = why.Guesses[0].Cause
		}
		if why.Cause != c.cause || guess != c.guess || why.Summary == "" {
			t.Errorf("%s: want %q and the guess %q, got %+v", name, c.cause, c.guess, why)
		}
	}
}

func TestOnlyThoseThatWentWithItAndAreStillDarkCountSo(t *testing.T) {
	witness := near(ago(600, wire.SignHeard, 1))
	witness.LostWith = []skipplus.ID{2, 3, 4, 5}
	f := told(witness).with(listed(598, "silent", true))
	dark := func(id skipplus.ID, seconds time.Duration) (outage directory.Dark) {
		outage.Gateway.ID, outage.Date = id, directory.Date{Time: now.Add(-seconds * time.Second), Witnessed: true}
		return outage
	}
	// 2 has returned, 3 is retired and 4 has gone again. Only a witness dates 5, and only the list 6. 7 went long before, and nobody knows when 8 did.
	f.ID, f.Feeder = 1, Feeder{
		Complete: true, Known: []skipplus.ID{1, 2, 3, 4, 5, 6, 7, 8}, Running: []skipplus.ID{2}, Retired: []skipplus.ID{3},
		Outages: []directory.Dark{dark(4, 10), dark(6, 590), dark(7, 9000)},
	}
	if got, want := *Explain(&f).Feeder, (directory.FeederLoss{Running: 1, Dark: 5, WithIt: 2, Undated: 1, Complete: true}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAFloodOfClaimsDisplacesNothingThatWasProvedAndTheMemoryHasACap(t *testing.T) {
	var m Memory
	for id := range skipplus.ID(10 * maxLost) {
		m.Note(time.Second, gateway.Seen{ID: id, Lost: true})
	}
	const last = 10*maxLost - 1
	m.Note(time.Second, gateway.Seen{ID: last, Sign: wire.Sign{Kind: wire.SignTroubles}})
	for id := range skipplus.ID(100_000) {
		m.Note(time.Second, gateway.Seen{ID: id, Sign: wire.Sign{Kind: wire.SignWrongKey}})
	}
	if r, _ := m.Recall(time.Minute, last, skipplus.Only(last-1)); len(r.Signs) != 2 || len(r.LostWith) != 1 || len(m.lost) != maxLost {
		t.Errorf("of %d, it recalls %+v", len(m.lost), r)
	}
}

func TestOnlyThoseThatOutlivedItAndGaveNoReasonAreSilentSince(t *testing.T) {
	var m Memory
	lose := func(id skipplus.ID, kind wire.SignKind, heard, lost time.Duration) {
		m.Note(lost*time.Second, gateway.Seen{ID: id, At: heard * time.Second, Lost: true, Sign: wire.Sign{Kind: kind}})
	}
	lose(1, wire.SignLastGasp, 100, 100)
	lose(2, wire.SignHeard, 100, 103)
	lose(3, wire.SignHeard, 110, 112)
	lose(4, wire.SignGoodbye, 120, 120)
	lose(5, wire.SignHeard, 90, 140)
	lose(6, wire.SignHeard, 150, 152)
	lose(0, wire.SignHeard, 150, 152)
	witness := near()
	witness.Recollection, _ = m.Recall(time.Hour, 1, skipplus.Range{To: 5})
	// 0 has returned, 2 went with it, 4 said why, 5 may only have been missed late, and 6 is on another feeder.
	f := Facts{ID: 1, Testimonies: []Testimony{witness}, Feeder: Feeder{Complete: true, Known: []skipplus.ID{0, 1, 2, 3, 4, 5}, Running: []skipplus.ID{0}}}
	if loss := Explain(&f).Feeder; loss.SilentSince != 1 {
		t.Errorf("got %+v from %+v", loss, witness)
	}
}

func TestNoneIsSaidToOutliveAGatewayThatMayHaveDiedWithIt(t *testing.T) {
	witness := far()
	witness.Silences = []wire.Silence{{ID: 100, HeardMs: 601_000, LostMs: 580_000}}
	heardEarly, gasp := told(far(ago(625, wire.SignHeard, 1)), witness), told(near(ago(600, wire.SignLastGasp, 1)), witness)
	for name, c := range map[string]struct {
		facts Facts
		want  int
	}{
		"its last word is old":         {heardEarly, 0},
		"and it is listed":             {heardEarly.with(listed(596, "silent", true)), 0},
		"the other was missed late":    {gasp, 0},
		"the other's verdict was late": {told().with(listedWith(10, "silent")), 0},
		"heard after its verdict":      {heardEarly.with(listed(620, "silent", true)), 1},
	} {
		c.facts.Now, c.facts.Feeder.Complete, c.facts.Feeder.Known = now, true, []skipplus.ID{100}
		if loss := Explain(&c.facts).Feeder; loss.SilentSince != c.want {
			t.Errorf("%s: got %+v", name, loss)
		}
	}
}

func TestACleanStopNearbyDidNotFallSilentWithIt(t *testing.T) {
	var m Memory
	m.Note(time.Second, gateway.Seen{ID: 2, Lost: true, Sign: wire.Sign{Kind: wire.SignGoodbye}})
	m.Note(24*time.Second, gateway.Seen{ID: 0, Lost: true})
	witness := near()
	witness.Recollection, _ = m.Recall(time.Minute, 0, skipplus.WholeLine)
	f := told(witness).with(listedWith(-24, "left"))
	f.Feeder.Complete, f.Feeder.Known = true, []skipplus.ID{2, 100}
	if loss := Explain(&f).Feeder; loss.Dark != 2 || loss.WithIt != 0 {
		t.Errorf("got %+v", loss)
	}
}

func TestAGatewayThatWasHeardIsNotCalledNeverSeen(t *testing.T) {
	f := told(near(ago(60, wire.SignHeard, 1))).with(listed(0, "silent", true))
	f.Outage.Gateway.NeverSeen = true
	for _, evidence := range Explain(&f).Evidence {
		if strings.Contains(evidence.Text, "never") {
			t.Errorf("got %q", evidence.Text)
		}
	}
}

func TestANeighborThatIsOnlyDisplacedLeavesNoOldGoodbye(t *testing.T) {
	var m Memory
	m.Note(time.Second, gateway.Seen{ID: 1, Lost: true, Sign: wire.Sign{Kind: wire.SignGoodbye}})
	m.Note(time.Minute, gateway.Seen{ID: 1})
	if r, _ := m.Recall(time.Hour, 1, skipplus.WholeLine); len(r.Signs) > 0 {
		t.Errorf("it recalls %+v", r)
	}
}

func randomIDs(random *rand.Rand, count int) (ids []skipplus.ID) {
	for range count {
		ids = append(ids, skipplus.ID(random.Uint64()))
	}
	slices.Sort(ids)
	return ids
}

func TestAWitnessIsANeighborWhicheverOthersRun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		ids := randomIDs(random, 1+random.IntN(300))
		id := ids[random.IntN(len(ids))]
		witnesses := Witnesses("grid", id, ids)
		if len(witnesses) > 2*nearestAsked+kinAsked || len(witnesses) < min(len(ids)-1, nearestAsked) {
			t.Fatalf("%d of %d are asked", len(witnesses), len(ids))
		}
		for _, witness := range witnesses {
			between := slices.DeleteFunc(slices.Clone(ids), func(other skipplus.ID) bool {
				return !skipplus.Between(id, other, witness) || random.IntN(2) == 0
			})
			if witness < id {
				slices.Reverse(between)
			}
			walk := skipplus.NewWalk(skipplus.BitsOf("grid", id))
			for _, other := range between {
				walk.Pass(skipplus.BitsOf("grid", other))
			}
			if witness == id || !walk.Wants(skipplus.BitsOf("grid", witness)) {
				t.Fatalf("%v is no neighbor of %v", witness, id)
			}
		}
	}
}

func BenchmarkWitnessesAmong60000(b *testing.B) {
	ids := randomIDs(rand.New(rand.NewPCG(1, 2)), 60_000)
	for b.Loop() {
		Witnesses("grid", ids[len(ids)/2], ids)
	}
}
