package cost

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// askByHTTP keeps so many lookups under way on one connection. Go's own client takes more CPU than the agent that it asks,
// so this one writes its requests by hand.
func (c *center) askByHTTP(pipelined int, draw func() skipplus.ID) func(context.Context) error {
	return func(ctx context.Context) error {
		host := c.places.API(c.id).String()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", host)
		if err != nil {
			return err
		}
		defer conn.Close()
		err = conn.SetDeadline(c.until.Add(2 * gateway.DefaultTimeout))
		answers, asked := bufio.NewReader(conn), make([]skipplus.ID, pipelined)
		for requests := []byte(nil); err == nil && c.goesOn(ctx); requests = requests[:0] {
			for i := range asked {
				asked[i] = draw()
				requests = fmt.Appendf(requests, "GET /v1/gateways/%s HTTP/1.1\r\nHost: %s\r\nUser-Agent: fernlab\r\nAccept: */*\r\n\r\n", asked[i], host)
			}
			_, err = conn.Write(requests)
			for i := 0; i < len(asked) && err == nil; i++ {
				err = c.readAnswer(answers, asked[i])
			}
		}
		return err
	}
}

// readAnswer reads the next, and checks it.
func (c *center) readAnswer(answers *bufio.Reader, id skipplus.ID) error {
	line, err := answers.ReadSlice('\n')
	refused, length := bytes.HasPrefix(line, []byte("HTTP/1.1 503")), 0
	for err == nil && len(line) > len("\r\n") {
		if number, has := bytes.CutPrefix(line, []byte("Content-Length: ")); has {
			length, _ = strconv.Atoi(string(bytes.TrimSpace(number))) // With no body, the check fails.
		}
		line, err = answers.ReadSlice('\n')
	}
	if err != nil {
		return err
	}
	body, err := answers.Peek(length)
	if err != nil {
		return err
	}
	var found netip.AddrPort
	if string(textOf(body, `"status":"`)) == "found" && string(textOf(body, `"id":"`)) == id.String() {
		_ = found.UnmarshalText(textOf(body, `"address":"`)) // With no address, the check fails.
	}
	_, _ = answers.Discard(length) // It has been peeked at.
	return c.note(id, found.Addr(), refused)
}

// textOf returns the JSON string that follows an opening.
func textOf(body []byte, opening string) []byte {
	_, rest, _ := bytes.Cut(body, []byte(opening))
	text, _, _ := bytes.Cut(rest, []byte(`"`))
	return text
}
