package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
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
}

func newWebhook(e endpoint, secretFile string, log *slog.Logger) (*webhook, error) {
	w := &webhook{endpoint: e, pause: backoff{log: log}, http: &http.Client{
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: e.tls, IdleConnTimeout: answerWithin},
		Timeout:   answerWithin,
		// A redirect would turn into a GET, and a login page's 200 would pass for a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	secret, err := readSecret("secret", secretFile)
	if secret != "" {
		if w.signer, err = webhooks.NewWebhook(secret); err != nil {
			err = fmt.Errorf("secret file %s must hold a key in base64, with or without whsec_ before it", secretFile)
		}
	}
	return w, err
}

// send tries until the context ends. To skip a message that is refused would lose an outage.
func (w *webhook) send(ctx context.Context, id string, body []byte) error {
	for {
		err := w.post(ctx, id, body)
		if err == nil {
			w.pause.succeeded()
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		w.pause.wait(ctx, err)
	}
}

func (w *webhook) post(ctx context.Context, id string, body []byte) error {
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
		return fmt.Errorf("cannot reach the webhook at %s: %w", w.Host, errors.Unwrap(err)) // The whole URL may hold a secret.
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(reply.Body, maxReplyBytes)) // The status is all that counts.
	if reply.StatusCode < http.StatusOK || reply.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the webhook at %s answered %s to message %s: %.200q", w.Host, reply.Status, id, text)
	}
	return nil
}

func (*webhook) broken() error { return nil }

func (*webhook) keepsAfter() time.Duration { return 0 }

func (w *webhook) hangUp() { w.http.CloseIdleConnections() }
