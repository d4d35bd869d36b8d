package api

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAScrapeIsCompressedForThoseWhoTakeIt(t *testing.T) {
	handler := Handler(Config{Directory: directorytest.NewFake(1, 2)})
	scrape := func(encodings string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodGet, "http://127.0.0.1/metrics", http.NoBody), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", encodings)
		handler.ServeHTTP(response, request)
		return response
	}
	plain, packed := scrape("gzip;q=0").Body.String(), scrape("br, gzip")
	size := packed.Body.Len()
	reader, err := gzip.NewReader(packed.Body)
	if err != nil {
		t.Fatal(err)
	}
	if text, _ := io.ReadAll(reader); string(text) != plain || size > len(plain)/3 || packed.Header().Get("Content-Encoding") != "gzip" {
		t.Errorf("%d bytes for\n%s\nwant\n%s", size, text, plain)
	}
}
