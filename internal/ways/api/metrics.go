package api

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const waitsName = "fernmoor_api_request_duration_seconds"

var (
	waitBucketsS = []float64{.001, .01, .05, .1, .25, .5, 1, 2, 3, 10}
	warningCodes = []base.WarningCode{
		base.WarnIsolated, base.WarnPartitioned, base.WarnSilentSeed, base.WarnWrongKey, base.WarnRetiredKey, base.WarnOtherVersion, base.WarnDuplicateID,
		base.WarnUntrusted, base.WarnRevoked, base.WarnFleetKey, base.WarnTranslatedAddress,
		base.WarnUnreachableAddress, base.WarnOverBudget, base.WarnHighDegree, base.WarnFleetTooLarge, node.WarnCannotSave, node.WarnExposedSecret, node.WarnBadFile, node.WarnAddressGone,
		base.WarnRelayed, base.WarnRepliesOnly, base.WarnLinkOutage, base.WarnSlowLink, base.WarnLossyLink, base.WarnShortOfCPU, node.WarnCrashLoop,
		node.WarnTLSExpiry, node.WarnNotReloaded,
		base.WarnNoHost, base.WarnHostsOnly, base.WarnKeptOut,
		base.WarnHostMissing, base.WarnHostDeaf, base.WarnOneSite, base.WarnOlderMembers, base.WarnShortBinding,
	}
)

// requestMetrics are those that the API keeps itself. The rest are read off the node at each scrape.
type requestMetrics struct {
	waits           *metrics.Set
	lookups, ranges requestKind
	denied          atomic.Uint64
}

// requestKind has the waits of one kind of request, and the count of its successes.
type requestKind struct {
	waits     *metrics.PrometheusHistogram
	successes *atomic.Uint64
}

func newRequestMetrics(tally *door.Tally) *requestMetrics {
	waits := metrics.NewSet()
	return &requestMetrics{
		waits:   waits,
		lookups: requestKind{waits.NewPrometheusHistogramExt(waitsName+`{kind="lookup"}`, waitBucketsS), &tally.Found},
		ranges:  requestKind{waits.NewPrometheusHistogramExt(waitsName+`{kind="range"}`, waitBucketsS), &tally.Complete},
	}
}

// count notes what a client gets. The door has counted its own refusals, and a client that has gone gets nothing.
func (h *handler) count(kind requestKind, err error) {
	switch {
	case err == nil:
		kind.successes.Add(1)
	case errors.Is(err, fernmoor.ErrNotFound):
		h.Tally.NotFound.Add(1)
	case errors.As(err, new(*fernmoor.RetryError)) && !errors.Is(err, errTooMany) && !errors.Is(err, errCanceled):
		h.Tally.Retry.Add(1)
	}
}

func (h *handler) writeMetrics(w http.ResponseWriter, r *http.Request) {
	// Scrapers add parameters of their own, so others are let pass.
	district, err := query{r.URL.Query()}.bits("district")
	if err = cmp.Or(err, ledger.Layout{District: district}.Check()); err != nil {
		fail(w, err)
		return
	}
	setHeaders(w, "text/plain; version=0.0.4; charset=utf-8")
	writeCompressed(w, r, func(w io.Writer) { h.printMetrics(w, district) })
}

func (h *handler) printMetrics(w io.Writer, districtBits int) {
	page := metricsPage{w}
	page.family("fernmoor_build_info", "gauge", "version", "Always 1. The label names the build.")(build.Version(), 1)
	if h.Node != nil {
		status := h.Node.Status()
		page.health(status)
		page.leaves(status)
		page.traffic(status.Counters)
		page.runtime(h.Node.Counters())
		page.keys(h.Node.KeyFingerprints())
		if picture, exists := h.Node.StandingPicture(districtBits); exists {
			page.picture(picture)
			if status.Joined {
				page.fleet(h.Process.surveyor.latest(h.Node, picture.Ranges, h.Log))
			}
		}
	}
	if h.CertificateExpires != nil {
		page.certificate(h.CertificateExpires())
	}
	page.requests(h.Tally)
	page.counter("fernmoor_api_denied_total", "API requests denied for their token, host or origin.", h.metrics.denied.Load())
	page.describe(waitsName, "histogram", "Time taken by lookups and ranges through the API.")
	h.metrics.waits.WritePrometheus(w)
}

