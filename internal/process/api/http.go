package api

import (
	"net/http"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
)

// allowBrowsers lets pages of any origin call the API. That is safe because a browser adds neither a
// signature nor an API key by itself.
func (s *service) allowBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("Access-Control-Expose-Headers", "*")
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		h.Set("Access-Control-Allow-Methods", "GET, POST")
		h.Set("Access-Control-Allow-Headers", "*, Authorization") // the wildcard leaves that one out
		h.Set("Access-Control-Max-Age", "7200")
		s.answerUnplaced(w, r, func() { w.WriteHeader(http.StatusNoContent) })
	})
}

// explainEncoding answers the requests that curl makes by default. Connect would give them a status and no words.
func explainEncoding(path string, next http.Handler) (string, http.Handler) {
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-Type") == "application/x-www-form-urlencoded" ||
			(r.Method == http.MethodGet && !r.URL.Query().Has("encoding")) {
			refuse(w, r, refusal.New(refusal.Malformed, "POST the request with Content-Type: application/json, as curl --json does"))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// refuse answers a call that will not be served, in its own protocol.
func refuse(w http.ResponseWriter, r *http.Request, no *refusal.Error) {
	if offered, _ := frame.Offer(r); !offered {
		_ = errorWriter.Write(w, r, connectError(no)) // it fails only if the client has gone
	} else if socket, err := frame.Accept(w, r, transferTimeout); err == nil {
		endSocket(socket, no)
	}
}

var errorWriter = connect.NewErrorWriter()
