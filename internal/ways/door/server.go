package door

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/base/crew"
)

// Limits on connections, at all addresses together and before any Scale. One with TLS can hold ten times the memory of one without.
const (
	MaxConnections    = 2048
	MaxTLSConnections = 256
	MaxHeadBytes      = 32 << 10
	// Watches leave keptFromWatches of the connections to others. Bulk requests may take half of those,
	// so the rest are always there for lookups, health checks and scrapes.
	keptFromWatches = 32

	readTimeout  = 10 * time.Second
	idleTimeout  = 2 * time.Minute
	closeTimeout = time.Second

	refusalsPerWrite = 64
)

// Config says what a Server serves.
type Config struct {
	Handler http.Handler
	Gateway Gateway
	// Classify sorts a request by its head.
	Classify func(head []byte) Class
	// Explain returns the JSON body of an answer that the door gives by itself.
	Explain func(code int, reason string) []byte
	// PutOff, if set, may return a body that a refused watch gets with the code 200, in place of 503.
	PutOff func(head []byte) (contentType string, body []byte)
	// Scale multiplies the connections and the memory for requests, for a gateway whose budget carries more of them.
	Scale int
	// Tally, if set, counts the requests that the Server refuses.
	Tally *Tally
	// Elsewhere is the most memory that clients may hold at other kinds of door. It is kept free, since they may come last.
	Elsewhere int64
	// Beside, if set, is a Server whose memory and connections this one shares.
	Beside *Server
	// Certificate, if set, turns on TLS and is called for each handshake.
	Certificate func() *tls.Certificate
	Log         *slog.Logger
}

// Server serves HTTP/1.1. Pipelined questions run at the same time, and are answered in order.
type Server struct {
	config Config
	// refusals are refusalsPerWrite whole responses.
	refusals []byte
	refused  *atomic.Uint64
	tls      *tls.Config

	*hall
	lobby *Lobby
	lent  lender
	// questions go to the idle clerks.
	questions  chan *exchange
	idleClerks atomic.Int32
	// errands is nil if there are none, and scribes write their answers.
	errands     Errands
	scribes     crew.Crew
	ctx         context.Context
	endRequests context.CancelFunc

	*ledger
}

// ledger is what Servers beside one another have in common.
type ledger struct {
	scale         int
	accounts      [classes]account
	elsewhere     atomic.Int64
	plain, sealed *hall
	// handshaking has an entry while a TLS handshake computes.
	handshaking chan struct{}
	// desks has one for each local request that is being worked out.
	desks chan struct{}
	// spareBytes is what connections may hold once all accounts are used up. It may be negative.
	spareBytes int64
	// usualBytes is for requests and connections together, less what is withheld for the gateway.
	usualBytes int64
	withheld   atomic.Int64
	// shedAt is when idle connections were last looked through, as Guest.idleSince is.
	shedAt atomic.Int64
}

// hall is the connections of one kind: with TLS, or without.
type hall struct {
	places *Places
	// watchPlaces are the connections that watches may yet take, and lastingPlaces those left for watches and bulk requests together.
	watchPlaces, lastingPlaces account
}

func newHall(connections, scale int) *hall {
	h := &hall{places: scaledPlaces(connections, scale)}
	count := cap(h.places.taken)
	kept := min(keptFromWatches, count/2)
	h.watchPlaces.free.Store(int64(count - kept))
	h.lastingPlaces.free.Store(int64(count - kept/2))
	return h
}

func newLedger(scale int) *ledger {
	l := &ledger{scale: scale, plain: newHall(MaxConnections, scale), sealed: newHall(MaxTLSConnections, scale), handshaking: make(chan struct{}, 1)}
	l.plain.places.full, l.sealed.places.full = l.overcrowded, l.overcrowded
	l.desks = make(chan struct{}, localDesks*scale)
	for class := range classes {
		l.accounts[class].free.Store(class.bytesAt(scale))
	}
	l.usualBytes = allBytes * int64(scale)
	l.spareBytes = l.usualBytes
	for class := range l.accounts {
		l.spareBytes -= l.accounts[class].free.Load()
	}
	return l
}

