// Package statuspage serves the page that field crews open on a phone. The page
// is static and holds no secret: it gets all it shows from the HTTP API.
package statuspage

import (
	"embed"
	"net/http"
)

//go:embed index.html ui
var files embed.FS

// contentPolicy allows only the page's own files. With Trusted Types the
// browser also refuses to parse any string as markup, so names stay text.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'"

// Register adds the page at / and its files under /ui/. They need no token.
func Register(mux *http.ServeMux) {
	fileServer := http.FileServerFS(files)
	serve := func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(w, r)
	}
	mux.HandleFunc("GET /{$}", serve)
	mux.HandleFunc("GET /ui/{file}", serve)
}
