package forward

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/loopback"
	"fernmoor.example/fernmoor/internal/base/textfile"
)

// answerWithin is how long a target may take for one message.
const answerWithin = 30 * time.Second

// renewEvery is how long a target's address and files are relied on. A server that it has moved from may go on taking messages.
const renewEvery = time.Minute

// systemBundles are where Linux systems keep the certificates that they trust.
var systemBundles = []string{"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/cert.pem"}

// Target is where messages go. Its name and files are read at the start, again after each failure, and each minute.
type Target struct {
	// URL is a webhook's, or mqtt://[USER@]HOST[:PORT]/TOPIC. With TLS that is mqtts.
	URL string
	// PasswordFile holds the password of the URL's user. For a webhook with no user, it holds a bearer token.
	PasswordFile string
	// SecretFile holds the key that signs a webhook's requests.
	SecretFile string
	// CAFile holds the certificates to trust, in place of the system's.
	CAFile string

	// In tests, these stand in for brokerKeepsAfter, renewEvery and the system's resolver.
	keepsAfter, renewEvery time.Duration
	resolve                func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// sink is a target in use.
type sink interface {
	// resume forgets the parcels that it holds, and goes on from a safe place. It calls keep with each later one, once the target surely has all up to there.
	resume(safe place, keep func(place))
	// deliver tries until the target has taken the parcel, or the context ends. To skip one that is refused would lose an outage.
	deliver(ctx context.Context, p parcel) error
	hangUp()
}

// dropIfClosed has the system discard what it has not yet sent, should the connection be closed before answered is called.
// Otherwise it goes on trying after the process has ended, and a message could arrive minutes after those of the next run.
func dropIfClosed(connection net.Conn) (answered func()) {
	if sealed, ok := connection.(*tls.Conn); ok {
		return dropIfClosed(sealed.NetConn())
	}
	tcp, ok := connection.(*net.TCPConn)
	if !ok || tcp.SetLinger(0) != nil {
		return func() {}
	}
	return func() { _ = tcp.SetLinger(-1) } // It fails only once it is closed.
}

// endpoint is a target whose files have been read.
type endpoint struct {
	*url.URL
	password string
	tls      *tls.Config
	files    Target
	readAt   time.Time
}

func (e *endpoint) outdated() bool {
	return time.Since(e.readAt) > cmp.Or(e.files.renewEvery, renewEvery)
}

// reread keeps what it had of a file that is bad just now. It reports whether a connection would now be made otherwise.
func (e *endpoint) reread() (changed bool) {
	password := cmp.Or(rereadSecret(e.files.PasswordFile), e.password)
	changed, e.password, e.readAt = password != e.password, password, time.Now()
	if e.tls == nil {
		return changed
	}
	roots := rereadRoots(e.files.CAFile)
	if roots == nil || roots.Equal(e.tls.RootCAs) {
		return changed
	}
	e.tls = &tls.Config{RootCAs: roots}
	return true
}

// rereadRoots returns nil if they cannot be read.
func rereadRoots(path string) *x509.CertPool {
	if path == "" {
		return rereadSystemRoots()
	}
	if !canReread(path) {
		return nil
	}
	roots, _ := textfile.ReadCertificates(path) // They are then nil.
	return roots
}

// rereadSystemRoots adds those that the system has got since the start. Go reads them only once.
func rereadSystemRoots() *x509.CertPool {
	bundles := systemBundles
	if named := os.Getenv("SSL_CERT_FILE"); named != "" {
		bundles = []string{named}
	}
	roots, err := x509.SystemCertPool()
	i := slices.IndexFunc(bundles, canReread)
	if err != nil || i < 0 {
		return nil
	}
	text, _ := os.ReadFile(bundles[i]) // None are then added.
	roots.AppendCertsFromPEM(text)
	return roots
}

// hasLeft reports whether the target's name no longer stands for the far end of a connection.
func (e *endpoint) hasLeft(ctx context.Context, connection net.Conn) bool {
	ctx, cancel := context.WithTimeout(ctx, pongWithin)
	defer cancel()
	resolve := e.files.resolve
	if resolve == nil {
		resolve = net.DefaultResolver.LookupNetIP
	}
	addresses, err := resolve(ctx, "ip", e.Hostname())
	far, _ := netip.ParseAddrPort(connection.RemoteAddr().String()) // TCP has no other form.
	isFar := func(address netip.Addr) bool { return address.Unmap().WithZone("") == far.Addr().Unmap().WithZone("") }
	return err == nil && !slices.ContainsFunc(addresses, isFar)
}

// canReread is false for a pipe, which could make its reader wait for ever.
func canReread(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

func rereadSecret(path string) (secret string) {
	if canReread(path) {
		secret, _ = readSecret("secret", path) // It is then empty.
	}
	return secret
}

func (t Target) open(log *slog.Logger) (s sink, err error) {
	e, err := t.endpoint()
	switch {
	case err != nil:
	case strings.HasPrefix(e.Scheme, "http"):
		s, err = newWebhook(e, log)
	case t.SecretFile != "":
		err = invalid.Errorf("only a webhook's requests are signed")
	default:
		s, err = newBroker(e, cmp.Or(t.keepsAfter, brokerKeepsAfter), log)
	}
	if err != nil {
		return nil, invalid.Mark(err)
	}
	return s, nil
}

// endpoint never quotes the URL, which may hold a secret.
func (t Target) endpoint() (e endpoint, err error) {
	e.files, e.readAt = t, time.Now()
	if e.URL, err = url.Parse(t.URL); err != nil {
		e.URL = new(url.URL)
	}
	sealed, known := map[string]bool{"http": false, "https": true, "mqtt": false, "mqtts": true}[e.Scheme]
	_, inURL := e.User.Password()
	switch {
	case !known || e.Hostname() == "":
		return e, invalid.Errorf("the target must be a URL such as https://HOST/PATH, mqtt://HOST/TOPIC or mqtts://HOST/TOPIC")
	case inURL:
		return e, invalid.Errorf("every user of this machine can see a password in the URL: give it in a file")
	case !sealed && t.CAFile != "":
		return e, invalid.Errorf("certificates to trust were given, but %s has no TLS: use %[1]ss", e.Scheme)
	case !sealed && t.PasswordFile != "" && !loopback.IsHost(e.Hostname()):
		return e, invalid.Errorf("the password would travel in the clear: use %ss", e.Scheme)
	case sealed:
		e.tls = &tls.Config{RootCAs: rereadSystemRoots()}
	}
	var passwordErr error
	if e.password, passwordErr = readSecret("password", t.PasswordFile); t.CAFile != "" {
		e.tls.RootCAs, err = textfile.ReadCertificates(t.CAFile)
	}
	return e, cmp.Or(passwordErr, err)
}

func readSecret(what, path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := textfile.ReadSecret(path)
	if text = strings.Trim(text, "\r\n"); err != nil {
		return "", fmt.Errorf("%s file: %w", what, err)
	} else if text == "" || strings.Contains(text, "\n") {
		return "", fmt.Errorf("%s file %s must hold one line", what, path)
	}
	return text, nil
}
