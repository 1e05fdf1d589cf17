// Package page is the read-only live page. It is static files, whose script polls
// StatusService.GetCluster, which is where credentials are checked.
package page

import (
	"embed"
	"net/http"
)

//go:embed index.html page.css *.js
var files embed.FS

// policy lets the page load nothing from elsewhere and run no inline script.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Paths lists where the page and its files are served.
func Paths() []string { return []string{"/", "/page.css", "/page.js", "/dom.js", "/rejects.js"} }

// Handler serves any of those.
func Handler() http.Handler {
	static := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		static.ServeHTTP(w, r)
	})
}
