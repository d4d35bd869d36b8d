package api

import (
	"bytes"
	"encoding/json"
	"net"
	"net/http"
	"net/url"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const reasonTooMany = "this gateway is overloaded, with more requests than its message budget, processor or memory allows: " + search.OverloadAdvice

// Serve starts serving. It fills in the config's Classify, Explain and PutOff.
func Serve(listener net.Listener, config door.Config) *door.Server {
	config.Classify, config.Explain, config.PutOff = classify, explain, putOff
	return door.Serve(listener, config)
}

// classes go by the start of a request's path. The first that fits counts.
var classes = []struct {
	prefix []byte
	class  door.Class
}{
	{[]byte("/v1/gateways"), door.Question},
	{[]byte("/v1/picture"), door.Report},
	{[]byte(findPath), door.Report},
	{[]byte("/v1/watch/outage"), door.Report},
	{[]byte("/v1/watch"), door.Watch},
	{[]byte("/v1/events"), door.Watch},
	{[]byte("/v1/health"), door.Bulk},
	{[]byte("/v1/debug"), door.Bulk},
}

func classify(head []byte) door.Class {
	method, rest, _ := bytes.Cut(head, []byte(" "))
	target, _, _ := bytes.Cut(rest, []byte(" "))
	path := pathOf(target)
	for _, known := range classes {
		if bytes.HasPrefix(path, known.prefix) {
			return known.class
		}
	}
	if string(method) == http.MethodGet || string(method) == http.MethodHead {
		return door.Local
	}
	return door.Bulk
}

// pathOf returns the path by which a request will be routed. Its target may be a whole URL, and may have escapes.
func pathOf(target []byte) []byte {
	path, _, _ := bytes.Cut(target, []byte("?"))
	if bytes.HasPrefix(path, []byte("/")) && !bytes.Contains(path, []byte("%")) {
		return path
	}
	parsed, err := url.ParseRequestURI(string(path))
	if err != nil {
		return nil // net/http refuses it at once.
	}
	return []byte(parsed.Path)
}

// explain words the answers that the door gives by itself.
func explain(code int, reason string) []byte {
	var body any = answer.Outcome{Status: "error", Reason: reason}
	if code == http.StatusServiceUnavailable {
		// All refusals are alike, so that they cost next to nothing, and that of a range must have its list.
		body = answer.Page(nil, fernmoor.Page{}, errTooMany)
	}
	text, _ := json.Marshal(body) // It always encodes.
	return append(text, '\n')
}
