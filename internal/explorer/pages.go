package explorer

import (
	"embed"
	"html/template"
	"net/http"
	"strings"
)

//go:embed assets
var assets embed.FS

// indexTemplate takes the relative URL of the explorer's root. No URL is absolute, so a reverse proxy can serve
// the explorer under any path prefix.
var indexTemplate = template.Must(template.ParseFS(assets, "assets/index.html"))

func addPages(mux *http.ServeMux) {
	for _, page := range []string{
		"/{$}", "/ledger/{name}", "/message/{id...}", "/search", "/problems", "/messages", "/failed", "/all", "/decisions",
		"/refusals", "/channels", "/overhead", "/verify",
	} {
		mux.Handle("GET "+page, newIndexHandler(http.StatusOK))
	}
	mux.Handle("GET /", newIndexHandler(http.StatusNotFound))
	for _, name := range []string{"app.js", "app.css", "icon.svg"} {
		mux.HandleFunc("GET /assets/"+name, func(w http.ResponseWriter, r *http.Request) {
			http.ServeFileFS(w, r, assets, "assets/"+name)
		})
	}
}

func newIndexHandler(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.WriteHeader(status)
		root := "./" + strings.Repeat("../", strings.Count(r.URL.EscapedPath(), "/")-1)
		_ = indexTemplate.Execute(w, root) // It fails only if the viewer has disconnected.
	}
}
