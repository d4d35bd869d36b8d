package forward

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/loopback"
	"fernmoor.example/fernmoor/internal/base/textfile"
)

// answerWithin is how long a target may take for one message.
const answerWithin = 30 * time.Second

// Target is where messages go. Its files are read at the start, and again after each failure.
type Target struct {
	// URL is a webhook's, or mqtt://[USER@]HOST[:PORT]/TOPIC. With TLS that is mqtts.
	URL string
	// PasswordFile holds the password of the URL's user. For a webhook with no user, it holds a bearer token.
	PasswordFile string
	// SecretFile holds the key that signs a webhook's requests.
	SecretFile string
	// CAFile holds the certificates to trust, in place of the system's.
	CAFile string

	// keepsAfter stands in for brokerKeepsAfter in tests.
	keepsAfter time.Duration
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
}

// reread keeps what it had of a file that is bad just now.
func (e *endpoint) reread() {
	e.password = cmp.Or(rereadSecret(e.files.PasswordFile), e.password)
	if !canReread(e.files.CAFile) {
		return
	}
	if roots, err := textfile.ReadCertificates(e.files.CAFile); err == nil {
		e.tls = &tls.Config{RootCAs: roots}
	}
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
	e.files = t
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
		e.tls = &tls.Config{}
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
