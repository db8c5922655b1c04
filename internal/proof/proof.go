// Package proof decides which of a gateway's answers a client may believe. It does no input or output, so the Go
// client and the simulator's client run the same checks.
//
// Every answer comes with the gateway's newest final header. The header must be recent by the client's own clock, so
// that a gateway cannot hide the replacement of a key for longer than MaxAge. Statements then count only with the
// signatures of their chain's current executors, and only if they speak of no slot past that header.
package proof

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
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
	newest wire.BlockHeader
}

// NewVerifier returns a verifier for a network, whose registry the caller keeps up to date.
func NewVerifier(n *wire.Network) *Verifier { return &Verifier{network: n} }

// Newest is the newest slot that has been proven final, or zero.
func (v *Verifier) Newest() wire.Slot { return v.advance(new(wire.BlockHeader)).Slot }

func (v *Verifier) advance(final *wire.BlockHeader) wire.BlockHeader {
	v.mu.Lock()
	defer v.mu.Unlock()
	if final.Slot > v.newest.Slot {
		v.newest = *final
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
	if final.Header.Slot > v.Newest() {
		if final.Header.Registry.Changes > v.network.Registry().Changes {
			return nil, ErrRegistryBehind
		}
		if err := final.Finality.Verify(v.network, &final.Header); err != nil {
			return nil, fmt.Errorf("its final header: %w", err)
		}
	}
	newest := v.advance(&final.Header)
	j := &Judge{Network: v.network, Slot: newest.Slot, Time: newest.Time, now: now, memo: &v.memo}
	if err := j.recent(newest.Time); err != nil {
		return nil, err
	}
	return j, nil
}

// Judge checks statements at one moment.
type Judge struct {
	Network *wire.Network
	// Slot and Time are those of the newest final header.
	Slot wire.Slot
	Time wire.Time

	now  time.Time
	memo *sig.Memo
}

func (j *Judge) recent(t wire.Time) error {
	if age := j.now.Sub(t.Std()); age > MaxAge {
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
	return faults
}
