package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/process/api/amend"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

const (
	watchEvery = time.Second
	askTimeout = 10 * time.Second
	// maxRegistryBytes leaves room for the proofs beside the changes.
	maxRegistryBytes = 2 * wire.MaxHistoryBytes
	// handoverPatience is how long a retired sequencer stays for peers that may lack the proof of its hand-over.
	handoverPatience = 10 * time.Second
)

// askPause is the time between a node's requests for the registry. It grows from the least while the node is not ready,
// stays there while it awaits a new key, and is otherwise the most.
var askPause = timing.Backoff{Least: 2 * time.Second, Most: 30 * time.Second}

// refresh teaches network a gateway's registry, and returns the newest slot that the gateway proves, or zero.
func refresh(ctx context.Context, network *wire.Network, gateway wire.NodeID) (wire.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	service := harborlinev1connect.NewRegistryServiceClient(registryClient, network.Gateway(gateway.Index).URL,
		connect.WithReadMaxBytes(maxRegistryBytes))
	reply, err := amend.From(ctx, service, network)
	var newest wire.FinalHeader
	if wire.DecodeUntrusted(reply.GetFinalHeader(), &newest) != nil || newest.Finality.Verify(network, &newest.Header) != nil {
		return 0, err
	}
	return newest.Header.Slot, err
}

// registryClient keeps no connection and follows no redirect. A gateway's certificate may come from a private
// authority: nothing secret is sent, and the registry proves itself.
var registryClient = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// seatWatch keeps a node's registry in its folder, and covers for the log where that cannot reach the node: when the
// node has been retired or is too old, so that all have dropped its links, or has a next key that they already expect.
type seatWatch struct {
	folder  *layout.Folder
	host    *host.Host
	log     *slog.Logger
	lodgers *lodgers // nil unless the node is a shared executor

	known   *wire.Network // what the core and the gateways have taught
	saved   uint32        // the amendments in the folder's file
	unsaved bool          // the last write of that file failed
	slot    wire.Slot     // the newest that a gateway has proven
	redone  wire.Slot     // redoneThrough when the core started
	asked   time.Time
	turn    int       // of the gateways
	inVain  int       // requests since the node was last ready
	lost    time.Time // when the seat was first seen to be another key's
}

// newSeatWatch must be called before the node's core starts, since that may teach the folder's Network more than the
// folder's file has.
func newSeatWatch(folder *layout.Folder, log *slog.Logger) *seatWatch {
	known := folder.Network.Clone()
	return &seatWatch{
		folder: folder, log: log, known: known, saved: known.Registry().Changes, turn: rand.IntN(wire.MaxMembers),
		redone: redoneThrough(known, folder.Self),
	}
}

func (w *seatWatch) attach(h *host.Host) {
	if w.host = h; w.lodgers != nil {
		w.lodgers.host = h
	}
}

// ready reports whether the node is, with all its chains.
func (w *seatWatch) ready() bool {
	if w.lodgers != nil {
		return w.lodgers.ready("")
	}
	return w.host.Ready()
}

// run returns when ctx ends, with wire.ErrRetired, wire.ErrNewerRules or a *wire.RedoError, or if a copy of the node runs.
func (w *seatWatch) run(ctx context.Context) error {
	w.asked = time.Now()
	var seatEnded <-chan struct{}
	if w.lodgers != nil {
		seatEnded = w.lodgers.ended
		w.lodgers.tend(ctx, w.known.Clone())
	}
	defer w.save()
	copied := make(chan error, 1)
	go func() {
		if err := watchAddress(ctx, w.folder, w.log); err != nil {
			copied <- err
		}
	}()
	for tick := time.Tick(watchEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case err := <-copied:
			return err
		case <-tick:
		case <-seatEnded:
		}
		if time.Since(w.asked) >= w.pause() {
			if err := w.ask(ctx); errors.Is(err, wire.ErrNewerRules) { // after any other, another is asked next time
				return err
			}
		}
		if w.save(); w.retired() {
			return wire.ErrRetired
		}
		if w.lodgers == nil { // a shared executor's seats learn of a redo by themselves
			if err := w.redo(); err != nil {
				return err
			}
		} else if !w.unsaved {
			w.lodgers.tend(ctx, w.known.Clone())
		}
	}
}

func (w *seatWatch) pause() time.Duration {
	switch {
	case w.folder.HasNextKey() || !w.lost.IsZero():
		return askPause.Least
	case w.ready():
		w.inVain = 0
		return askPause.Most
	}
	return askPause.Pause(w.inVain)
}

func (w *seatWatch) ask(ctx context.Context) error {
	w.asked = time.Now()
	w.inVain++
	told := w.known.Clone()
	slot, err := refresh(ctx, told, w.nextGateway())
	w.take(told, slot)
	w.host.Teach(told)
	return err
}

// take keeps what a gateway has proven, unless it is of another era. That is saved once the core has stopped.
func (w *seatWatch) take(told *wire.Network, slot wire.Slot) {
	if told.Era() == w.known.Era() {
		w.known.Adopt(told)
		w.slot = max(w.slot, slot)
	}
}

// nextGateway takes them in turn, since any may be down, retired or lying. A gateway can learn nothing from itself.
func (w *seatWatch) nextGateway() wire.NodeID {
	others := slices.DeleteFunc(slices.Clone(w.known.Gateways().Held()), func(g wire.NodeID) bool { return g == w.folder.Self })
	if w.turn++; len(others) == 0 {
		return w.folder.Self
	}
	return others[w.turn%len(others)]
}

func (w *seatWatch) save() {
	w.known.Adopt(w.folder.Network)
	if changes := w.known.Registry().Changes; changes > w.saved {
		err := layout.SaveRegistry(w.folder.Dir, w.known)
		if err == nil {
			w.saved = changes
		} else if !w.unsaved {
			w.log.Warn("cannot write the registry to the node's folder, and will keep trying", "error", err)
		}
		w.unsaved = err != nil
	}
}

func (w *seatWatch) retired() bool {
	if w.lodgers != nil {
		return len(w.known.Seats(w.folder.Key.Public())) == 0
	}
	if w.known.Member(w.folder.Self).Key == w.folder.Key.Public() {
		return false
	}
	if w.lost.IsZero() {
		w.lost = time.Now()
	}
	if w.unsaved && w.folder.HasNextKey() { // the next start finds that key's seat in the file
		return false
	}
	movedOn := w.slot > w.known.Prove(0).Header.Slot || time.Since(w.lost) > handoverPatience
	return movedOn || w.folder.Self.Role != wire.RoleSequencer
}
