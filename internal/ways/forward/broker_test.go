package forward_test

import (
	"bytes"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/forward"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

const keepsAfter = 300 * time.Millisecond

// broker queues what it takes for a subscriber that is away.
type broker struct {
	mu    sync.Mutex
	queue [][]byte
	links []net.Conn
	// terms go into each CONNACK.
	terms packets.Properties
	// mute leaves everything unanswered.
	mute bool
	// judge may answer a connection's nth message with a PUBACK or a DISCONNECT of its own.
	judge func(n int, body []byte) packets.Packet
}

func (b *broker) with(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
}

func (b *broker) configFor(t *testing.T, source *agent) forward.Config {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for link, err := listener.Accept(); err == nil; link, err = listener.Accept() {
			b.with(func() { b.links = append(b.links, link) })
			go b.serve(link)
		}
	}()
	config := configFor(t, source, "mqtt://"+listener.Addr().String()+"/events")
	config.Target = config.Target.KeepingAfter(keepsAfter)
	return config
}

func (b *broker) serve(link net.Conn) {
	defer link.Close()
	for n := 0; ; {
		packet, err := packets.ReadPacket(link)
		if err != nil {
			return
		}
		b.with(func() {
			switch message, isMessage := packet.Content.(*packets.Publish); {
			case b.mute || !slices.Contains(b.links, link):
			case isMessage:
				n++
				_, _ = b.take(n, message).WriteTo(link)
			case packet.Type == packets.CONNECT:
				_, _ = (&packets.Connack{Properties: &b.terms}).WriteTo(link)
			case packet.Type == packets.PINGREQ:
				_, _ = new(packets.Pingresp).WriteTo(link)
			}
		})
	}
}

func (b *broker) take(n int, message *packets.Publish) (answer packets.Packet) {
	if b.judge != nil {
		answer = b.judge(n, message.Payload)
	}
	if answer == nil {
		b.queue, answer = append(b.queue, message.Payload), new(packets.Puback)
	}
	if ack, ok := answer.(*packets.Puback); ok {
		ack.PacketID = message.PacketID
	}
	return answer
}

// crash restarts it with only its first messages.
func (b *broker) crash(stored int) {
	b.with(func() {
		for _, link := range b.links {
			_ = link.Close()
		}
		b.queue, b.links, b.mute, b.judge = slices.Clone(b.queue[:stored]), nil, false, nil
	})
}

func (b *broker) queued() (queue [][]byte) {
	b.with(func() { queue = b.queue })
	return queue
}

// awaitAll waits until a consumer that follows the manual of 0.6.0 would end with the whole history.
func (b *broker) awaitAll(t *testing.T, source *agent, asks forward.Source) {
	t.Helper()
	var lack error
	defer func() { t.Log(lack) }()
	nodetest.Eventually(t, "the consumer has it all", func() bool {
		consumer := forwardtest.Consumer{Agent: asks, KeepsCursor: true}
		for _, body := range b.queued() {
			consumer.Take(body)
		}
		lack = consumer.Lacks(source.events)
		return lack == nil
	})
}

func awaitInFile(t *testing.T, path, text string) {
	t.Helper()
	nodetest.Eventually(t, "the file has "+text, func() bool {
		content, _ := os.ReadFile(path)
		return bytes.Contains(content, []byte(text))
	})
}

func awaitSaved(t *testing.T, config forward.Config, source *agent) {
	t.Helper()
	awaitInFile(t, config.StateFile, source.events[len(source.events)-1].Cursor)
}

// logged has a forwarder log to the file that it returns.
func logged(t *testing.T, config *forward.Config) string {
	log, err := os.Create(file(t, ""))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	config.Log = slog.New(slog.NewTextHandler(log, nil))
	return log.Name()
}

func (a *agent) darken(count fernmoor.ID) {
	for id := range count {
		a.add(fernmoor.EventDown, 1+id)
	}
}

func TestOnlyABrokersLaterAnswerMakesAMessageSafe(t *testing.T) {
	for name, stops := range map[string]bool{"a clean stop": true, "a long keep-alive": false} {
		t.Run(name, func(t *testing.T) {
			source, b := new(agent), &broker{terms: packets.Properties{ServerKeepAlive: new(uint16(600))}}
			b.judge = func(n int, _ []byte) packets.Packet {
				b.mute = n == 3
				return nil
			}
			config := b.configFor(t, source)
			source.darken(1)
			stop := start(t, config)
			b.awaitAll(t, source, nil)
			if time.Sleep(3 * keepsAfter); stops {
				stop()
			}
			if b.crash(0); stops {
				start(t, config)
			}
			b.awaitAll(t, source, nil)
		})
	}
}

