package main

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// relay is a link to a server, which a test can cut.
type relay struct {
	address string
	// down has it swallow what is sent. A connection that has lost anything breaks once the link is back.
	down atomic.Bool
}

// carrier passes on what a client sends, and may answer it by itself.
type carrier func(server io.Writer, client io.ReadWriter)

func carryAll(to io.Writer, from io.ReadWriter) { _, _ = io.Copy(to, from) }

func startRelay(t *testing.T, to string, carry carrier) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	r := &relay{address: listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go r.serve(t.Context(), client, to, carry)
		}
	}()
	return r
}

func (r *relay) serve(ctx context.Context, client net.Conn, to string, carry carrier) {
	defer client.Close()
	server, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer server.Close()
	ctx, end := context.WithCancel(ctx)
	go func() { carry(cuttable{server, r}, client); end() }()
	go func() { carryAll(cuttable{client, r}, server); end() }()
	<-ctx.Done()
}

func (r *relay) cut(meanwhile func()) { whileSet(&r.down, meanwhile) }

func whileSet(flag *atomic.Bool, meanwhile func()) {
	flag.Store(true)
	defer flag.Store(false)
	meanwhile()
}

type cuttable struct {
	io.Writer

	relay *relay
}

func (c cuttable) Write(data []byte) (int, error) {
	if !c.relay.down.Load() {
		return c.Writer.Write(data)
	}
	for c.relay.down.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return 0, io.ErrClosedPipe
}

// quota refuses two of every three messages while it applies.
type quota struct {
	applies atomic.Bool
	asked   atomic.Int64
}

func (q *quota) exceeded() bool { return q.applies.Load() && q.asked.Add(1)%3 != 0 }

func (q *quota) apply(meanwhile func()) { whileSet(&q.applies, meanwhile) }

// carryMQTT refuses messages in a broker's name, since Mosquitto has no quota on their rate.
func (q *quota) carryMQTT(broker io.Writer, client io.ReadWriter) {
	for packet, err := packets.ReadPacket(client); err == nil; packet, err = packets.ReadPacket(client) {
		if message, is := packet.Content.(*packets.Publish); is && q.exceeded() {
			refusal := packets.Puback{PacketID: message.PacketID, ReasonCode: packets.PubackQuotaExceeded, Properties: new(packets.Properties)}
			_, err = refusal.WriteTo(client)
		} else {
			_, err = packet.WriteTo(broker)
		}
		if err != nil {
			return
		}
	}
}
