package api

import (
	"bufio"
	"bytes"
	"net/http"

	"fernmoor.example/fernmoor/internal/ways/answer"
)

// A browser's EventSource gives up for good on any status but 200, and reconnects after a stream that ends.
// So where others get 503, it gets a stream of one error event.

// fromEventSource goes by the two headers that the standard has it send.
func fromEventSource(r *http.Request) bool {
	return r.Method == http.MethodGet && r.Header.Get("Accept") == eventStream && r.Header.Get("Cache-Control") == "no-cache"
}

// putOff returns that stream for a watch which the door has no room for, or nothing if 503 will do.
func putOff(head []byte) (contentType string, body []byte) {
	if !bytes.Contains(head, []byte(eventStream)) {
		return "", nil
	}
	if r, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(head))); err != nil || !fromEventSource(r) {
		return "", nil
	}
	var stream bytes.Buffer
	_ = writeServerSent(&stream, answer.Event{Event: answer.LastEvent(errTooMany)}) // A buffer takes anything.
	return eventStream, stream.Bytes()
}
