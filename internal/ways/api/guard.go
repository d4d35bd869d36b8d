package api

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/loopback"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// guard lets in only the token's holders or, if there is no token, this
// machine's own programs. A browser on this machine is such a program, so the
// pages of other sites that it runs are kept out too.
func (h *handler) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case fromOtherOrigin(r):
			refuse(w, http.StatusForbidden, "a web page from another origin may not use this API")
		case !h.needsToken(r) && !loopback.IsHost((&url.URL{Host: r.Host}).Hostname()):
			// A site whose name was rebound to 127.0.0.1 passes for the same origin, but sends its own name.
			refuse(w, http.StatusForbidden, "host %.80q is not loopback: without a token, call this API as localhost or by its IP address", r.Host)
		case !h.admits(r):
			w.Header().Set("WWW-Authenticate", challenge)
			refuse(w, http.StatusUnauthorized, "the token is missing or wrong: send the header Authorization: Bearer TOKEN")
		default:
			next.ServeHTTP(w, r)
			return
		}
		h.metrics.denied.Add(1)
	})
}

// diskAnswersWithin is far more than a slow card takes. A client may give up sooner.
const diskAnswersWithin = 10 * time.Second

// guardChange comes after guard, for a request that changes what the agent stores. Any user of the machine may read,
// but this needs the token, or a permit that shows the right to write the data folder.
func (h *handler) guardChange(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request := r.URL.Path + "?" + r.URL.RawQuery
		var by string
		switch {
		case h.Token != nil && hasToken(r, h.Token()):
			by = "token"
		case h.DataDir != "" && !h.disk.Answers(h.DataDir, diskAnswersWithin):
			refuse(w, http.StatusServiceUnavailable, "nothing is changed: the data folder's disk does not answer")
			return
		case store.UsePermit(h.DataDir, r.Header.Get(store.PermitHeader), request):
			by = "data folder"
		default:
			h.refuseChange(w)
			return
		}
		if h.Log != nil {
			h.Log.Warn("a client changes the outage record", "request", request, "client", r.RemoteAddr, "allowed_by", by)
		}
		next(w, r)
	}
}

func (h *handler) refuseChange(w http.ResponseWriter) {
	const byFolder = "run 'fernmoor outage' on the agent's machine, as a user who may write its data folder"
	h.metrics.denied.Add(1)
	if h.DataDir != "" {
		w.Header().Set(store.FolderHeader, url.PathEscape(h.DataDir))
	}
	if h.Token == nil {
		refuse(w, http.StatusForbidden, "a change needs a token, and this agent has none: %s", byFolder)
		return
	}
	w.Header().Set("WWW-Authenticate", challenge)
	refuse(w, http.StatusUnauthorized, "a change needs the token, on loopback too: send the header Authorization: Bearer TOKEN, or %s", byFolder)
}

const challenge = `Bearer realm="fernmoor"`

var errTokenReplaced = errors.New("the token has been replaced")

func (h *handler) needsToken(r *http.Request) bool {
	return h.Token != nil && r.Context().Value(tokenWaived{}) == nil
}

// admits reports whether a request has the token that it needs now. A stream asks again before each line.
func (h *handler) admits(r *http.Request) bool { return !h.needsToken(r) || hasToken(r, h.Token()) }

type tokenWaived struct{}

// WithoutToken returns a [Handler] as it would be with no token, for a loopback listener beside one that needs it.
func WithoutToken(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), tokenWaived{}, true)))
	})
}

// fromOtherOrigin covers GET too, unlike http.CrossOriginProtection: even an unread lookup spends the budget.
func fromOtherOrigin(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	if r.Header.Get("Origin") == "" {
		return false
	}
	origin, err := url.Parse(r.Header.Get("Origin"))
	return err != nil || !strings.EqualFold(origin.Host, r.Host)
}

func hasToken(r *http.Request, token string) bool { return bears(r.Header.Get("Authorization"), token) }

func bears(authorization, token string) bool {
	scheme, given, _ := strings.Cut(authorization, " ")
	// Comparing hashes hides the token's length as well.
	got, want := sha256.Sum256([]byte(strings.TrimSpace(given))), sha256.Sum256([]byte(token))
	return token != "" && strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare(got[:], want[:]) == 1
}
