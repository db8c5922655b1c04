package wire

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// An era is the life of a network between two recoveries. The first is named by the genesis. Each later one begins with
// an amendment that the admins sign in place of the sequencers, and that is in force after the last block that it keeps.
// All that nodes sign names the era, so nothing that a recovery has given up can be shown as part of the log again.
// Submissions and changes do not name it: they keep their ids, and so still take effect at most once.

// Limits of an era's record.
const (
	MaxEraBytes   = 1 << 20
	MaxEraChanges = 256
	maxDropped    = 64
)

const changeOfEra uint8 = 20

// Era is the record that begins one.
type Era struct {
	Kept LogEnd `json:"-"`
	// Time is when it was planned. Whoever knows of two eras goes by the later.
	Time Time `json:"time"`
	// Lossless says that no slot past Kept was final, or can become so.
	Lossless bool `json:"lossless"`
	// Unwitnessed says that too few sequencers are left to sign. The era then begins on the admins' word alone, and clients
	// must be given it by hand. Any other era needs the renunciations of more sequencers than may lie.
	Unwitnessed bool `json:"unwitnessed"`
	// Drill says that it was signed for a copy of the network. Only those whose genesis file says so too enter it.
	Drill bool `json:"drill"`
	// LostUntil is the latest time that a slot may have had which this recovery or an earlier one has lost, or zero.
	LostUntil Time `json:"lost_until"`
	// Dropped are the known eras that Kept does not lead through, as when one backup is restored twice.
	Dropped []DroppedEra `json:"-"`
	// Changes give the seats of lost nodes to new ones. They have no revision or expiry.
	Changes []Change `json:"changes"`
	Nonce   sig.Hash `json:"nonce"`
}

// DroppedEra names an era, and the last slot that its log shares with the kept one.
type DroppedEra struct {
	Name   sig.Hash
	Shared Slot
}

// Name is what the admins sign, and what stands for the era in links, signatures, folders and cursors.
func (e *Era) Name(n *Network) sig.Hash { return e.nameIn(&n.ID) }

func (e *Era) nameIn(network *sig.Hash) sig.Hash { return sig.Digest("harborline/era/1", network, e) }

// shared is the last slot that is surely the same in the era before. Unless that era could not go on, it may have
// finalized other blocks in place of the notarized ones.
func (e *Era) shared() Slot {
	if e.Lossless {
		return e.Kept.Last().Slot
	}
	return e.Kept.Final.Header.Slot
}

// EraRank orders eras. The zero value is that of the first.
type EraRank struct {
	Time Time
	Name sig.Hash
}

// Compare is negative if r's era is the earlier.
func (r EraRank) Compare(other EraRank) int {
	return cmp.Or(cmp.Compare(r.Time, other.Time), bytes.Compare(r.Name[:], other.Name[:]))
}

// Rank places the era among others.
func (e *Era) Rank(n *Network) EraRank { return EraRank{e.Time, e.Name(n)} }

// begunEra is an era in a registry, with what is derived from its record.
type begunEra struct {
	*Era
	name  sig.Hash
	epoch Epoch      // its first
	kept  []sig.Hash // of the blocks in Kept
}

// begin returns the lineup with which an era starts.
func (l *lineup) begin(e *Era, v version) *lineup {
	changed := l
	for i := range e.Changes {
		changed = changed.changed(&e.Changes[i], v)
	}
	next := *changed
	next.version, next.before, next.epoch, next.storageEpoch = v, l, l.epoch+1, l.storageEpoch+1
	if next.revision = l.revision + 1; !e.Lossless {
		next.lossyEra = v.ref.Changes
	}
	next.eras = append(slices.Clip(l.eras), begunEra{e, e.nameIn(&l.network), next.epoch, e.Kept.hashes()})
	return &next
}

