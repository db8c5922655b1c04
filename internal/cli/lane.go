package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/proof"
)

// A command that ends without an outcome leaves a submission that may still be ordered. That must not run after the
// account's next command, so the next one goes on in the same lane, which a file in the user's cache remembers. Commands
// that run at once have no order, and must not overtake each other: one holds the file, and the others take new lanes. So
// does a command that cannot use the cache.

// keptLane is the content of an account's file.
type keptLane struct {
	Last client.Position
	// OpenUntil is when the last submission expires whose outcome is not known. After that the lane has no use.
	OpenUntil time.Time
}

// commandLane is the position of one command's submission.
type commandLane struct {
	kept keptLane     // with this command's position, and the time of earlier commands
	lock *flock.Flock // nil unless the command holds the file
	path string
}

// takeLane notes the submission before it is sent, since the command may be killed.
func takeLane(account client.PublicKey, now, expiry time.Time) *commandLane {
	l := &commandLane{kept: keptLane{Last: client.NewLane()}}
	cache, err := os.UserCacheDir()
	folder := filepath.Join(cache, "harborline", "lanes")
	if err != nil || os.MkdirAll(folder, 0o700) != nil {
		return l
	}
	l.path = filepath.Join(folder, account.String())
	lock := flock.New(l.path + ".lock")
	if held, _ := lock.TryLock(); !held {
		return l
	}
	l.lock = lock
	var earlier keptLane
	logTime := now.Add(-proof.MaxAge) // at the least, since a client sends nothing if its clock is further ahead
	if text, err := os.ReadFile(l.path); err == nil && json.Unmarshal(text, &earlier) == nil && earlier.Last.Lane != 0 && earlier.OpenUntil.After(logTime) {
		l.kept = keptLane{earlier.Last.Next(), earlier.OpenUntil}
		if earlier.OpenUntil.After(expiry) {
			l.kept.Last = l.kept.Last.Lasting()
		}
	}
	if expiry.After(l.kept.OpenUntil) {
		l.write(keptLane{l.kept.Last, expiry})
	} else {
		l.write(l.kept)
	}
	return l
}

// release ends the command, whose submission may still be ordered if it is open.
func (l *commandLane) release(open bool) {
	if l.lock == nil {
		return
	}
	if !open {
		l.write(l.kept)
	}
	_ = l.lock.Unlock() // the end of the process does so too
}

// write removes the file if it fails, since an old position could get the next command overtaken.
func (l *commandLane) write(kept keptLane) {
	text, err := json.Marshal(kept)
	if err != nil || os.WriteFile(l.path, text, 0o600) != nil {
		_ = os.Remove(l.path)
	}
}
