package server

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"harborline.example/harborline/evm/server/jsonrpc"
)

// catchUpWait is how long a request waits for the server to catch up, so that a restart fails none that has connected.
const catchUpWait = 5 * time.Second

// door passes requests on while the server has caught up.
type door struct {
	tell    func(open bool)
	proxies []netip.Prefix // that are in front of it

	mu       sync.Mutex
	handler  http.Handler // nil while it is shut
	presence *presence
	opened   chan struct{} // is closed while it is open
}

func newDoor(tell func(open bool)) *door { return &door{tell: tell, opened: make(chan struct{})} }

var errBehind = jsonrpc.Errorf(jsonrpc.CodeLimit, "the server is catching up with the chain")

// serve has the door open whenever the follower is near the present, until the context ends.
func (d *door) serve(ctx context.Context, p *presence, handler http.Handler) {
	for p.await(ctx) {
		d.mu.Lock()
		d.handler, d.presence = handler, p
		close(d.opened)
		d.mu.Unlock()
		d.tell(true)
		p.keep(ctx)
		d.tell(false)
		d.mu.Lock()
		d.handler, d.opened = nil, make(chan struct{})
		d.mu.Unlock()
	}
}

// refusal is for each call. Its socket may have been opened before the door shut, and after a pause of the process it may run first.
func (d *door) refusal() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.handler == nil || d.presence.lag() >= maxLag {
		return errBehind
	}
	return nil
}

func (d *door) state() (http.Handler, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.handler, d.opened
}

// ServeHTTP lets pages of any origin call, since the server holds no user's key and takes no cookie.
func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if r.Method == http.MethodOptions {
		w.Header().Set("Access-Control-Allow-Headers", "*")
		w.Header().Set("Access-Control-Max-Age", "7200")
		return
	}
	handler, opened := d.state()
	if handler == nil {
		select {
		case <-opened:
		case <-time.After(catchUpWait):
		}
		handler, _ = d.state()
	}
	if handler == nil {
		w.Header().Set("Retry-After", "1")
		http.Error(w, errBehind.Error(), http.StatusServiceUnavailable)
		return
	}
	handler.ServeHTTP(w, r)
}
