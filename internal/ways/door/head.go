package door

import "bytes"

// What a request holds inside net/http, as measured: its stack and buffers, and
// its head as text and as a map.
const (
	exchangeBytes = 28 << 10
	headCopies    = 3
	lineBytes     = 128
)

// head is what the door needs to know of a request. Parsing it is left to net/http.
type head struct {
	// length is 0 while the head is incomplete.
	length, lines int
	// simple is a GET of HTTP/1.1 that ends with its head and keeps the connection
	// open. Only behind such a request does the door know where the next begins.
	simple bool
	// mayHaveBody: something that follows the head may belong to the request.
	mayHaveBody bool
}

// scanHead looks at the request that text begins with. In any doubt it is not simple.
func scanHead(text []byte) (h head) {
	for rest := text; ; h.lines++ {
		line, after, whole := bytes.Cut(rest, []byte("\n"))
		if !whole {
			return head{}
		}
		line, rest = bytes.TrimSuffix(line, []byte("\r")), after
		switch {
		case len(line) == 0:
			h.length = len(text) - len(rest)
			return h
		case h.lines == 0:
			h.simple = bytes.HasPrefix(line, []byte("GET ")) && bytes.HasSuffix(line, []byte(" HTTP/1.1"))
		case h.simple && bytes.EqualFold(line, []byte("content-length: 0")):
		case hasPrefixFold(line, "content-length"), hasPrefixFold(line, "transfer-encoding"):
			h.simple, h.mayHaveBody = false, true
		case line[0] == ' ' || line[0] == '\t':
			// It may go on with any of these headers.
			h.simple = false
		case hasPrefixFold(line, "connection"):
			h.simple = h.simple && !hasFold(line, "close")
		}
	}
}

func hasPrefixFold(line []byte, prefix string) bool {
	return len(line) >= len(prefix) && bytes.EqualFold(line[:len(prefix)], []byte(prefix))
}

func hasFold(line []byte, word string) bool {
	for i := range line {
		if hasPrefixFold(line[i:], word) {
			return true
		}
	}
	return false
}

// costBytes is the most memory that net/http will hold for the request.
func (h head) costBytes() int {
	return exchangeBytes + headCopies*h.length + lineBytes*h.lines
}
