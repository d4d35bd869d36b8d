package statuspage_test

import (
	"crypto/sha256"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/api"
)

// guarded serves a fleet whose feeder Mill has a dark gateway, to callers whose tokens are their names.
type guarded struct {
	phone

	dark    string
	callers atomic.Pointer[access.List]
}

func openGuarded(t *testing.T, readsFreely bool) *guarded {
	p, a := openPage(t)
	members := namedFleet("Mill")
	fleet, g := a.script(members), &guarded{phone: p, dark: members.Members[0].ID.String()}
	fleet.tell(watch.Down, members.Members[0])
	members.Silence(members.Members[0].ID)
	g.admit()
	handler := api.Handler(api.Config{Directory: retiring{fleet, 1, nil, new(atomic.Bool)}, Callers: func() access.List { return *g.callers.Load() }})
	if readsFreely {
		handler = api.WithoutToken(handler)
	}
	a.handler.Store(&handler)
	p.await(`sessionStorage.clear(), true`)
	p.do(chromedp.Reload())
	return g
}

// admit lists some callers beside the usual ones.
func (g *guarded) admit(more ...access.Caller) {
	list := access.List{}
	for _, caller := range append(more,
		access.Caller{Name: "reader", Role: access.Read},
		access.Caller{Name: "mill", Role: access.Operate, Within: new(fernmoor.Prefix(0x0101<<48, 16))},
		access.Caller{Name: "other", Role: access.Operate, Within: new(fernmoor.Prefix(0x0102<<48, 16))},
		access.Caller{Name: "expired", Role: access.Operate, Expires: time.Unix(1, 0)},
	) {
		list[sha256.Sum256([]byte(caller.Name))] = caller
	}
	g.callers.Store(&list)
}

func TestARefusedTokenChangesNothingAndABetterOneCanFollow(t *testing.T) {
	for name, readsFreely := range map[string]bool{"on loopback": true, "signed in to read": false} {
		t.Run(name, func(t *testing.T) {
			g := openGuarded(t, readsFreely)
			if !readsFreely {
				g.enter("#token", "reader")
			}
			g.find(g.dark, "Retire it")
			g.click("[data-change]")
			g.click("#change-confirm")
			for _, c := range [][2]string{{"other", "within 0102000000000000/16"}, {"expired", "has expired"}, {"reader", "may only read"}} {
				g.enter("#change-token", c[0])
				g.sees("token-"+c[0], "change-problem", c[1])
			}
			g.await(`!document.getElementById("change-outcome").innerText`)
			g.enter("#change-token", "mill")
			g.sees("", "change-outcome", "Retired 1 gateway")
			g.click("#to-picture")
			g.sees("", "result", "35 of 36 reachable")
		})
	}
}

func TestThePageOutlivesAWithdrawnTokenAndNamesAnExpiredOne(t *testing.T) {
	g := openGuarded(t, false)
	g.admit(access.Caller{Name: "first", Role: access.Operate})
	g.enter("#token", "first")
	g.find(g.dark, "Retire it")
	g.click("[data-change]")
	g.admit(access.Caller{Name: "second", Role: access.Operate})
	g.sees("", "health", "Locked")
	g.await(`!document.getElementById("change").checkVisibility()`) // It would cover the form.
	g.enter("#token", "second")
	g.sees("", "result", "Retire it")
	g.await(`document.getElementById("change").hidden`) // This token need not be for the same gateways.
	g.click("[data-change]")
	g.click("#change-confirm")
	g.sees("", "change-outcome", "Retired 1 gateway")
	g.admit(access.Caller{Name: "second", Role: access.Operate, Expires: time.Now()})
	g.sees("expired", "token-help", "has expired")
}

