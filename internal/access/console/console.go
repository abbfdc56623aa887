// Package console is the page that every node serves to a browser.
//
// The page is only static files. It gets all that it shows from the public JSON API, with
// the viewer's token, so it can see nothing that the viewer could not, and the files need no
// protection. It changes nothing, and never calls Outcome, which aborts an undecided transaction.
//
// Start reading at static/main.js. The modules are served as they are written, with no
// build step. Those in static/jsdiff are unchanged from version 10.0.1 of the npm package "diff".
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var static embed.FS

// Agents choose names, contents and messages, and an admin's browser shows them. The page
// makes only text nodes of them. Should it slip, this policy has the browser refuse to parse a
// string as markup, to run any script but ours, and to fetch from anywhere but this node.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the console at "/".
func Handler() http.Handler {
	root, _ := fs.Sub(static, "static") // the name is valid
	files := http.FileServerFS(root)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache") // so that an upgrade never mixes old modules with new
		files.ServeHTTP(w, r)
	})
	return mux
}
