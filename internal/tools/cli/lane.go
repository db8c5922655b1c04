package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/proof"
)

// A command's submission may be ordered at any time until it has an outcome. It must not run after the signer's next
// command, so that one goes on in the same lane, which a file in the user's cache remembers. So as not to overtake
// commands that still run, it leaves once theirs are saved. Positions alone keep the order: a mistake in waiting costs an abort.
// A command that cannot use the cache takes a new lane, and says so if it ends without an outcome.

// lockPause is how long a command sleeps before it tries a lock again.
const lockPause = 5 * time.Millisecond

// keptLane is the content of a signer's file.
type keptLane struct {
	Last client.Position
	// OpenUntil is when the last submission expires whose outcome is not known. After that the lane has no use.
	OpenUntil time.Time
	// Open lists those submissions. Release 0.4.0 leaves it out.
	Open []laneCall
}

// laneCall is one command's submission.
type laneCall struct {
	At     client.Position
	Chains []string // of the signer's legs, each with its network
	Expiry time.Time
	// GivesUp is when the command has ended by this machine's clock, unless it is suspended.
	GivesUp time.Time
}

// commandLane is one command's part in a signer's lane.
type commandLane struct {
	laneCall
	path  string
	ahead []laneCall // the earlier ones on its chains
	// unsaved is held until the submission is saved or the process ends. It is nil if the cache cannot be used.
	unsaved *flock.Flock
	// noted says that the signer's file has it, so that later commands keep it from running late.
	noted bool
}

// takeLanes gives a submission a position for each signer, and notes it before it is sent, since the command may be killed.
// It holds all their files at once, so that no two commands wait for each other. It fails only if ctx ends.
func takeLanes(ctx context.Context, calls map[client.PublicKey]laneCall, now time.Time) (map[client.PublicKey]*commandLane, error) {
	cache, err := os.UserCacheDir()
	folder := filepath.Join(cache, "harborline", "lanes")
	lanes, byPath := map[client.PublicKey]*commandLane{}, map[string]*commandLane{}
	for signer, call := range calls {
		call.At = client.NewLane()
		l := &commandLane{laneCall: call, path: filepath.Join(folder, signer.String())}
		lanes[signer], byPath[l.path] = l, l
	}
	if usable := err == nil && os.MkdirAll(folder, 0o700) == nil; !usable {
		return lanes, nil
	}
	var held []*commandLane
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		if lock := byPath[path].lock(ctx); lock != nil {
			defer lock.Close()
			held = append(held, byPath[path])
		} else if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	for _, l := range held {
		l.join(now)
	}
	return lanes, nil
}

// lock guards the signer's file, and returns nil if it cannot.
func (l *commandLane) lock(ctx context.Context) *flock.Flock {
	lock := flock.New(l.path + ".lock")
	if held, _ := lock.TryLockContext(ctx, lockPause); !held {
		return nil
	}
	return lock
}

func (l *commandLane) join(now time.Time) {
	kept := l.read()
	logTime := now.Add(-proof.MaxAge) // at the least, since a client sends nothing if its clock is further ahead
	l.drop(&kept, func(c laneCall) bool { return !c.Expiry.After(logTime) })
	if len(kept.Open) > 0 {
		if l.At = kept.Last.Next(); kept.OpenUntil.After(l.Expiry) {
			l.At = l.At.Lasting()
		}
	}
	for _, c := range kept.Open {
		if slices.ContainsFunc(c.Chains, func(chain string) bool { return slices.Contains(l.Chains, chain) }) {
			l.ahead = append(l.ahead, c)
		}
	}
	l.unsaved = flock.New(l.pathOf(l.At))
	_, _ = l.unsaved.TryLock() // without it, later commands do not wait
	kept.Last, kept.Open = l.At, append(kept.Open, l.laneCall)
	l.noted = l.write(kept)
}

func (l *commandLane) pathOf(at client.Position) string {
	return fmt.Sprintf("%s.%d-%d.lock", l.path, at.Lane, at.Number)
}

// awaitTurn returns once each earlier command on its chains is saved, has ended or has had its time. It fails only if ctx ends.
func (l *commandLane) awaitTurn(ctx context.Context) error {
	for i, c := range l.ahead {
		for l.isPursued(c) {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-time.After(lockPause + time.Duration(len(l.ahead)-i)*time.Millisecond): // the end of a long queue looks seldom
			}
		}
	}
	return nil
}

func (l *commandLane) isPursued(c laneCall) bool {
	lock := flock.New(l.pathOf(c.At), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return !free && err == nil && time.Now().Before(c.GivesUp)
}

// endTurn lets later commands go. It is safe for concurrent use.
func (l *commandLane) endTurn() {
	if l.unsaved != nil {
		_ = l.unsaved.Unlock() // the end of the process does so too
		_ = os.Remove(l.unsaved.Path())
	}
}

// release ends the command, whose submission may still be ordered if it is open. It stays noted as open if ctx ends first.
func (l *commandLane) release(ctx context.Context, open bool) {
	if l.endTurn(); open || l.unsaved == nil {
		return
	}
	if lock := l.lock(ctx); lock != nil {
		defer lock.Close()
		kept := l.read()
		l.drop(&kept, func(c laneCall) bool { return c.At == l.At })
		l.write(kept)
	}
}

func (l *commandLane) drop(kept *keptLane, such func(laneCall) bool) {
	for _, c := range kept.Open {
		if such(c) {
			_ = os.Remove(l.pathOf(c.At)) // a command that was killed has left it
		}
	}
	kept.Open = slices.DeleteFunc(kept.Open, such)
}

func (l *commandLane) read() (kept keptLane) {
	if text, err := os.ReadFile(l.path); err != nil || json.Unmarshal(text, &kept) != nil || kept.Last.Lane == 0 {
		return keptLane{}
	}
	if len(kept.Open) == 0 {
		kept.Open = []laneCall{{Expiry: kept.OpenUntil}}
	}
	return kept
}

// write replaces the file whole, since it speaks for other commands too. It removes the file if it fails, since an old
// position could get the next command overtaken.
func (l *commandLane) write(kept keptLane) (written bool) {
	kept.OpenUntil = time.Time{}
	for _, c := range kept.Open {
		if c.Expiry.After(kept.OpenUntil) {
			kept.OpenUntil = c.Expiry
		}
	}
	text, err := json.Marshal(kept)
	if next := l.path + ".new"; err != nil || os.WriteFile(next, text, 0o600) != nil || os.Rename(next, l.path) != nil {
		_ = os.Remove(l.path)
		return false
	}
	return true
}