func TestAFeedersTokenLeadsToThatFeeder(t *testing.T) {
	g := openGuarded(t, false)
	g.enter("#token", "mill")
	g.find("Mill", "Mill switch")
	g.click("#to-gateway")
	g.click("#to-picture")
	g.sees("feeder-token", "result", "Mill switch")
	g.await(`!document.querySelector('.trail a[href*="watch%200%2F0"]')`)
	g.find("watch 0/0", "within 0101000000000000/16")
	g.click("#result .suggestion a")
	g.sees("", "result", "Mill switch")
}

func TestOnlyTheGatewaysThatTheDialogNamedAreRetired(t *testing.T) {
	g := startGrid(t, "--token-file", secretFile(t, []byte(token)), "--picture", "0/0")
	p := g.open("#watch 0002000100000000/32")
	p.enter("#token", token)
	p.sees("", "result", "3 of 3 reachable")
	g.must(g.feeders[2][0].Close())
	g.must(g.feeders[2][2].Close())
	p.sees("", "result", "2 gateways dark")
	p.click("[data-change]")
	g.must(g.feeders[2][1].Close())
	p.sees("", "result", "3 gateways dark")
	for _, want := range []string{"these 2 gateways", "Coldwater R1", "Coldwater R3", "The whole fleet"} {
		p.sees("retire-named", "change", want)
	}
	p.click("#change-confirm")
	p.sees("", "change-outcome", "Retired 2 gateways")
	p.sees("", "result", "1 gateway dark")
}

func TestARetirementThatIsRefusedHalfwaySaysHowFarItGot(t *testing.T) {
	p, a := openPage(t)
	members := namedFleet("Mill")
	members.Members[1].ID++ // Consecutive ids would take only one request.
	fleet := a.script(members)
	for _, dark := range members.Members[:2] {
		fleet.tell(watch.Down, dark)
	}
	var changes atomic.Int32
	agent := api.Handler(api.Config{Directory: retiring{fleet, 1, nil, new(atomic.Bool)}})
	a.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/v1/picture/retire":
			agent.ServeHTTP(w, r)
		case changes.Add(1) == 2:
			http.Error(w, "{}", http.StatusUnauthorized)
		default:
			_, _ = io.WriteString(w, `{"retired":1}`)
		}
	}))))
	p.find("watch 0101000000000000/16", "2 gateways dark")
	p.click("[data-change]")
	p.click("#change-confirm")
	p.sees("", "change-outcome", "Only 1 gateway of 2 retired")
	p.enter("#change-token", "another")
	p.sees("", "change-outcome", "Retired 2 gateways")
}

func TestOnlyTheRetirementsThatTheDialogNamedAreUndone(t *testing.T) {
	g := startGrid(t, "--token-file", secretFile(t, []byte(token)), "--picture", "0/0")
	p := g.open("#watch 0002000100000000/32")
	p.enter("#token", token)
	p.sees("", "result", "3 of 3 reachable")
	var ids []string
	for _, gateway := range g.feeders[2] {
		ids = append(ids, gateway.Status().ID.String())
		g.must(gateway.Close())
	}
	p.sees("", "result", "3 gateways dark")
	retire := func(id string) {
		if said, err := g.program("outage", "--retire", id, "--token-file", secretFile(t, []byte(token))).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	retire(ids[0])
	retire(ids[2])
	p.find("retired 0/0", "2 retired gateways")
	p.click("#result > [data-change]")
	retire(ids[1])
	for _, want := range []string{"these 2 gateways", "Coldwater R1", "Coldwater R3"} {
		p.sees("undo-named", "change", want)
	}
	p.click("#change-confirm")
	p.sees("", "change-outcome", "Undid the retirement of 2 gateways")
	p.sees("", "result", "1 retired gateway")
}

func TestAKeptTokenThatIsRefusedIsSaidToBe(t *testing.T) {
	g := openGuarded(t, true)
	g.await(`sessionStorage.setItem("fernmoor-change-token", "withdrawn"), true`)
	g.find(g.dark, "Retire it")
	g.click("[data-change]")
	g.click("#change-confirm")
	g.sees("", "change-problem", "may have been withdrawn")
}