// metricsPage adds the help texts that the library leaves out.
type metricsPage struct{ w io.Writer }

func (p metricsPage) describe(name, kind, help string) {
	fmt.Fprintf(p.w, "# HELP %s %s\n# TYPE %s %s\n", name, help, name, kind)
}

func (p metricsPage) gauge(name, help string, value float64) {
	p.describe(name, "gauge", help)
	metrics.WriteGaugeFloat64(p.w, name, value)
}

func (p metricsPage) counter(name, help string, value uint64) {
	p.describe(name, "counter", help)
	metrics.WriteCounterUint64(p.w, name, value)
}

// certificate gives no sample without TLS, since zero would look like one that has expired.
func (p metricsPage) certificate(expires time.Time) {
	const name = "fernmoor_tls_expiry_timestamp_seconds"
	p.describe(name, "gauge", "When the API's TLS certificate expires, as Unix time.")
	if !expires.IsZero() {
		metrics.WriteGaugeFloat64(p.w, name, float64(expires.Unix()))
	}
}

// family describes a metric that has one label, and returns a function that writes each of its samples.
func (p metricsPage) family(name, kind, label, help string) func(labelValue string, value uint64) {
	p.describe(name, kind, help)
	return func(labelValue string, value uint64) { p.sample(name, value, label, labelValue) }
}

// labelEscapes are the only ones that the format knows. Go's own, or a byte that is no UTF-8, would fail the whole scrape.
var labelEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func validText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// sample takes labels as name and value in turn.
func (p metricsPage) sample(name string, value uint64, labels ...string) {
	var pairs []string
	for label := range slices.Chunk(labels, 2) {
		pairs = append(pairs, label[0]+`="`+labelEscapes.Replace(validText(label[1]))+`"`)
	}
	fmt.Fprintf(p.w, "%s{%s} %d\n", name, strings.Join(pairs, ","), value)
}

func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

func (p metricsPage) health(s gateway.Status) {
	p.gauge("fernmoor_joined", "1 once the join is acknowledged.", float64(oneIf(s.Joined)))
	p.gauge("fernmoor_stable", "1 while nothing this gateway knows would change its neighbors.", float64(oneIf(s.Stable)))
	p.gauge("fernmoor_neighbors", "Stable neighbors.", float64(len(s.Neighbors)))
	p.gauge("fernmoor_temporary_pointers", "Pointers that repair has yet to prove or hand on.", float64(s.Temporary))
	p.gauge("fernmoor_lost_peers", "Silent peers that are still probed slowly.", float64(s.Lost))
	p.gauge("fernmoor_hints", "Entries of the neighbors' own tables, kept for routing.", float64(s.Hints))
	p.gauge("fernmoor_reachable_gateways", "Gateways that this one reaches, by its own estimate.", float64(s.Reach.Now))
	p.gauge("fernmoor_roster_ids", "Ids that have lately been in the fleet, running or not.", float64(s.RosterIDs))
	p.gauge("fernmoor_roster_trusted", "1 once the roster has caught up with the fleet's.", float64(oneIf(s.RosterTrusted)))
	p.gauge("fernmoor_link_bytes_per_second", "What the link is believed to carry, at most what the budget is sized for.", s.Link.Rate)
	p.gauge("fernmoor_link_round_trip_seconds", "Mean round trip to peers.", s.Link.RoundTrip.Seconds())
	p.gauge("fernmoor_link_loss_ratio", "Share of probes that living neighbors leave unanswered.", s.Link.Loss)
	p.gauge("fernmoor_link_pressure_ratio", "1 or more while the link is so full that it drops datagrams.", s.Link.Pressure)
	p.gauge("fernmoor_lag_seconds", "The longest that work has lately waited for the processor.", s.Lag.Seconds())
	p.gauge("fernmoor_round_seconds", "Length of a round.", s.Round.Seconds())
	p.gauge("fernmoor_budget_datagrams", "Most datagrams that may be sent in a round.", float64(s.Budget))
	warning := p.family("fernmoor_warning", "gauge", "code", "1 while this trouble holds.")
	for _, code := range warningCodes {
		warning(string(code), oneIf(slices.ContainsFunc(s.Warnings, func(w base.Warning) bool { return w.Code == code })))
	}
}

