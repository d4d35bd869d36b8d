package api

import (
	"bytes"
	"encoding/json"
	"net"
	"net/http"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const reasonTooMany = "this gateway has more requests than its message budget, its processor or its memory allows"

// Serve starts serving. It fills in the config's Classify and Explain.
func Serve(listener net.Listener, config door.Config) *door.Server {
	config.Classify, config.Explain = classify, explain
	return door.Serve(listener, config)
}

func classify(head []byte) door.Class {
	switch {
	case bytes.HasPrefix(head, []byte("GET /v1/gateways")):
		return door.Question
	case bytes.HasPrefix(head, []byte("GET /v1/picture")):
		return door.Report
	case bytes.HasPrefix(head, []byte("GET /v1/watch")), bytes.HasPrefix(head, []byte("GET /v1/health")), !bytes.HasPrefix(head, []byte("GET ")):
		return door.Stream
	}
	return door.Local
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
