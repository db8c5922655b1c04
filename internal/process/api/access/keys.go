package access

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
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

// Faulty is the error of settings whose text could be read. Their keys cannot be used, but a removal still counts.
type Faulty struct {
	Err  error
	Text string
}

func (f *Faulty) Error() string { return f.Err.Error() }

// revokeUnlisted revokes the keys whose digests are nowhere in a TOML text, outside its comments.
func (g *Guard) revokeUnlisted(text string) (revoked int) {
	listed := map[string]bool{}
	for line := range strings.Lines(strings.ToLower(text)) {
		for _, digest := range hexDigest.FindAllString(comment.ReplaceAllString(line, ""), -1) {
			listed[digest] = true
		}
	}
	var keys []Key
	for digest := range *g.keys.Load() {
		if listed[hex.EncodeToString(digest[:])] {
			keys = append(keys, Key{SHA256: digest})
		}
	}
	_, revoked = g.setKeys(keys)
	return revoked
}

var (
	hexDigest = regexp.MustCompile(`[0-9a-f]{64}`)
	// comment also has the marks of other languages, which make the text faulty but mean the same.
	comment = regexp.MustCompile(`(#|^\s*(;|//)).*`)
)

// FollowKeys reads the keys again and again, until the context ends. While that fails it adds none. A Faulty text revokes
// those that it lacks once it has been read twice, so that it is not the middle of an edit. Only one call may run.
func (g *Guard) FollowKeys(ctx context.Context, read func() ([]Key, error), log *slog.Logger) {
	ticker := time.NewTicker(rereadEvery)
	defer ticker.Stop()
	var lastProblem, lastText string
	for {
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
			lastProblem, lastText = "", ""
			continue
		}
		if err.Error() != lastProblem {
			log.Warn("the settings have an error, so no API key is added", "error", err)
		}
		var text string
		if faulty, ok := errors.AsType[*Faulty](err); ok {
			text = faulty.Text
		}
		if text != "" && text == lastText {
			if revoked := g.revokeUnlisted(text); revoked > 0 {
				log.Warn("API keys that the faulty settings lack are revoked", "revoked", revoked)
			}
		}
		lastProblem, lastText = err.Error(), text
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
