package door

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// openBeside serves on a port of its own, and shares all that it can with the house.
func (h *house) openBeside(t *testing.T, change func(*Config)) *house {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	config := h.config
	config.Beside = h.Server
	change(&config)
	beside := &house{Server: Serve(listener, config), address: listener.Addr().String()}
	t.Cleanup(func() { must(t, beside.Close()) })
	return beside
}

func awaitEnd(t *testing.T, done <-chan struct{}) {
	t.Helper()
	select {
	case <-done:
	case <-time.After(20 * time.Second):
		t.Error("the request is still under way")
	}
}

func TestARequestEndsWithItsClientWhateverFollowsIt(t *testing.T) {
	h := openHouse(t)
	for _, request := range []string{get("/ask/wait", "Connection: close"), "GET /ask/wait HTTP/1.0\r\n\r\n", "HEAD" + get("/ask/wait")[3:]} {
		v := h.visit(t, request)
		ctx := <-h.waiting
		v.say(get("/more"))
		must(t, v.Close())
		awaitEnd(t, ctx.Done())
	}
}

func TestAStreamEndsWithItsHeadIfOnlyThatWasAskedFor(t *testing.T) {
	ended := make(chan struct{})
	h := openHouse(t).openBeside(t, func(c *Config) {
		c.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
			close(ended)
		})
	})
	h.visit(t, "HEAD"+get("/stream")[3:])
	awaitEnd(t, ended)
}

func TestAPipelineLeavesRoomForOtherClients(t *testing.T) {
	const asked, others = 500, 20
	h := openHouse(t)
	defer close(h.release)
	h.visit(t, strings.Repeat(get("/ask/wait"), asked))
	for h.handled.Load()+int64(h.refused.Load()) < asked {
		time.Sleep(time.Millisecond)
	}
	if held := h.handled.Load(); held < 390 {
		t.Errorf("the pipeline got only %d under way", held)
	}
	for range others {
		h.visit(t, get("/ask")).expect("200 /ask")
	}
}

func TestAddressesShareTheirConnections(t *testing.T) {
	h := openHouse(t)
	h.plain.places = NewPlaces(1)
	first, second := h.openBeside(t, func(*Config) {}), h.openBeside(t, func(*Config) {})
	idle := first.visit(t, get("/a"))
	idle.expect("200 /a")
	second.visit(t, get("/b")).expect("200 /b")
	idle.expect("closed")
}

func TestConnectionsLeaveFilesForTheDisk(t *testing.T) {
	for _, files := range []int{128, 1024, 2400, 4096, 1 << 20} {
		plain := affordable(MaxConnections, 1, files)
		all := plain + affordable(MaxTLSConnections, 1, files) + affordable(MaxDNSConnections, 1, files)
		if all > files-keptFiles || plain < min(files/3, MaxConnections) || files >= 4096 && plain != MaxConnections {
			t.Errorf("with %d files, there may be %d connections, %d of them plain", files, all, plain)
		}
	}
}

func TestACenterHasMoreConnectionsAsFarAsItsFilesAllow(t *testing.T) {
	const scale = 8
	for _, files := range []int{128, 4096, 10_000, 1 << 20} {
		sealed := affordable(MaxTLSConnections, scale, files)
		all := sealed + affordable(MaxConnections, scale, files) + affordable(MaxDNSConnections, 1, files)
		if all > files-keptFiles || sealed < affordable(MaxTLSConnections, 1, files) || files == 1<<20 && sealed != scale*MaxTLSConnections {
			t.Errorf("with %d files, there may be %d connections, %d of them with TLS", files, all, sealed)
		}
	}
}

func TestHandshakesComputeOneAtATime(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	var computing, together atomic.Int32
	h := openHouse(t).openBeside(t, func(c *Config) {
		c.Certificate = func() *tls.Certificate {
			if computing.Add(1) > 1 {
				together.Add(1)
			}
			time.Sleep(10 * time.Millisecond)
			computing.Add(-1)
			return &issuer.TLS.Certificates[0]
		}
	})
	// One that stops in the middle holds nobody up.
	h.visit(t, "\x16\x03\x01\x02\x00")
	var clients sync.WaitGroup
	for range 20 {
		clients.Go(func() {
			conn, err := tls.Dial("tcp", h.address, issuer.Client().Transport.(*http.Transport).TLSClientConfig)
			if err != nil {
				t.Error(err)
				return
			}
			_ = conn.Close()
		})
	}
	if clients.Wait(); together.Load() > 0 {
		t.Errorf("%d handshakes computed beside another", together.Load())
	}
}

