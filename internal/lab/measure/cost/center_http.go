package cost

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// manner is how a client uses its connection.
type manner struct {
	// depth is how many requests it keeps under way.
	depth  int
	sealed bool
}

// connection is one to the center's API. Go's own client takes more CPU than the agent that it asks, so this one writes its requests by hand.
type connection struct {
	net.Conn

	center  *center
	answers *bufio.Reader
	// headers end each request. The rest is reused.
	headers        string
	requests, body []byte
	listed         []fernmoor.Peer
}

func (c *center) connect(ctx context.Context, sealed bool) (*connection, error) {
	address := c.places.API(c.id)
	if sealed {
		address = c.tlsAddress()
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address.String())
	if err != nil {
		return nil, err
	}
	if sealed {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(c.certificate)
		conn = tls.Client(conn, &tls.Config{RootCAs: roots, ServerName: address.Addr().String(), MinVersion: tls.VersionTLS13})
	}
	headers := fmt.Sprintf(" HTTP/1.1\r\nHost: %s\r\nUser-Agent: fernlab\r\nAccept: */*\r\n\r\n", address)
	return &connection{Conn: conn, center: c, answers: bufio.NewReader(conn), headers: headers}, conn.SetDeadline(c.until.Add(2 * gateway.DefaultTimeout))
}

// byHTTP is a client that asks again as soon as it has its answers.
func byHTTP(m manner, draw func(*demand) ask) play {
	return func(c *center, ctx context.Context) error {
		conn, err := c.connect(ctx, m.sealed)
		if err != nil {
			return err
		}
		defer conn.Close()
		for asks := make([]ask, m.depth); err == nil && c.goesOn(ctx); {
			for i := range asks {
				asks[i] = draw(c.demand)
				asks[i].due = time.Now()
			}
			err = conn.send(asks...)
			for i := 0; i < len(asks) && err == nil; i++ {
				err = conn.receive(asks[i])
			}
		}
		return err
	}
}

func (c *connection) send(asks ...ask) error {
	text := c.requests[:0]
	for _, a := range asks {
		if a.feeder {
			text = fmt.Appendf(text, "GET /v1/gateways?prefix=%s/%d%s", a.ids.From, feederBits, c.headers)
		} else {
			text = fmt.Appendf(text, "GET /v1/gateways/%s%s", a.ids.From, c.headers)
		}
	}
	c.requests = text
	_, err := c.Write(text)
	return err
}

// receive reads the next answer, and notes it.
func (c *connection) receive(a ask) error {
	line, err := c.answers.ReadSlice('\n')
	refused, length := bytes.HasPrefix(line, []byte("HTTP/1.1 503")), 0
	for err == nil && len(line) > len("\r\n") {
		if number, has := bytes.CutPrefix(line, []byte("Content-Length: ")); has {
			length, _ = strconv.Atoi(string(bytes.TrimSpace(number))) // With no body, it has no status.
		}
		line, err = c.answers.ReadSlice('\n')
	}
	if c.body = slices.Grow(c.body[:0], length)[:length]; err == nil {
		_, err = io.ReadFull(c.answers, c.body)
	}
	switch status, _ := textAfter(c.body, `"status":"`); {
	case err != nil:
	case refused || bytes.Contains(c.body, []byte(`"partitioned"`)):
		c.center.refuse(a)
	case string(status) == "not_found" && !a.feeder:
		c.center.answer(a, nil)
	case string(status) == "found" || string(status) == "complete":
		c.center.answer(a, c.gateways())
	default:
		err = fmt.Errorf("%w: %q", ErrWrong, c.body)
	}
	return err
}

// gateways returns those that a body lists before its caveats. What does not parse is zero, and fails the check.
func (c *connection) gateways() []fernmoor.Peer {
	c.listed = c.listed[:0]
	for rest, _, _ := bytes.Cut(c.body, []byte("]")); ; {
		var id, address []byte
		if id, rest = textAfter(rest, `"id":"`); len(id) == 0 {
			return c.listed
		}
		address, rest = textAfter(rest, `"address":"`)
		var peer fernmoor.Peer
		_, _ = peer.ID.UnmarshalText(id), peer.Address.UnmarshalText(address)
		c.listed = append(c.listed, peer)
	}
}

// textAfter returns the JSON string that follows an opening, and all after that.
func textAfter(body []byte, opening string) (text, rest []byte) {
	_, rest, _ = bytes.Cut(body, []byte(opening))
	text, rest, _ = bytes.Cut(rest, []byte(`"`))
	return text, rest
}
