package forward

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho/log"
)

const (
	keepAliveS = 5
	pongWithin = 5 * time.Second
	// pingsToKeep is how many pings are sent while a message waits to be kept.
	pingsToKeep = 15
)

// pulse pings a broker, and knows when that last ran for sure. The library's own pinger
// tells nobody of an answer, and waits for as long as the broker likes.
type pulse struct {
	every time.Duration
	// needed: a message waits to be kept. Otherwise pings only keep the connection alive.
	needed atomic.Bool
	pongs  chan struct{}

	mu  sync.Mutex
	ran time.Time
}

func newPulse(every time.Duration) *pulse { return &pulse{every: every, pongs: make(chan struct{}, 1)} }

// answered takes the time at which the question was sent. The answer may have lain unread through a pause.
func (p *pulse) answered(sentAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if sentAt.After(p.ran) {
		p.ran = sentAt
	}
}

func (p *pulse) ranAt() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ran
}

// Run pings until the connection ends. The broker may have set a keep-alive of its own, or none.
func (p *pulse) Run(ctx context.Context, connection net.Conn, agreedS uint16) error {
	keepAlive := time.Duration(min(cmp.Or(agreedS, keepAliveS), keepAliveS)) * time.Second
	ticks := time.NewTicker(p.every)
	defer ticks.Stop()
	for sentAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks.C:
		}
		if p.needed.Load() || time.Since(sentAt)+p.every/2 >= keepAlive {
			sentAt = time.Now()
			if err := p.ping(ctx, connection, sentAt); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
}

func (p *pulse) ping(ctx context.Context, connection net.Conn, now time.Time) error {
	if _, err := packets.NewControlPacket(packets.PINGREQ).WriteTo(connection); err != nil {
		return err
	}
	select {
	case <-p.pongs:
		p.answered(now)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(pongWithin):
		return fmt.Errorf("no answer in %v", pongWithin)
	}
}

// PingResp takes the broker's answer.
func (p *pulse) PingResp() {
	select {
	case p.pongs <- struct{}{}:
	default:
	}
}

func (*pulse) PacketSent()         {}
func (*pulse) PacketReceived()     {}
func (*pulse) SetDebug(log.Logger) {}