func TestOnlyTheRefusedMessageIsSentAgain(t *testing.T) {
	for code, name := range map[byte]string{0x10: "no matching subscribers", 0x80: "unspecified", 0x87: "not authorized", 0x95: "too large", 0x97: "quota exceeded", 0xf0: "0xF0"} {
		t.Run(name, func(t *testing.T) {
			source, b := new(agent), &broker{judge: func(n int, _ []byte) packets.Packet {
				return map[int]packets.Packet{1: &packets.Puback{ReasonCode: code}}[n%4]
			}}
			config := b.configFor(t, source)
			config.Target = config.Target.KeepingAfter(time.Minute)
			log := logged(t, &config)
			source.darken(10)
			start(t, config)
			b.awaitAll(t, source, nil)
			if awaitInFile(t, log, name); len(b.queued()) != 1+len(source.events) {
				t.Errorf("it took %d messages for %d events", len(b.queued()), len(source.events))
			}
		})
	}
}

func TestABrokerThatHangsUpOverItsQuotaGetsEverything(t *testing.T) {
	for name, code := range map[string]byte{"named": packets.DisconnectMessageRateTooHigh, "unnamed": packets.DisconnectUnspecifiedError} {
		t.Run(name, func(t *testing.T) {
			var times []time.Time
			source, b := new(agent), &broker{judge: func(n int, _ []byte) packets.Packet {
				if times = append(times[:n-1], time.Now()); n > 8 && time.Since(times[n-9]) < 100*time.Millisecond {
					return &packets.Disconnect{ReasonCode: code}
				}
				return nil
			}}
			config := b.configFor(t, source)
			source.darken(20)
			start(t, config)
			b.awaitAll(t, source, nil)
		})
	}
}

func TestAMessageThatIsTooLargeNeitherFloodsNorIsSkipped(t *testing.T) {
	const limit = 400
	for name, terms := range map[string]packets.Properties{"stated": {MaximumPacketSize: new(uint32(limit))}, "unstated": {}} {
		t.Run(name, func(t *testing.T) {
			source, b := new(agent), &broker{terms: terms, judge: func(_ int, body []byte) packets.Packet {
				return map[bool]packets.Packet{true: &packets.Disconnect{ReasonCode: packets.DisconnectPacketTooLarge}}[len(body) > limit]
			}}
			config := b.configFor(t, source)
			log := logged(t, &config)
			source.darken(51)
			source.events[51].Gateway.Name = string(bytes.Repeat([]byte("n"), limit))
			start(t, config)
			awaitInFile(t, config.StateFile, source.events[50].Cursor)
			awaitInFile(t, log, "too large")
			if time.Sleep(3 * keepsAfter); len(b.queued()) > 4*len(source.events) {
				t.Errorf("it took %d messages for %d events", len(b.queued()), len(source.events))
			}
			b.with(func() { b.terms, b.judge = packets.Properties{}, nil })
			b.awaitAll(t, source, nil)
		})
	}
}

func TestAnyLostPartOfAResetCanBeFetched(t *testing.T) {
	source, b := new(agent), new(broker)
	config := b.configFor(t, source)
	source.darken(6)
	source.add(fernmoor.EventUp, 2)
	source.add(fernmoor.EventUp, 5)
	stop := start(t, config)
	awaitSaved(t, config, source)
	stop()
	before := len(b.queued())
	source.reopen(source.events)
	source.add(fernmoor.EventDown, 7)
	stop = start(t, config)
	awaitSaved(t, config, source)
	whole := b.queued()

	// Its disk was full, and no later event comes that would show the loss.
	b.crash(before)
	b.awaitAll(t, source, source)
	stop()
	for from := before + 1; from < len(whole); from++ {
		for to := from + 1; to < len(whole); to++ {
			b.with(func() { b.queue = slices.Concat(whole[:from], whole[to:]) })
			b.awaitAll(t, source, source)
		}
	}
}
