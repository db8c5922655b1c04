package access

import (
	"context"
	"log/slog"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
)

var errRevoked = refusal.New(refusal.Unauthorized, "the API key has been revoked")

// keyring is the callers that have API keys, by the keys' digests. It is replaced, and never changed.
type keyring map[sig.Hash]*Caller

// setKeys lets these keys in, and revokes all others. One that stays keeps its caller, and so its quota.
func (g *Guard) setKeys(keys []Key) (added, revoked int) {
	old, ring := *g.keys.Load(), keyring{}
	for _, key := range keys {
		if ring[key.SHA256] = old[key.SHA256]; ring[key.SHA256] == nil {
			caller := g.newCaller("this API key", key.or(g.settings.Quota), g.requests.WithLabelValues(key.Name))
			caller.valid, caller.revoke = context.WithCancel(context.Background())
			ring[key.SHA256], added = caller, added+1
		}
	}
	g.keys.Store(&ring)
	for digest, caller := range old {
		if ring[digest] == nil {
			caller.revoke()
			revoked++
		}
	}
	return added, revoked
}

// FollowKeys reads the keys again and again, until the context ends. It keeps to the last ones while they cannot be
// read, as in the middle of an edit. Only one call may run.
func (g *Guard) FollowKeys(ctx context.Context, read func() ([]Key, error), log *slog.Logger) {
	ticker := time.NewTicker(rereadEvery)
	defer ticker.Stop()
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		keys, err := read()
		if err == nil {
			if added, revoked := g.setKeys(keys); added+revoked > 0 {
				log.Info("the API keys have changed", "added", added, "revoked", revoked, "keys", len(keys))
			}
		} else if !failing {
			log.Warn("keeping the previous API keys", "error", err)
		}
		failing = err != nil
	}
}

// Bind returns a context for one call, which also ends when the caller's key is revoked, with that refusal as its cause.
// The function must be called when the call has ended.
func (c *Caller) Bind(ctx context.Context) (context.Context, func()) {
	if c.valid == nil {
		return ctx, func() {}
	}
	ctx, end := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.valid, func() { end(errRevoked) })
	return ctx, func() { stop(); end(nil) }
}
