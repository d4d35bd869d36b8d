package api

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
)

// A compressor takes about a megabyte, so callers take turns at one, and it is freed between scrapes.
var (
	compressing sync.Mutex
	compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
)

// writeCompressed sends text in a quarter of the bytes to a caller that takes gzip, as Prometheus does.
func writeCompressed(w http.ResponseWriter, r *http.Request, write func(io.Writer)) {
	w.Header().Set("Vary", "Accept-Encoding")
	if !slices.Contains(strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip") {
		write(w)
		return
	}
	var packed bytes.Buffer
	compressing.Lock()
	compressor := compressors.Get().(*gzip.Writer)
	compressor.Reset(&packed)
	write(compressor)
	_ = compressor.Close() // A buffer takes all.
	compressors.Put(compressor)
	compressing.Unlock()
	w.Header().Set("Content-Encoding", "gzip")
	_, _ = packed.WriteTo(w) // It fails only when the caller has gone.
}
