package forward

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

const (
	plainPort, sealedPort = "1883", "8883"
	atLeastOnce           = 1
	keepAliveS            = 5
	// brokerKeepsAfter outlasts the noticing of a dead broker. One acknowledges a message before it has stored it or passed it on.
	brokerKeepsAfter = 3 * keepAliveS * time.Second
)

// broker publishes by MQTT 5, in which a broker says so when it refuses a message. All go to one topic, since only that keeps them in order.
type broker struct {
	endpoint
	topic string
	// client is nil until the first send.
	client *paho.Client
	failed error
}

func newBroker(e endpoint) (*broker, error) {
	topic := strings.TrimPrefix(e.Path, "/")
	barred := func(r rune) bool { return r == '+' || r == '#' || r == utf8.RuneError || unicode.IsControl(r) }
	if topic == "" || strings.HasSuffix(topic, "/") || strings.ContainsFunc(topic, barred) || e.RawQuery+e.Fragment != "" {
		return nil, invalid.Errorf("the URL must end with a topic that has no wildcard, as in %s://%s/fernmoor/events", e.Scheme, e.Host)
	}
	return &broker{endpoint: e, topic: topic}, nil
}

func (b *broker) dial(ctx context.Context) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: answerWithin}
	if b.tls == nil {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(b.Hostname(), cmp.Or(b.Port(), plainPort)))
	}
	return (&tls.Dialer{NetDialer: dialer, Config: b.tls}).DialContext(ctx, "tcp", net.JoinHostPort(b.Hostname(), cmp.Or(b.Port(), sealedPort)))
}

func (b *broker) connect(ctx context.Context) error {
	connection, err := b.dial(ctx)
	if err != nil {
		return err
	}
	client := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(connection), PacketTimeout: answerWithin})
	reply, err := client.Connect(ctx, &paho.Connect{
		ClientID: "fernmoor" + rand.Text()[:epochLetters], CleanStart: true, KeepAlive: keepAliveS,
		Username: b.User.Username(), UsernameFlag: b.User != nil, Password: []byte(b.password), PasswordFlag: b.password != "",
	})
	if err == nil {
		b.client = client
	} else if reply != nil {
		err = fmt.Errorf("%w: %s", err, (&packets.Connack{ReasonCode: reply.ReasonCode}).Reason())
	}
	return err
}

func (b *broker) send(ctx context.Context, _ string, body []byte) (err error) {
	if b.client == nil {
		err = b.connect(ctx)
	}
	if err == nil {
		_, err = b.client.Publish(ctx, &paho.Publish{Topic: b.topic, QoS: atLeastOnce, Payload: body, Properties: &paho.PublishProperties{ContentType: "application/json"}})
	}
	if err != nil && ctx.Err() == nil {
		b.failed = fmt.Errorf("the broker at %s: %w", b.Host, err)
	}
	return cmp.Or(b.failed, err)
}

func (b *broker) broken() error {
	if b.client != nil && b.failed == nil {
		select {
		case <-b.client.Done():
			b.failed = fmt.Errorf("the connection to the broker at %s has ended", b.Host)
		default:
		}
	}
	return b.failed
}

func (*broker) keepsAfter() time.Duration { return brokerKeepsAfter }

func (b *broker) hangUp() {
	if b.client != nil {
		_ = b.client.Disconnect(&paho.Disconnect{}) // It closes the connection in any case.
	}
	b.client, b.failed = nil, nil
}
