package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"fernmoor.example/fernmoor/internal/base/chains"
)

// maxReplyBytes of an answer are read, so that its connection can be used again.
const maxReplyBytes = 64 << 10

// webhook posts each message by itself, with the headers of Standard Webhooks. A 2xx says that it is kept.
type webhook struct {
	endpoint
	http *http.Client
	// signer may be nil.
	signer *webhooks.Webhook
	pause  backoff
	keep   func(place)
}

func newWebhook(e endpoint, log *slog.Logger) (*webhook, error) {
	w := &webhook{endpoint: e, pause: backoff{log: log}, http: &http.Client{
		Transport: e.transport(),
		Timeout:   answerWithin,
		// A redirect would turn into a GET, and a login page's 200 would pass for a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	secret, err := readSecret("secret", e.files.SecretFile)
	if secret != "" {
		if w.signer, err = webhooks.NewWebhook(secret); err != nil {
			err = fmt.Errorf("secret file %s must hold a key in base64, with or without whsec_ before it", e.files.SecretFile)
		}
	}
	return w, err
}

func (e *endpoint) transport() *http.Transport {
	return &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: e.tls, IdleConnTimeout: answerWithin}
}

// renew hangs up, since only a new connection looks the name up again. The old one may lead to a standby for good.
func (w *webhook) renew() {
	w.hangUp()
	if w.reread() {
		w.http.Transport = w.transport()
	}
	if secret := rereadSecret(w.files.SecretFile); secret != "" {
		if signer, err := webhooks.NewWebhook(secret); err == nil {
			w.signer = signer
		}
	}
}

func (w *webhook) resume(_ place, keep func(place)) { w.keep = keep }

func (w *webhook) deliver(ctx context.Context, p parcel) error {
	if p.body != nil && w.outdated() {
		w.renew()
	}
	for p.body != nil {
		err := w.post(ctx, p.id(), p.body)
		if err == nil {
			break
		} else if ctx.Err() != nil {
			return err
		}
		w.pause.wait(ctx, err)
		w.renew()
	}
	w.pause.succeeded()
	w.keep(p.after)
	return nil
}

func (w *webhook) post(ctx context.Context, id string, body []byte) error {
	answered := func() {}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { answered = dropIfClosed(got.Conn) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	now := time.Now()
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(webhooks.HeaderWebhookID, id)
	request.Header.Set(webhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	if w.signer != nil {
		signature, _ := w.signer.Sign(id, now, body) // An HMAC cannot fail.
		request.Header.Set(webhooks.HeaderWebhookSignature, signature)
	}
	if w.User != nil {
		request.SetBasicAuth(w.User.Username(), w.password)
	} else if w.password != "" {
		request.Header.Set("Authorization", "Bearer "+w.password)
	}
	reply, err := w.http.Do(request)
	if err != nil {
		return fmt.Errorf("cannot reach the webhook at %s: %w", w.Host, chains.ExplainTLS(errors.Unwrap(err))) // The whole URL may hold a secret.
	}
	defer reply.Body.Close()
	answered()
	text, _ := io.ReadAll(io.LimitReader(reply.Body, maxReplyBytes)) // The status is all that counts.
	if reply.StatusCode < http.StatusOK || reply.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the webhook at %s answered %s to message %s: %.200q", w.Host, reply.Status, id, text)
	}
	return nil
}

func (w *webhook) hangUp() { w.http.CloseIdleConnections() }
