// Package proof decides which of a gateway's answers a client may believe. It does no input or output, so the Go
// client and the simulator's client run the same checks.
//
// Every answer comes with the gateway's newest final header. The header must be recent by the client's own clock, so
// that a gateway cannot hide the replacement of a key for longer than MaxAge. Statements then count only with the
// signatures of their chain's current executors, and only if they speak of no slot past that header.
//
// Those signatures name the era, and the header must be of the same one. So a client that knows of a recovery believes nothing
// that it has lost, and one that does not finds no recent header.
package proof

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// MaxAge is how old the newest final header may be by the client's clock.
const MaxAge = time.Minute

// ErrNotFinal says that a statement speaks of a slot that is not known to be final.
var ErrNotFinal = errors.New("it speaks of a slot that is not final")

// ErrRegistryBehind says that a final header has amendments that the network has not learnt.
var ErrRegistryBehind = errors.New("it has not proven the registry of its final header")

// StaleError says that a slot is older than MaxAge.
type StaleError struct{ Age time.Duration }

func (e *StaleError) Error() string {
	return fmt.Sprintf("its slot is %v old by this computer's clock, and the limit is %v: the clock is ahead, "+
		"the gateway is behind, or the network has stopped", e.Age.Round(time.Second), MaxAge)
}

// Verifier remembers what a client has verified. It is safe for concurrent use.
type Verifier struct {
	network *wire.Network
	memo    sig.Memo

	mu     sync.Mutex
	newest Tip
}

// Tip is a block that has been proven final, and the era that it was made in.
type Tip struct {
	Era   sig.Hash
	Slot  wire.Slot
	Time  wire.Time
	Block sig.Hash
}

// CursorAt names a position that follows from the block.
func (t *Tip) CursorAt(at wire.Position) wire.Cursor {
	return wire.Cursor{Position: at, Era: wire.Shorten(t.Era), Seen: t.Slot, Block: wire.Shorten(t.Block)}
}

// TipOf takes a header that is known to be final.
func TipOf(n *wire.Network, h *wire.BlockHeader) *Tip {
	return &Tip{Era: n.EraAt(h.Slot), Slot: h.Slot, Time: h.Time, Block: h.Hash()}
}

// NewVerifier returns a verifier for a network, whose registry the caller keeps up to date.
func NewVerifier(n *wire.Network) *Verifier { return &Verifier{network: n} }

// Newest is the newest slot of the present era that has been proven final, or zero.
func (v *Verifier) Newest() wire.Slot { return v.advance(new(Tip)).Slot }

// Current reports whether that slot is recent, which shows that no later era has begun.
func (v *Verifier) Current(now time.Time) bool {
	return now.Sub(v.advance(new(Tip)).Time.Std()) <= MaxAge
}

// advance takes a block unless its era has ended, and returns the newest.
func (v *Verifier) advance(proven *Tip) Tip {
	v.mu.Lock()
	defer v.mu.Unlock()
	if era := v.network.Era(); v.newest.Era != era {
		v.newest = Tip{Era: era}
	}
	if proven.Era == v.newest.Era && proven.Slot > v.newest.Slot {
		v.newest = *proven
	}
	return v.newest
}

// Judge takes the encoded wire.FinalHeader that came with some answers, and returns their judge. The network must have
// learnt the header's registry. A header that is no newer than one verified before costs no check.
func (v *Verifier) Judge(finalHeader []byte, now time.Time) (*Judge, error) {
	var final wire.FinalHeader
	if err := codec.Decode(finalHeader, &final); err != nil {
		return nil, fmt.Errorf("its final header: %w", err)
	}
	newest := v.advance(new(Tip))
	if final.Header.Slot > newest.Slot {
		n := v.network.Clone() // which stays in one era
		if final.Header.Registry.Changes > n.Registry().Changes {
			return nil, ErrRegistryBehind
		}
		if err := final.Finality.Verify(n, &final.Header); err != nil {
			return nil, fmt.Errorf("its final header: %w", err)
		}
		newest = v.advance(TipOf(n, &final.Header))
	}
	if newest.Slot == 0 {
		return nil, wire.ErrOtherEra
	}
	j := &Judge{Network: v.network, Tip: newest, now: now, memo: &v.memo}
	if err := j.recent(newest.Time, 0); err != nil {
		return nil, err
	}
	return j, nil
}

// Judge checks statements at one moment.
type Judge struct {
	Network *wire.Network
	Tip     // the newest

	now  time.Time
	memo *sig.Memo
}

// recent holds a time to MaxAge, as of when a question was asked that has waited so long.
func (j *Judge) recent(t wire.Time, waited time.Duration) error {
	if age := j.now.Sub(t.Std()); age-waited > MaxAge {
		return &StaleError{age}
	}
	return nil
}

// Signed is a wire.Signed of any kind.
type Signed interface {
	Subject() (wire.ChainID, wire.Slot)
	Queue(*wire.Network, *sig.Batch) error
}

// Check says for each statement why it is not to be believed, or nil. Their signatures are checked as one batch.
func (j *Judge) Check(statements ...Signed) []error {
	faults := make([]error, len(statements))
	var batch sig.Batch
	var owners []int // for each signature, its statement
	for i, s := range statements {
		if _, slot := s.Subject(); slot > j.Slot {
			faults[i] = ErrNotFinal
			continue
		}
		faults[i] = s.Queue(j.Network, &batch)
		for len(owners) < batch.Len() {
			owners = append(owners, i)
		}
	}
	for i, valid := range j.memo.Verify(&batch) {
		if !valid {
			faults[owners[i]] = wire.ErrNoQuorum
		}
	}
	if j.Network.Era() != j.Era { // the signatures may be of one era, and the header of another
		return slices.Repeat([]error{wire.ErrOtherEra}, len(faults))
	}
	return faults
}
