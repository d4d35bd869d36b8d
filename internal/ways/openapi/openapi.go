// Package openapi serves the OpenAPI document of the HTTP API. Its test holds the server to that document.
package openapi

import (
	_ "embed"
	"net/http"
)

//go:embed openapi.json
var document []byte

// Register adds the document at /openapi.json. It needs no token.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(document) // It fails only when the caller has gone.
	})
}
