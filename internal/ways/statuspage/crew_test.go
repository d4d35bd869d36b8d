package statuspage_test

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor/internal/protocol/watch"
)

const token = "a-token-that-is-long-enough"

// secretFile returns the path of a new file with some content.
func secretFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func (g *grid) killFeeder(feeder int) {
	for _, gateway := range g.feeders[feeder] {
		g.must(gateway.Kill())
	}
}

// witnessCrash kills a feeder, and waits until the agent has it as dark.
// If stalls of this process have put the verdicts off until their dates are lawfully spans, the test has nothing to check.
func (g *grid) witnessCrash(feeder int, awaitDark func()) {
	began := time.Now()
	g.killFeeder(feeder)
	awaitDark()
	if took := time.Since(began); took > watch.LostAfter {
		g.t.Skipf("the verdicts took %v", took)
	}
}

// neverSaysLive fails the test if this page, from now on, has that word for a moment. A line crew takes it for energized.
func (p phone) neverSaysLive() {
	p.await(`new MutationObserver(() => { window.saidLive ||= /\blive\b/i.test(document.body.innerText); })
		.observe(document, {subtree: true, childList: true, characterData: true}), true`)
	p.t.Cleanup(func() { p.await(`window.saidLive === false`) })
}

func TestACrewSignsInAndFindsItsFeeder(t *testing.T) {
	g := startGrid(t, "--token-file", secretFile(t, []byte(token)))
	p := g.open("")
	p.enter("#token", "wrong")
	p.sees("", "token-help", "refused")
	p.neverSaysLive()
	g.killAgent()
	p.enter("#token", token)
	p.sees("crew-agent-down", "token-help", "not checked yet")
	g.startAgent()
	p.sees("crew-signed-in", "caution", "never whether a line is energized")

	find := func(typed, want string) {
		t.Helper()
		p.await(`location.hash = "", !document.getElementById("result").innerText`)
		p.enter("#query", typed)
		p.sees("crew-find-"+typed, "result", want)
	}
	// No picture has shown these yet.
	find("0002 0001", "Coldwater R3")
	find("Feeder 0001 0002", "Bracken R3")
	find("0002 0009", "No feeder called 0002 0009")
	find("Dunmore", "No feeder called Dunmore")
	p.click("#result .suggestion a")
	p.sees("crew-clear", "result", "13 of 13 reachable")
	find("dunmore", "Dunmore R3")
	find("0002 0002 Dunmore", "Dunmore R3")
	find("District 0002", "6 of 6 reachable")

	p.click("#to-picture")
	p.sees("", "result", "No gateway is dark")
	g.killFeeder(2)
	p.sees("", "result", "Dark feeders (1)")
	p.await(`document.querySelector(".feeders a").focus(), true`)
	g.killFeeder(1)
	p.sees("crew-two-dark", "result", "Dark feeders (2)")
	p.await(`document.querySelector(".feeders a").innerText.includes("Bracken")`)
	p.do(chromedp.KeyEvent("\r"))
	p.sees("crew-focused", "result", "Coldwater R3")
	p.goBack()
	p.leaveAndReturn(".feeders li:nth-child(2) a", "Coldwater R3", func() {})

	p.enter("#query", "0002000100000001")
	p.sees("", "result-age", "updates by itself")
	p.sees("crew-dark-id", "result", "Went silent")
	p.await(`!document.body.innerText.includes("Healthy")`)
}

// besideTLS returns the flags of an agent that needs the token over TLS, so that reading on plain loopback needs none.
func besideTLS(t *testing.T) []string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	return []string{
		"--api", "https://127.0.0.1:0", "--token-file", secretFile(t, []byte(token)),
		"--tls-cert", secretFile(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
		"--tls-key", secretFile(t, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	}
}

func TestARetirementNeedsTheTokenAndCanBeUndone(t *testing.T) {
	g := startGrid(t, append(besideTLS(t), "--picture", "0/0")...)
	g.awaitMetric("fernmoor_dark_gateways 0")
	g.witnessCrash(2, func() { g.awaitMetric("fernmoor_dark_gateways 3") })

	// No page was open, and the deaths were witnessed all the same.
	p := g.open("#watch 0/0")
	for _, want := range []string{"3 gateways dark", "The last went at", "always watched"} {
		p.sees("standing", "result", want)
	}
	p.click(".feeders a")
	p.sees("retire-offer", "result", "Coldwater R3")
	p.click("[data-change]")
	p.sees("retire-ask", "change", "Retire these 3 gateways?")
	p.click("#change-confirm")
	p.sees("retire-token", "change-problem", "needs this gateway's API token")
	p.enter("#change-token", "wrong")
	p.sees("", "change-problem", "refused")
	p.click("#change-cancel")
	g.awaitMetric("fernmoor_dark_gateways 3")

	p.click("[data-change]")
	p.click("#change-confirm")
	p.enter("#change-token", token)
	p.sees("retired-feeder", "result", "3 retired gateways")
	p.click("#to-picture")
	p.sees("retired-fleet", "result", "No gateway is dark")
	p.click("#result .suggestion a")
	p.sees("retired-list", "result", "Retired at")

	p.click("td [data-change]")
	p.sees("undo-ask", "change", "Undo the retirement of 0002000100000001")
	p.click("#change-confirm")
	p.sees("", "result", "2 retired gateways")
	g.awaitMetric("fernmoor_dark_gateways 1")
	p.enter("#query", "0002000100000002")
	p.sees("retired-id", "result", "Undo its retirement")
	p.goBack()
	p.click("#result > [data-change]")
	p.click("#change-confirm")
	p.sees("", "result", "0 retired gateways")
	p.click("#to-picture")
	p.sees("", "result", "The last went at")
	p.sees("", "result", "3 gateways dark")
}