// checkEra holds a record to every rule but its proofs and signatures. r is the registry after the kept block.
func (r *roster) checkEra(e *Era) error {
	switch last := r.lineup.lastEra(); {
	case r.lineup.epoch >= maxEpoch:
		return errors.New("the sequencers have changed as often as they can")
	case e.Time <= last.Time || e.LostUntil < last.LostUntil:
		return errors.New("it is dated before the era that it ends")
	case e.Lossless && e.Unwitnessed:
		return errors.New("only the sequencers can confirm that nothing is lost")
	case !e.Lossless && e.LostUntil < e.Kept.Last().Time:
		return errors.New("the lost slots cannot be older than the last one that is kept")
	case len(e.Changes) > MaxEraChanges || len(codec.Encode(e)) > MaxEraBytes:
		return errors.New("its record is too large")
	}
	r = r.clone()
	for i := range e.Changes {
		c := &e.Changes[i]
		if c.Seat == nil || c.Revision != 0 || c.Expiry != 0 {
			return errors.New("an era can only change seats, and its changes have no revision or expiry")
		}
		if err := r.checkEraSeat(c.Seat); err != nil {
			return fmt.Errorf("%s:%d: %w", c.Seat.Role, c.Seat.Index, err)
		}
		r.putLineup(r.lineup.changed(c, r.lineup.version))
	}
	return nil
}

func (r *roster) checkEraSeat(s *SeatChange) error {
	if s.Role < RoleSequencer || s.Role > RoleGateway || int(s.Index) >= r.lineup.committees[s.Role].Size() {
		return errors.New("an era can only replace a sequencer, storage node or gateway that the network has")
	}
	return r.checkSeatEntry(s)
}

// lastEra stands in an empty record for the first era.
func (l *lineup) lastEra() begunEra {
	if len(l.eras) == 0 {
		return begunEra{Era: &firstEra, name: l.network}
	}
	return l.eras[len(l.eras)-1]
}

var firstEra Era

// Era names the present era. The name of the first is the network's ID.
func (n *Network) Era() sig.Hash { return n.lineup().lastEra().name }

// EraAt names the era in which a slot was made.
func (n *Network) EraAt(slot Slot) sig.Hash { return n.lineup().at(slot).lastEra().name }

// EraRank is that of the present era.
func (n *Network) EraRank() EraRank { return n.lineup().eraRank() }

func (l *lineup) eraRank() EraRank {
	if len(l.eras) == 0 {
		return EraRank{}
	}
	return EraRank{l.lastEra().Time, l.lastEra().name}
}

// Eras lists the records of the eras after the first, oldest first. The caller must not change them.
func (n *Network) Eras() (all []*Era) {
	for _, e := range n.lineup().eras {
		all = append(all, e.Era)
	}
	return all
}

// EraBegan returns the last slot before the present era, which is zero for the first.
func (n *Network) EraBegan() Slot { return n.lineup().lastEra().Kept.Last().Slot }

// EraBeginsAfter reports whether a block is the last that one of the eras keeps.
func (n *Network) EraBeginsAfter(block sig.Hash) bool {
	return slices.ContainsFunc(n.lineup().eras, func(e begunEra) bool { return e.kept[len(e.kept)-1] == block })
}

// EraKeeps reports whether a block is among those that the eras' records name. The log then has it, and all before it.
func (n *Network) EraKeeps(block sig.Hash) bool {
	return slices.ContainsFunc(n.lineup().eras, func(e begunEra) bool { return slices.Contains(e.kept, block) })
}

// EraDigest is what a node signs for v, so that the signature counts only in the present era.
func (n *Network) EraDigest(tag string, v codec.Value) sig.Hash {
	return sig.Digest(tag, n.presentEra(), v)
}

func (n *Network) presentEra() *sig.Hash { return n.eraOf(math.MaxUint32) }

// eraOf names the era that an epoch belongs to.
func (n *Network) eraOf(epoch Epoch) *sig.Hash {
	eras := n.lineup().eras
	for i := len(eras) - 1; i >= 0; i-- {
		if eras[i].epoch <= epoch {
			return &eras[i].name
		}
	}
	return &n.ID
}

// keptBlock returns the block that an era's record names for a slot, if one does.
func (n *Network) keptBlock(slot Slot) (sig.Hash, bool) {
	for _, e := range n.lineup().eras {
		if first := e.Kept.Final.Header.Slot; slot >= first && slot-first < Slot(len(e.kept)) {
			return e.kept[slot-first], true
		}
	}
	return sig.Hash{}, false
}

