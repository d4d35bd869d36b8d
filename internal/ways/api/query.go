package api

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// query is a request's parameters.
type query struct{ url.Values }

// parseQuery is parseRepeatable for parameters that may be given only once, which is all but tag.
func parseQuery(r *http.Request, known ...string) (query, error) {
	if r.URL.RawQuery == "" {
		return query{}, nil
	}
	q, err := parseRepeatable(r, known...)
	return q, cmp.Or(err, q.single(known...))
}

func (q query) single(names ...string) error {
	for _, name := range names {
		if len(q.Values[name]) > 1 && name != "tag" {
			return invalid.Errorf("parameter %s is given more than once", name)
		}
	}
	return nil
}

// parseRepeatable refuses what it does not know, since a misspelled parameter would change the question unseen.
func parseRepeatable(r *http.Request, known ...string) (query, error) {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return query{}, invalid.Errorf("the query is malformed: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(known, name) {
			return query{}, invalid.Errorf("unknown parameter %.40q: this path takes %s", name, strings.Join(known, ", "))
		}
	}
	return query{values}, nil
}

func (q query) timeout() (time.Duration, error) {
	if !q.Has("timeout") {
		return fernmoor.DefaultTimeout, nil
	}
	timeout, err := time.ParseDuration(q.Get("timeout"))
	if err != nil || timeout <= 0 || timeout > fernmoor.MaxTimeout {
		return 0, invalid.Errorf("timeout %.40q must be a time with its unit, such as 500ms or 3s, above 0 and up to %gs",
			q.Get("timeout"), fernmoor.MaxTimeout.Seconds())
	}
	return timeout, nil
}

// withMaxAge returns a request whose context has that parameter.
func (q query) withMaxAge(r *http.Request) (*http.Request, error) {
	if !q.Has("max_age") {
		return r, nil
	}
	age, err := directory.ParseMaxAge(q.Get("max_age"))
	return r.WithContext(directory.WithMaxAge(r.Context(), age)), err
}

func (q query) limit() (int, error) {
	if !q.Has("limit") {
		return fernmoor.DefaultLimit, nil
	}
	limit, err := strconv.Atoi(q.Get("limit"))
	if err != nil || limit < 1 || limit > fernmoor.MaxLimit {
		return 0, invalid.Errorf("limit %.40q must be a number from 1 to %d: ask for further pages with from=next",
			q.Get("limit"), fernmoor.MaxLimit)
	}
	return limit, nil
}

func (q query) flag(name string) (bool, error) {
	if !q.Has(name) {
		return false, nil
	}
	set, err := strconv.ParseBool(q.Get(name))
	if err != nil {
		return false, invalid.Errorf("%s %.40q must be 1 or 0, or true or false", name, q.Get(name))
	}
	return set, nil
}

func (q query) streamed() (bool, error) {
	streamed, err := q.flag("stream")
	if streamed && q.Has("limit") {
		return false, invalid.Errorf("a stream has no pages: leave limit out, and stop reading when you have enough")
	}
	return streamed, err
}

func (q query) tags() ([]string, error) {
	if slices.Contains(q.Values["tag"], "") {
		return nil, invalid.Errorf("tag is empty: leave it out to list every gateway")
	}
	return q.Values["tag"], nil
}

// profiles reports whether the gateways' profiles are wanted. Only they can be filtered by tag.
func (q query) profiles() (bool, error) {
	if q.Has("include") && q.Get("include") != "profile" {
		return false, invalid.Errorf("include %.40q must be profile", q.Get("include"))
	}
	tags, err := q.tags()
	return q.Has("include") || len(tags) > 0, err
}

// typedRange returns the prefix or the two ends, as the caller spelled them.
func (q query) typedRange() []string {
	if q.Has("prefix") {
		return []string{q.Get("prefix")}
	}
	return []string{q.Get("from"), q.Get("to")}
}

// idRange reads from and to, or a prefix. With a prefix, from asks for a later page.
func namesRange(q url.Values) bool { return q.Has("prefix") || q.Has("from") || q.Has("to") }

func (q query) idRange() (fernmoor.Range, error) {
	switch {
	case q.Has("prefix") && q.Has("to"):
		return fernmoor.Range{}, invalid.Errorf("prefix and to cannot go together: give prefix=ID/BITS, or from=ID and to=ID")
	case q.Has("from") && q.Has("to"):
		return fernmoor.ParseRange(q.Get("from"), q.Get("to"))
	case !q.Has("prefix"):
		return fernmoor.Range{}, invalid.Errorf("the range is missing: give prefix=ID/BITS, or both from=ID and to=ID")
	}
	r, err := fernmoor.ParsePrefix(q.Get("prefix"))
	if err != nil || !q.Has("from") {
		return r, err
	}
	from, err := fernmoor.ParseID(q.Get("from"))
	if err == nil && !r.Contains(from) {
		err = invalid.Errorf("from %s lies outside prefix %s", from, q.Get("prefix"))
	}
	return fernmoor.Range{From: from, To: r.To}, err
}
