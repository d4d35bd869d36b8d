// Package api is a gateway's HTTP API: lookups, ranges, watches, status, metrics and,
// when they are allowed, the fault hooks.
package api

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/store"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/door"
	"fernmoor.example/fernmoor/internal/ways/openapi"
	"fernmoor.example/fernmoor/internal/ways/statuspage"
)

// Directory answers the API's questions. A *fernmoor.Gateway is one.
type Directory interface {
	Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error)
	Trace(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error)
	Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error)
	Records(ctx context.Context, r fernmoor.Range, limit int, tags ...string) (fernmoor.PageOf[fernmoor.Record], error)
	Stream(ctx context.Context, request fernmoor.StreamRequest) iter.Seq2[fernmoor.Line, error]
	Lookups(ctx context.Context, batch fernmoor.Batch) iter.Seq2[fernmoor.Result, error]
	Watch(ctx context.Context, ranges ...fernmoor.Range) iter.Seq2[fernmoor.Event, error]
	History(ctx context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error]
	OutagePage(start fernmoor.ID, limit int, ranges ...fernmoor.Range) fernmoor.Outage
	Picture(request fernmoor.PictureRequest) (fernmoor.Picture, error)
	Find(request fernmoor.FindRequest) (fernmoor.Matches, error)
	RetireUnless(r fernmoor.Range, abandoned func() bool) (int, error)
	UnretireUnless(r fernmoor.Range, abandoned func() bool) (int, error)
	RetiredPage(start fernmoor.ID, limit int, ranges ...fernmoor.Range) fernmoor.Retirements
	StatusOf(ctx context.Context, id fernmoor.ID) (fernmoor.Condition, error)
	Why(ctx context.Context, request fernmoor.WhyRequest) (fernmoor.Why, error)
	Health(ctx context.Context, r fernmoor.Range, progress func(answered int)) (fernmoor.Health, error)
	Status() fernmoor.Status
	Revocations(start fernmoor.ID) (fernmoor.Revocations, error)
	Revoke(revocations ...fernmoor.Revocation) error
}

// Config says what the API serves, and to whom.
type Config struct {
	Directory Directory
	// Node is the source of the gateway's metrics and the target of fault hooks. It may be nil.
	Node        *node.Node
	AllowFaults bool
	// Token returns the bearer token that allows everything, and Callers those with a name. If both are nil, the API must be called by a loopback name.
	Token   func() string
	Callers func() access.List
	// CertificateExpires, unless nil, returns the end of the TLS certificate, or the zero time if there is none.
	CertificateExpires func() time.Time
	// Reload, unless nil, says how the agent's files differ from what it runs with.
	Reload func() *fernmoor.Reload
	// DataDir, unless empty, is the absolute path of a folder whose writers may make changes with no token.
	DataDir string
	// Tally, unless nil, is shared with the gateway's doors.
	Tally *door.Tally
	// Process, unless nil, is shared with the APIs of the agent's other gateways.
	Process *Process
	// Log, unless nil, is told who makes each change, and who is refused.
	Log *slog.Logger
}

// Process is what belongs to an agent as a whole, however many gateways it runs.
type Process struct {
	// changes and refusals bound the log.
	changes, refusals quota
	// historyReaders counts the requests for the history that are under way.
	historyReaders atomic.Int32
	// surveyor has the versions and warnings of the fleet, for scrapes.
	surveyor surveyor
}

type handler struct {
	Config
	metrics *requestMetrics
	disk    store.Probe
	// routes has all paths, and guardedLookup spares the commonest its search.
	routes, guardedLookup http.Handler
}

// Handler returns the whole API. It is also [door.Errands].
func Handler(config Config) http.Handler {
	config.Tally, config.Process = cmp.Or(config.Tally, new(door.Tally)), cmp.Or(config.Process, new(Process))
	h := &handler{Config: config, metrics: newRequestMetrics(config.Tally)}
	guarded := http.NewServeMux()
	route(guarded, http.MethodGet, lookupPath+"{id...}", h.lookup)
	guarded.HandleFunc("GET /v1/gateways/{id}/status", h.statusOf)
	guarded.HandleFunc("GET /v1/gateways/{id}/why", h.why)
	route(guarded, http.MethodGet, "/v1/gateways", h.list)
	route(guarded, http.MethodPost, "/v1/lookups", h.lookups)
	route(guarded, http.MethodGet, "/v1/watch", h.watch)
	route(guarded, http.MethodGet, "/v1/watch/outage", h.outage)
	route(guarded, http.MethodGet, "/v1/events", h.history)
	route(guarded, http.MethodGet, "/v1/picture", h.picture)
	route(guarded, http.MethodGet, findPath, h.find)
	route(guarded, http.MethodPost, "/v1/picture/retire", h.guardChange(h.unlessLeaf(h.retire)))
	route(guarded, http.MethodPost, "/v1/picture/unretire", h.guardChange(h.unlessLeaf(h.unretire)))
	route(guarded, http.MethodGet, "/v1/picture/retired", h.retired)
	route(guarded, http.MethodGet, "/v1/revocations", h.revocations)
	guarded.HandleFunc("POST /v1/revocations", h.revoke)
	route(guarded, http.MethodGet, "/v1/parse", h.parse)
	route(guarded, http.MethodGet, "/v1/status", h.status)
	route(guarded, http.MethodGet, "/v1/health", h.health)
	route(guarded, http.MethodGet, tagsPath, h.tags)
	route(guarded, http.MethodGet, "/readyz", h.ready)
	route(guarded, http.MethodGet, "/metrics", h.writeMetrics)
	if config.AllowFaults {
		route(guarded, http.MethodPut, "/v1/debug/pointers", hook(h.plant))
		route(guarded, http.MethodPut, "/v1/debug/faults", hook(h.setFaults))
		route(guarded, http.MethodPut, "/v1/debug/address", hook(h.readdress))
		route(guarded, http.MethodPost, "/v1/debug/save", h.save)
		route(guarded, http.MethodGet, "/v1/debug/events", h.streamEvents)
	}
	guarded.HandleFunc("/", unknownPath)

	// What is registered here is the same on every gateway, so anyone may have it.
	public := http.NewServeMux()
	statuspage.Register(public)
	openapi.Register(public)
	public.Handle("/", h.guard(guarded))
	h.routes, h.guardedLookup = public, h.guard(http.HandlerFunc(h.lookup))
	return h
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if isPlainLookup(r) {
		h.guardedLookup.ServeHTTP(w, r)
	} else {
		h.routes.ServeHTTP(w, r)
	}
}

// route is mux.HandleFunc, with JSON for a wrong method too.
func route(mux *http.ServeMux, method, path string, serve http.HandlerFunc) {
	mux.HandleFunc(method+" "+path, serve)
	mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Allow", method)
		refuse(w, http.StatusMethodNotAllowed, "this path takes %s, not %.20s", method, r.Method)
	})
}

// unknownPath never gives 404 for a path with an id in it, which a caller that goes by the code would take for not found.
func unknownPath(w http.ResponseWriter, r *http.Request) {
	code := http.StatusNotFound
	for segment := range strings.SplitSeq(r.URL.Path, "/") {
		if _, err := fernmoor.ParseID(segment); err == nil {
			code = http.StatusBadRequest
		}
	}
	refuse(w, code, "there is nothing at %.80q: /openapi.json lists the paths", r.URL.Path)
}