func (p metricsPage) traffic(c base.Counters) {
	p.counter("fernmoor_sent_datagrams_total", "Datagrams sent.", c.SentDatagrams)
	p.counter("fernmoor_sent_bytes_total", "Bytes sent, without IP and UDP headers.", c.SentBytes)
	p.counter("fernmoor_received_datagrams_total", "Datagrams received.", c.ReceivedDatagrams)
	p.counter("fernmoor_received_bytes_total", "Bytes received, without IP and UDP headers.", c.ReceivedBytes)
	dropped := p.family("fernmoor_dropped_datagrams_total", "counter", "cause", "Datagrams dropped on arrival.")
	dropped("truncated", c.Truncated)
	dropped("oversized", c.Oversized)
	dropped("foreign", c.Foreign)
	dropped("damaged", c.Damaged)
	dropped("stale", c.Stale)
	dropped("other_version", c.OtherVersion)
	dropped("wrong_key", c.WrongKey)
	dropped("unproved", c.Unproved)
	dropped("retired_key", c.RetiredKey)
	dropped("malformed", c.Malformed)
	p.counter("fernmoor_unknown_messages_total", "Messages skipped because only a later build knows their kind.", c.Unknown)
	p.counter("fernmoor_forwarded_total", "Requests passed on for other gateways.", c.Forwarded)
	p.counter("fernmoor_hedged_total", "Requests repeated along another path.", c.Hedged)
	p.counter("fernmoor_shed_total", "Messages dropped for want of budget.", c.Shed)
	p.counter("fernmoor_neighbor_changes_total", "Entries to and exits from the stable set.", c.NeighborChanges)
	p.counter("fernmoor_evictions_total", "Neighbors given up for silence.", c.Evictions)
}

func (p metricsPage) requests(t *door.Tally) {
	requests := p.family("fernmoor_requests_total", "counter", "outcome", "Lookups and ranges of this gateway's HTTP and DNS clients, by what they got.")
	requests(search.Found.String(), t.Found.Load())
	requests(search.NotFound.String(), t.NotFound.Load())
	requests(search.Complete.String(), t.Complete.Load())
	requests(search.Retry.String(), t.Retry.Load())
	p.counter("fernmoor_api_refused_total", "HTTP and DNS requests refused at once, for want of budget or memory.", t.Refused.Load())
}

func (p metricsPage) runtime(c node.Counters) {
	p.gauge("fernmoor_requests_in_flight", "Lookups and ranges under way.", float64(c.Waiting))
	p.gauge("fernmoor_peak_round_datagrams", "Most datagrams sent in one round since the start.", float64(c.Peaks.DatagramsPerRound))
	p.gauge("fernmoor_peak_round_bytes", "Most bytes sent in one round since the start.", float64(c.Peaks.BytesPerRound))
	p.counter("fernmoor_send_errors_total", "Datagrams that the operating system would not send.", c.SendErrors)
	p.counter("fernmoor_late_datagrams_total", "Datagrams dropped because a stall pushed them into a full round.", c.LateDatagrams)
	p.counter("fernmoor_peer_saves_total", "Saves of the peers, the fleet's size or the roster.", c.Saves)
	p.counter("fernmoor_peer_save_errors_total", "Failed writes of any file of the data folder.", c.SaveErrors)
}

func (p metricsPage) keys(fingerprints []string) {
	key := p.family("fernmoor_key_position", "gauge", "fingerprint", "Place of each accepted key in the key file. The key in place 1 seals.")
	for i, fingerprint := range fingerprints {
		key(fingerprint, uint64(i+1))
	}
}
