package api

import (
	"cmp"
	"fmt"
	"math/bits"
	"net/http"
	"slices"
	"strings"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/permit"
	"fernmoor.example/fernmoor/internal/ways/access"
)

// holderOfTheToken is whoever has the one token of --token-file.
var holderOfTheToken = access.Caller{Name: "token", Role: access.Operate}

func (h *handler) hasTokens() bool { return h.Token != nil || h.Callers != nil }

// callerOf returns whose token a request has, and whether that is good now. One that has expired still has its name.
func (h *handler) callerOf(r *http.Request) (caller access.Caller, good bool) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	switch token = strings.TrimSpace(token); {
	case !strings.EqualFold(scheme, "Bearer"):
	case h.Token != nil && sameToken(token, h.Token()):
		return holderOfTheToken, true
	case h.Callers != nil:
		caller, good = h.Callers().Find(token)
	}
	return caller, good && !caller.Expired()
}

// These are all the paths that a caller with a prefix may use, beside a lookup's. So a new one is closed to it until it is listed.
var (
	// A batch checks its own ids.
	pathsWithNoRange = []string{"/v1/status", "/readyz", "/v1/parse", "/v1/lookups"}
	pathsWithRanges  = []string{
		"/v1/gateways", "/v1/watch", "/v1/watch/outage", "/v1/events", "/v1/health", tagsPath,
		"/v1/picture", "/v1/picture/retire", "/v1/picture/unretire", "/v1/picture/retired", findPath,
	}
)

const challenge = `Bearer realm="fernmoor"`

// challengeFor tells the holder of a token that has expired so, as RFC 6750 has it.
func (h *handler) challengeFor(r *http.Request) string {
	if caller, _ := h.callerOf(r); caller.Expired() {
		return challenge + `, error="invalid_token", error_description="the token has expired"`
	}
	return challenge
}

func tokenPrefix(caller access.Caller) string {
	return fmt.Sprintf("%s/%d", caller.Within.From, bits.LeadingZeros64(uint64(caller.Within.From^caller.Within.To)))
}

const reasonPrefix = "this token is only for one prefix: name ids or ranges within "

// beyondRights returns why a request's caller may not make it, or nothing.
func (h *handler) beyondRights(r *http.Request) string {
	caller, good := h.callerOf(r)
	switch reads := r.Method == http.MethodGet || r.Method == http.MethodHead || r.URL.Path == "/v1/lookups"; {
	case good && !reads && caller.Role != access.Operate:
		return "this token may only read"
	case good && caller.Within != nil && !keepsWithin(caller, r):
		return reasonPrefix + tokenPrefix(caller)
	}
	return ""
}

func keepsWithin(caller access.Caller, r *http.Request) bool {
	outside := func(text string) bool {
		id, err := fernmoor.ParseID(text)
		return err != nil || caller.Excludes(id)
	}
	if id, isLookup := strings.CutPrefix(r.URL.Path, "/v1/gateways/"); isLookup {
		return !outside(strings.TrimSuffix(strings.TrimSuffix(id, "/status"), "/why"))
	}
	if !slices.Contains(pathsWithRanges, r.URL.Path) {
		return slices.Contains(pathsWithNoRange, r.URL.Path)
	}
	q := r.URL.Query()
	if r.URL.Path == findPath && !namesRange(q) {
		return true // It searches the caller's prefix.
	}
	wider := func(text string) bool {
		ids, err := fernmoor.ParsePrefix(text)
		return err != nil || !caller.Covers(ids)
	}
	return (q.Has("prefix") || q.Has("from") && q.Has("to")) && !slices.ContainsFunc(q["prefix"], wider) && !slices.ContainsFunc(slices.Concat(q["from"], q["to"]), outside)
}

// mayKnow reports whether some ids are all within the caller's prefix now.
func (h *handler) mayKnow(r *http.Request, ids ...fernmoor.ID) bool {
	caller, good := h.callerOf(r)
	return !good || len(ids) == 0 || caller.Covers(fernmoor.Range{From: slices.Min(ids), To: slices.Max(ids)})
}

// allowsBatch has answered if it does not.
func (h *handler) allowsBatch(w http.ResponseWriter, r *http.Request, ids []fernmoor.ID) bool {
	if !h.mayKnow(r, ids...) {
		h.deny(w, r, http.StatusForbidden, reasonPrefix+cmp.Or(w.Header().Get(permit.PrefixHeader), "it"))
		return false
	}
	return true
}
