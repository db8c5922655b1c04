package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/base/durable"
)

// Record is what a warden must remember. A recovery can take back a withdrawal that Ethereum has paid, and its money would then
// exist twice. So a warden goes on only with a history that has what it has signed, and what the contract has accepted.
type Record struct {
	Signed mark `json:"signed,omitzero"`
	// Reconciled is the number of an accepted statement whose difference from the history the operator has dealt with.
	Reconciled uint64 `json:"reconciled,omitempty"`
	path       string
	mu         sync.Mutex // between its warden, who alone changes it, and a follower
}

// ErrDiffers is why a warden stops.
var ErrDiffers = errors.New(`a recovery has taken it back, or it is false. Run "harborline-port reconcile"`)

// ReadRecord takes a missing file for that of a new warden.
func ReadRecord(path string) (*Record, error) {
	r := &Record{path: path}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err == nil {
		err = json.Unmarshal(text, r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// oldest is the number of the first statement that the warden has to compute.
func (r *Record) oldest() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Signed.Statement.Number == 0 {
		return math.MaxUint64
	}
	return r.Signed.Statement.Number
}

// note comes before a signature leaves. It fails once the mark's reading has ended, since the next may have asked for the oldest already.
func (r *Record) note(m mark, p *Port, from *reading) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h, err := p.known(); err != nil || h.reading != from {
		return errBehind
	}
	r.Signed = m
	return r.write()
}

// Reconcile forgets what was signed, and lets the warden pass an accepted statement that differs.
func (r *Record) Reconcile(accepted uint64) error {
	r.Signed, r.Reconciled = mark{}, accepted
	return r.write()
}

func (r *Record) write() error {
	text, err := json.Marshal(r)
	if err == nil {
		err = durable.MkdirAll(durable.OS, filepath.Dir(r.path), 0o755)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(r.path, text, 0o644)
}

// judge reports whether a history has reached the slot that was signed for, or why the warden must stop.
func (r *Record) judge(h *history, accepted ethereum.Statement) (caughtUp bool, _ error) {
	if own, has := h.marks[accepted.Number]; has && own.Statement != accepted && accepted.Number != r.Reconciled {
		return false, stop{fmt.Errorf("the port's history lacks statement %d, which Ethereum has accepted: %w", accepted.Number, ErrDiffers)}
	} else if h.until >= r.Signed.Slot && h.marks[r.Signed.Statement.Number].Statement != r.Signed.Statement {
		return false, r.lost()
	}
	return h.until >= r.Signed.Slot, nil
}

// judgeClock tells an observer that is behind from a log that has gone back, which has an earlier slot at a later time.
func (r *Record) judgeClock(ctx context.Context, observer *client.Observer) error {
	at, err := observer.Position(ctx)
	if err == nil && at.Slot < r.Signed.Slot && at.Time.After(r.Signed.Time) {
		return r.lost()
	}
	return err
}

func (r *Record) lost() error {
	return stop{fmt.Errorf("the port's history lacks statement %d, which this warden has signed: %w", r.Signed.Statement.Number, ErrDiffers)}
}

// Lost returns the accepted statement's number, and those of its withdrawals that the port's history lacks. It waits for that history.
func (p *Port) Lost(ctx context.Context) (accepted uint64, lost []ethereum.Leaf, _ error) {
	h, err := p.known()
	for ; err != nil && ctx.Err() == nil; h, err = p.known() {
		time.Sleep(p.Pause)
	}
	if err != nil {
		return 0, nil, nil
	}
	kept := map[ethereum.Leaf]bool{}
	for _, leaf := range h.withdrawals {
		kept[leaf] = true
	}
	state, err := p.Contract.Latest(ctx).State()
	if err != nil {
		return 0, nil, err
	} else if state.Proposed != nil {
		return 0, nil, errors.New("a statement is proposed, which may have further withdrawals: wait until it is accepted or vetoed")
	}
	statement := state.Accepted
	sheet, err := ReadLeaves(filepath.Join(p.Folder, LeavesDir), statement)
	if err != nil {
		return 0, nil, err
	}
	return statement.Number, slices.DeleteFunc(sheet.Withdrawals, func(leaf ethereum.Leaf) bool { return kept[leaf] }), nil
}