// Serve starts serving.
func Serve(listener net.Listener, config Config) *Server {
	s := &Server{config: config, lent: lender{listener, make(chan net.Conn)}, questions: make(chan *exchange)}
	// These are made in advance, so they have no Date. RFC 9110 allows that for a code from 500 up.
	head, body := s.response(http.StatusServiceUnavailable, "", "Connection: keep-alive\r\n")
	s.refusals = bytes.Repeat(append(head, body...), refusalsPerWrite)
	s.refused = &cmp.Or(config.Tally, new(Tally)).Refused
	if config.Beside != nil {
		s.ledger = config.Beside.ledger
	} else {
		s.ledger = newLedger(max(config.Scale, 1))
		s.elsewhere.Store(config.Elsewhere)
	}
	s.ctx, s.endRequests = context.WithCancel(context.Background())
	if config.Scale > 1 {
		s.errands, _ = config.Handler.(Errands)
		s.scribes = crew.New(s.ctx.Done())
	}
	if s.hall = s.plain; config.Certificate != nil {
		s.hall, s.tls = s.sealed, newTLSConfig(config.Certificate)
	}
	go func() { _ = s.inner().Serve(s.lent) }() // It ends only when Close ends the lending.
	s.lobby = OpenLobby(listener, s.places, config.Log, s.serveGuest)
	return s
}

// response returns an answer of the door's own. Each of the further headers ends with its line break.
func (s *Server) response(code int, reason, headers string) (head, body []byte) {
	if code == http.StatusServiceUnavailable {
		headers += "Retry-After: 1\r\n"
	}
	body = s.config.Explain(code, reason)
	return responseHead(code, headers, "application/json", body), body
}

func responseHead(code int, headers, contentType string, body []byte) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n%sContent-Type: %s\r\nCache-Control: no-store\r\nContent-Length: %d\r\n\r\n",
		code, http.StatusText(code), headers, contentType, len(body))
}

func dateHeader() string { return "Date: " + time.Now().UTC().Format(http.TimeFormat) + "\r\n" }

type exchangeKey struct{}

func (s *Server) inner() *http.Server {
	return &http.Server{
		MaxHeaderBytes: MaxHeadBytes, ReadTimeout: readTimeout,
		ErrorLog: slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
		ConnContext: func(_ context.Context, conn net.Conn) context.Context {
			return context.WithValue(conn.(*exchange).caller.ctx, exchangeKey{}, conn)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				conn.(*exchange).answered.Store(true)
			}
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			e := r.Context().Value(exchangeKey{}).(*exchange)
			if e.last {
				w.Header().Set("Connection", "close")
			}
			// The client's next request may come as soon as this answer ends, and needs the same memory.
			defer e.holdOnly(e.heldBytes.Load())
			defer func() {
				if s.noteFailure(recover()) {
					panic(http.ErrAbortHandler)
				}
			}()
			s.config.Handler.ServeHTTP(w, r)
		}),
	}
}

// noteFailure logs what a handler has panicked with, and reports whether it has. net/http's own log is only for debugging.
func (s *Server) noteFailure(failure any) bool {
	if err, _ := failure.(error); failure != nil && !errors.Is(err, http.ErrAbortHandler) {
		s.config.Log.Error("a request's handler failed", "error", failure, "stack", string(debug.Stack()))
	}
	return failure != nil
}

// lender is the listener that net/http takes exchanges from.
type lender struct {
	net.Listener

	exchanges chan net.Conn
}

func (l lender) Accept() (net.Conn, error) {
	if conn, open := <-l.exchanges; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// Close cancels all requests, gives their answers a moment to be written, then closes all connections.
func (s *Server) Close() error {
	s.endRequests()
	defer close(s.lent.exchanges)
	defer close(s.questions)
	return s.lobby.Close(closeTimeout)
}
