package api

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/loopback"
	"fernmoor.example/fernmoor/internal/base/permit"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// guard lets in only the token's holders or, if there is no token, this
// machine's own programs. A browser on this machine is such a program, so the
// pages of other sites that it runs are kept out too.
func (h *handler) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, good := h.callerOf(r)
		tellPrefix(w, caller, good)
		switch o := h.objectionTo(r); {
		case o == objection{}:
			next.ServeHTTP(w, r)
		case o.beyondRights:
			w.Header().Set("WWW-Authenticate", challenge+`, error="insufficient_scope"`)
			fallthrough
		default:
			h.deny(w, r, o.code, o.reason)
		}
	})
}

func tellPrefix(w http.ResponseWriter, caller access.Caller, good bool) {
	if good && caller.Within != nil {
		w.Header().Set(permit.PrefixHeader, tokenPrefix(caller))
	}
}

// objection is why the guard keeps a request out. Its zero value lets it in.
type objection struct {
	code         int
	reason       string
	beyondRights bool
}

func (h *handler) objectionTo(r *http.Request) objection {
	switch beyond := h.beyondRights(r); {
	case fromOtherOrigin(r):
		return objection{code: http.StatusForbidden, reason: "a web page from another origin may not use this API"}
	case !h.needsToken(r) && !loopback.IsHost((&url.URL{Host: r.Host}).Hostname()):
		// A site whose name was rebound to 127.0.0.1 passes for the same origin, but sends its own name.
		reason := fmt.Sprintf("host %.80q is not loopback: without a token, call this API as localhost or by its IP address", r.Host)
		return objection{code: http.StatusForbidden, reason: reason}
	case beyond != "":
		return objection{code: http.StatusForbidden, reason: beyond, beyondRights: true}
	case !h.admits(r):
		return objection{code: http.StatusUnauthorized, reason: "the token is missing or wrong, or has expired: send the header Authorization: Bearer TOKEN"}
	}
	return objection{}
}

// diskAnswersWithin is far more than a slow card takes. A client may give up sooner.
const diskAnswersWithin = 10 * time.Second

// guardChange comes after guard, for a request that changes what the agent stores. Any user of the machine may read,
// but this needs the token, or a permit that shows the right to write the data folder.
func (h *handler) guardChange(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request := r.URL.Path + "?" + r.URL.RawQuery
		var by string
		switch caller, good := h.callerOf(r); {
		case good && caller.Role == access.Operate:
			by = "token"
		case h.DataDir != "" && !h.disk.Answers(h.DataDir, diskAnswersWithin):
			refuse(w, http.StatusServiceUnavailable, "nothing is changed: the data folder's disk does not answer")
			return
		case permit.Use(h.DataDir, r.Header.Get(permit.Header), request):
			by = "data folder"
		default:
			h.refuseChange(w, r)
			return
		}
		h.audit(r, "a client changes the outage record", "query", fmt.Sprintf("%.200s", r.URL.RawQuery), "allowed_by", by)
		next(w, r)
	}
}

func (h *handler) refuseChange(w http.ResponseWriter, r *http.Request) {
	const byFolder = "run 'fernmoor outage' on the agent's machine, as a user who may write its data folder"
	if h.DataDir != "" {
		w.Header().Set(permit.FolderHeader, url.PathEscape(h.DataDir))
	}
	if !h.hasTokens() {
		h.deny(w, r, http.StatusForbidden, "a change needs a token, and this agent has none: "+byFolder)
		return
	}
	h.deny(w, r, http.StatusUnauthorized, "a change needs the token, on loopback too: send the header Authorization: Bearer TOKEN, or "+byFolder)
}

var errTokenReplaced = errors.New("the token has been replaced")

func (h *handler) needsToken(r *http.Request) bool {
	return h.hasTokens() && r.Context().Value(tokenWaived{}) == nil
}

// admits reports whether a request has the token and the rights that it needs now. A stream asks again before each line.
func (h *handler) admits(r *http.Request) bool {
	_, good := h.callerOf(r)
	return (good || !h.needsToken(r)) && h.beyondRights(r) == ""
}

type tokenWaived struct{}

// WithoutToken returns a [Handler] as it would be with no token, for a loopback listener beside one that needs it.
func WithoutToken(handler http.Handler) http.Handler { return tokenless{handler} }

type tokenless struct{ next http.Handler }

func (t tokenless) ServeHTTP(w http.ResponseWriter, r *http.Request) { t.next.ServeHTTP(w, waived(r)) }

func (t tokenless) ErrandFor(r *http.Request, waited time.Duration) door.Errand {
	if errands, has := t.next.(door.Errands); has {
		return errands.ErrandFor(waived(r), waited)
	}
	return nil
}

func waived(r *http.Request) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), tokenWaived{}, true))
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

func sameToken(given, token string) bool {
	// Comparing hashes hides the token's length as well.
	got, want := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(token))
	return token != "" && subtle.ConstantTimeCompare(got[:], want[:]) == 1
}