// This counts pieces of work, not time, so a busy machine can only make the queue shorter.
func TestWhatIsReadyWaitsBehindFewClients(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const clients, piece = 300, time.Millisecond
	turnstile := &Turnstile{Gateway: Unattended{}}
	var done atomic.Int32
	for range clients {
		go func() {
			turnstile.Attend()
			compute(piece)
			done.Add(1)
		}()
	}
	longest := int32(0)
	for before := done.Load(); before < clients; before = done.Load() {
		runtime.Gosched()
		longest = max(longest, done.Load()-before)
	}
	if most := 4 * int32(clientsTurn/piece); longest > most {
		t.Errorf("it waited behind %d pieces of work, and the most is %d", longest, most)
	}
}

func TestAHandshakeThatWaitsForItsTurnIsNotEvicted(t *testing.T) {
	const places, clients = 8, 12
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	h := openHouse(t)
	h.sealed.places = NewPlaces(places)
	secure := h.openBeside(t, func(c *Config) {
		c.Certificate = func() *tls.Certificate {
			time.Sleep(evictAfter / 4)
			return &issuer.TLS.Certificates[0]
		}
	})
	var asking sync.WaitGroup
	for range clients {
		asking.Go(func() {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+secure.address+"/a", http.NoBody)
			request.Close = true
			response, err := issuer.Client().Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			_ = response.Body.Close()
		})
	}
	asking.Wait()
}

func TestQuickRequestsWaitForTheirTurnBeforeTheyTakeMemory(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const clients = 300
	h := openHouse(t)
	crowded := h.openBeside(t, func(c *Config) {
		c.Gateway = &Turnstile{Gateway: Unattended{}}
		c.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { compute(time.Millisecond) })
	})
	visitors := make([]visitor, clients)
	for i := range visitors {
		visitors[i] = crowded.visit(t, "")
	}
	for _, connection := range []string{"keep-alive", "keep-alive", "keep-alive", "close"} {
		for _, v := range visitors {
			v.say(get("/metrics", "Connection: "+connection))
		}
		for _, v := range visitors {
			v.hear()
		}
	}
	if refused := h.refused.Load(); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// compute keeps the processor. It must not allocate or load anything: pieces that wait, as for the collector,
// spend their periods side by side, and then all end at once.
func compute(period time.Duration) {
	for began := time.Now(); time.Since(began) < period; {
		continue
	}
}

// distant waits before each read, as on a long round trip.
type distant struct{ net.Conn }

func (d distant) Read(into []byte) (int, error) {
	time.Sleep(evictAfter * 3 / 4)
	return d.Conn.Read(into)
}

func TestAHandshakeOverALongRoundTripIsNotEvicted(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	h, began := openHouse(t), make(chan struct{})
	h.sealed.places = NewPlaces(1)
	secure := h.openBeside(t, func(c *Config) {
		c.Certificate = func() *tls.Certificate {
			close(began)
			return &issuer.TLS.Certificates[0]
		}
	})
	config := issuer.Client().Transport.(*http.Transport).TLSClientConfig
	config.ServerName = "127.0.0.1"
	conn := tls.Client(distant{secure.visit(t, "").Conn}, config)
	asked := make(chan error)
	go func() {
		err := conn.HandshakeContext(t.Context())
		if time.Sleep(evictAfter / 2); err == nil {
			_, err = io.WriteString(conn, get("/a"))
		}
		asked <- err
	}()
	<-began
	secure.visit(t, "")
	must(t, <-asked)
	visitor{conn, t, bufio.NewReader(conn)}.expect("200 /a")
}

func TestAServerCountsOnlyItsOwnRefusals(t *testing.T) {
	h := openHouse(t)
	beside := h.openBeside(t, func(c *Config) {
		c.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { Reserve(r.Context(), allBytes) })
	})
	response, err := http.Get("http://" + beside.address)
	must(t, err)
	must(t, response.Body.Close())
	if own, others := beside.refused.Load(), h.refused.Load(); own != 1 || others != 0 {
		t.Errorf("it counts %d, and the one beside it %d", own, others)
	}
}
