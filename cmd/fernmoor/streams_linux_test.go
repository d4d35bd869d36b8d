package main

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const firstToken = "the-first-long-token"

// issueCertificate writes a new self-signed certificate for 127.0.0.1 and its key, and returns the certificate.
func (p *process) issueCertificate(t *testing.T) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	text := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	p.write(t, "tlskey", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})))
	p.write(t, "cert", text)
	return text
}

// findCompany gives a lone agent a fleet to join.
func (p *process) findCompany(t *testing.T) {
	newProcess(t, nodetest.Key(t)).start(t, 2, nil, "--seed", p.Listen)
	p.await(t, "GET /readyz", "", "ready")
}

// startSecure starts an agent with TLS and a token, and returns that address and its certificate.
func startSecure(t *testing.T) (p *process, address, certificate string) {
	p = newProcess(t, nodetest.Key(t))
	certificate = p.issueCertificate(t)
	p.start(t, 1, nil, "--api", "https://127.0.0.1:0", "--token-file", p.write(t, "token", firstToken),
		"--tls-cert", p.path("cert"), "--tls-key", p.path("tlskey"))
	p.findCompany(t)
	var secure struct{ Address string }
	must(t, json.Unmarshal([]byte(p.awaitLog(t, `"tls":true`)), &secure))
	return p, secure.Address, certificate
}

// vanish has the kernel drop all that arrives for a connection, as if its machine had lost power.
func vanish(t *testing.T, conn net.Conn) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(t, raw.Control(func(fd uintptr) {
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
}

func TestWatchersThatVanishCrowdNobodyOutAndAreClosed(t *testing.T) {
	t.Parallel()
	_, address, certificate := startSecure(t)
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM([]byte(certificate))
	get := func(path string) (*tls.Conn, int) {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", address, trust)
		must(t, err)
		t.Cleanup(func() { _ = conn.NetConn().Close() })
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", path, firstToken)
		var code int
		_, err = fmt.Fscanf(bufio.NewReader(conn), "HTTP/1.1 %d", &code)
		must(t, err)
		return conn, code
	}
	const watch = "/v1/watch?prefix=0/0"
	codes := make(chan int, door.MaxTLSConnections)
	for range cap(codes) {
		go func() {
			conn, code := get(watch)
			vanish(t, conn.NetConn())
			codes <- code
		}()
	}
	taken := 0
	for range cap(codes) {
		if <-codes == http.StatusOK {
			taken++
		}
	}
	for path, want := range map[string]int{"/readyz": 200, "/metrics": 200, "/v1/gateways/1": 200, watch: 503} {
		if _, code := get(path); code != want || taken < 200 {
			t.Errorf("beside %d watches, %s gave %d", taken, path, code)
		}
	}
	nodetest.Eventually(t, "their places are free again", func() bool {
		time.Sleep(200 * time.Millisecond)
		conn, code := get(watch)
		return conn.Close() == nil && code == http.StatusOK
	})
}

// expectLine reads until a line holds text.
func expectLine(t *testing.T, lines *bufio.Scanner, text string) {
	t.Helper()
	for lines.Scan() {
		if strings.Contains(lines.Text(), text) {
			return
		}
	}
	t.Fatalf("the stream ended without %q: %v", text, lines.Err())
}

func TestAWatchEndsWithItsTokenAndTheCommandFollowsItsFiles(t *testing.T) {
	t.Parallel()
	p, address, certificate := startSecure(t)
	command := program(t, nil, "watch", "0/0", "--api", address,
		"--token-file", p.write(t, "own-token", firstToken), "--ca-file", p.write(t, "own-ca", certificate))
	printed, err := command.StdoutPipe()
	must(t, err)
	must(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	defer time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() }).Stop()
	lines := bufio.NewScanner(printed)
	expectLine(t, lines, "synced")

	p.write(t, "token", "the-second-long-token")
	must(t, p.Process.Signal(syscall.SIGHUP))
	expectLine(t, lines, "the token has been replaced")
	expectLine(t, lines, "token is missing or wrong")
	p.write(t, "own-token", "the-second-long-token")
	expectLine(t, lines, "synced")

	certificate = p.issueCertificate(t)
	must(t, p.Process.Signal(syscall.SIGHUP))
	p.awaitLog(t, `TLS certificate","changed":true`)
	must(t, p.Process.Kill())
	_ = p.Wait()
	newProcess(t, nodetest.Key(t)).start(t, 1, nil, "--data", p.path("data"), "--listen", p.Listen, "--api", "https://"+address, "--token-file", p.path("token"), "--tls-cert", p.path("cert"), "--tls-key", p.path("tlskey"))
	expectLine(t, lines, "unknown authority")
	p.write(t, "own-ca", certificate)
	expectLine(t, lines, "synced")
}

func TestAWatchComesThroughNginxAtOnce(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not on PATH")
	}
	p := newProcess(t, nodetest.Key(t)).start(t, 1, nil)
	settings := "daemon off; master_process off; pid pid; error_log stderr; events {} http { access_log off; "
	for _, use := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		settings += use + "_temp_path .; "
	}
	settings += fmt.Sprintf("server { listen unix:%s; location / { proxy_pass http://%s; } } }", p.path("n"), p.API)
	nginx := exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-p", p.dir, "-c", p.write(t, "nginx.conf", settings))
	nginx.Stderr = t.Output()
	must(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	var conn net.Conn
	nodetest.Eventually(t, "nginx listens", func() bool { conn, _ = net.Dial("unix", p.path("n")); return conn != nil })
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(20*time.Second))) // Heartbeats would take longer to fill its buffer.
	fmt.Fprint(conn, "GET /v1/watch?prefix=0/0 HTTP/1.0\r\n\r\n")
	expectLine(t, bufio.NewScanner(conn), `"heartbeat"`)
}

func TestASmallChunkedBatchFitsBesideManyWatches(t *testing.T) {
	t.Parallel()
	p := newProcess(t, nodetest.Key(t)).start(t, 1, nil)
	p.findCompany(t)
	for range 100 {
		conn, err := net.Dial("tcp", p.API)
		must(t, err)
		defer conn.Close()
		fmt.Fprint(conn, "GET /v1/watch?prefix=0/0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
		expectLine(t, bufio.NewScanner(conn), "200 OK")
	}
	request := p.request(t, "POST /v1/lookups", "")
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader(`{"ids":["1","3"]}`)), -1
	if code, lines := send(plainClient, request); code != http.StatusOK || strings.Count(lines, "\n") != 2 {
		t.Errorf("got %d %s", code, lines)
	}
}