// KeptOf returns the last slot that the log of an era surely shares with the present log. For the present era that is
// the highest number there is, and for an unknown one it is zero. The zero hash stands for the first era.
func (n *Network) KeptOf(era sig.Hash) (last Slot, known bool) {
	last, _, known = n.since(era)
	return last, known
}

// LostSince reports whether the present log may lack a slot that was final in an era.
func (n *Network) LostSince(era sig.Hash) bool {
	_, lost, _ := n.since(era)
	return lost
}

func (n *Network) since(era sig.Hash) (shared Slot, lost, known bool) {
	shared, era = math.MaxUint64, cmp.Or(era, n.ID)
	for _, e := range slices.Backward(n.lineup().eras) {
		if e.name == era {
			return shared, lost, true
		}
		shared, lost = min(shared, e.shared()), lost || !e.Lossless
		if at := slices.IndexFunc(e.Dropped, func(d DroppedEra) bool { return d.Name == era }); at >= 0 {
			return min(shared, e.Dropped[at].Shared), lost, true
		}
	}
	if era != n.ID {
		return 0, true, false
	}
	return shared, lost, true
}

// LostUntil is that of the present era.
func (n *Network) LostUntil() Time { return n.lineup().lastEra().LostUntil }

// OrdersFrom is the time before which the log orders no batch, or zero. By then every submission in a lost slot has
// expired. Its sender may have been told of an abort, and signed the same call anew.
func (n *Network) OrdersFrom() Time {
	if lost := n.LostUntil(); lost != 0 {
		return lost.Add(time.Duration(n.Params.LifetimeSeconds)*time.Second) + 1
	}
	return 0
}

// Overran reports whether a slot of an earlier era, with this time, is later than all that the present era's record keeps or gives up.
// The admins have then signed it in the belief that the earlier log had stopped, or for a copy of the network.
func (n *Network) Overran(era sig.Hash, t Time) bool {
	present := n.lineup().lastEra()
	return era != present.name && present.name != n.ID && t > max(present.LostUntil, present.Kept.Last().Time)
}

// ErrOverrun keeps a node from giving up slots that no admin has agreed to lose.
var ErrOverrun = errors.New("the admins have signed a recovery, but the log has gone on past all that it gives up. " +
	"If that was a drill, delete the file " + RegistryFile + " that it made, and keep its nodes away. " +
	"To lose those slots too, stop each node that has them, put that file in its folder, and start it")

// ErrLaterEra keeps a node from starting in an era that its disk has left.
var ErrLaterEra = errors.New("the data is of a later era than the registry: copy the file " + RegistryFile +
	" from another node's folder into this one's")

// ErrNewEra ends a core, which lives in one era. Its host starts it again in the new one.
var ErrNewEra = errors.New("the admins have begun a new era")

// NewEraError is ErrNewEra with the registry to start from.
type NewEraError struct{ Network *Network }

func (e *NewEraError) Error() string { return ErrNewEra.Error() }
func (e *NewEraError) Unwrap() error { return ErrNewEra }

// Code implements codec.Value.
func (e *Era) Code(c *codec.Coder) {
	e.Kept.Code(c)
	codec.Uint(c, &e.Time)
	c.Bool(&e.Lossless)
	c.Bool(&e.Unwitnessed)
	c.Bool(&e.Drill)
	codec.Uint(c, &e.LostUntil)
	codec.Each(c, &e.Dropped, maxDropped, func(c *codec.Coder, d *DroppedEra) {
		d.Name.Code(c)
		codec.Uint(c, &d.Shared)
	})
	codec.Each(c, &e.Changes, MaxEraChanges, func(c *codec.Coder, change *Change) { change.code(c, true) })
	e.Nonce.Code(c)
}

// Code implements codec.Value.
func (r *EraRank) Code(c *codec.Coder) {
	codec.Uint(c, &r.Time)
	r.Name.Code(c)
}
