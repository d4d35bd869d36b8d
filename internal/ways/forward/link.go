package forward

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"fernmoor.example/fernmoor/internal/base/chains"
)

const (
	plainPort, sealedPort = "1883", "8883"
	atLeastOnce           = 1
	// reasonWithin is how long the library may take to say why a connection has ended.
	reasonWithin = time.Second
)

var (
	// errRefused leaves the connection as it was.
	errRefused = errors.New("it does not take the next message")
	errTooFast = errors.New("it has hung up over the rate of messages")
)

// link is one connection to a broker.
type link struct {
	connection net.Conn
	client     *paho.Client
	pulse      *pulse
	// maxBytes is the largest packet that the broker takes, or nil if it names none.
	maxBytes *uint32
	// ended says why the connection has ended, once done is closed.
	ended func() error
	done  <-chan struct{}
}

func (e *endpoint) dialBroker(ctx context.Context) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: answerWithin}
	if e.tls == nil {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(e.Hostname(), cmp.Or(e.Port(), plainPort)))
	}
	return (&tls.Dialer{NetDialer: dialer, Config: e.tls}).DialContext(ctx, "tcp", net.JoinHostPort(e.Hostname(), cmp.Or(e.Port(), sealedPort)))
}

func connect(ctx context.Context, e endpoint, pingEvery time.Duration) (*link, error) {
	connection, err := e.dialBroker(ctx)
	if err != nil {
		return nil, chains.ExplainTLS(err)
	}
	life, end := context.WithCancelCause(context.WithoutCancel(ctx))
	l := &link{connection: connection, pulse: newPulse(pingEvery), done: life.Done(), ended: func() error { return context.Cause(life) }}
	l.client = paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(connection), PacketTimeout: answerWithin, PingHandler: l.pulse,
		OnClientError:      func(err error) { end(fmt.Errorf("the connection has ended: %w", err)) },
		OnServerDisconnect: func(d *paho.Disconnect) { end(hungUp(d)) },
	})
	reply, err := l.client.Connect(ctx, &paho.Connect{
		ClientID: "fernmoor" + rand.Text()[:epochLetters], CleanStart: true, KeepAlive: keepAliveS,
		Username: e.User.Username(), UsernameFlag: e.User != nil, Password: []byte(e.password), PasswordFlag: e.password != "",
	})
	switch {
	case err != nil && reply != nil:
		return nil, fmt.Errorf("it refuses the connection: %s", reason(reply.ReasonCode, reply.Properties.ReasonString))
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, syscall.ECONNRESET):
		// An older broker hangs up, or refuses in a form that is too short for MQTT 5.
		return nil, fmt.Errorf("it hangs up without an answer in MQTT 5, so check that it speaks that version, and whether it needs TLS: %w", err)
	case err != nil:
		return nil, err
	}
	l.maxBytes = reply.Properties.MaximumPacketSize
	return l, nil
}

func hungUp(d *paho.Disconnect) error {
	why := reason(d.ReasonCode, d.Properties.ReasonString)
	if d.ReasonCode == packets.DisconnectMessageRateTooHigh || d.ReasonCode == packets.DisconnectQuotaExceeded {
		return fmt.Errorf("%w: %s", errTooFast, why)
	}
	return fmt.Errorf("it has hung up: %s", why)
}

// publish returns nil once the broker has taken the message for a subscriber. After any error but [errRefused], the link is of no more use.
func (l *link) publish(ctx context.Context, topic string, body []byte) error {
	message := &paho.Publish{Topic: topic, QoS: atLeastOnce, Payload: body, Properties: &paho.PublishProperties{ContentType: "application/json"}}
	if err := cmp.Or(ctx.Err(), l.ended(), l.fits(message)); err != nil {
		return err
	}
	sentAt, answered := time.Now(), dropIfClosed(l.connection)
	reply, err := l.client.Publish(ctx, message)
	switch {
	case errors.Is(err, paho.ErrInvalidArguments):
		answered()
		return fmt.Errorf("%w: %w", errRefused, err)
	case reply == nil:
		select {
		case <-l.done:
		case <-ctx.Done():
		case <-time.After(reasonWithin):
		}
		return cmp.Or(l.ended(), fmt.Errorf("it has not acknowledged a message: %w", err))
	}
	answered()
	l.pulse.answered(sentAt)
	// That nobody subscribes is a success to the broker, but it has dropped the message.
	if reply.ReasonCode != packets.PubackSuccess {
		return fmt.Errorf("%w: %s", errRefused, reason(reply.ReasonCode, reply.Properties.ReasonString))
	}
	return nil
}

// fits keeps to the broker's limit, as MQTT requires and the library does not.
func (l *link) fits(message *paho.Publish) error {
	if l.maxBytes == nil {
		return nil
	}
	if size, _ := message.Packet().WriteTo(io.Discard); size > int64(*l.maxBytes) { // Publishing gives the same error.
		return fmt.Errorf("%w: the packet is too large, with %d bytes where it allows %d", errRefused, size, *l.maxBytes)
	}
	return nil
}

func (l *link) close() { _ = l.client.Disconnect(&paho.Disconnect{}) } // It closes the connection in any case.
