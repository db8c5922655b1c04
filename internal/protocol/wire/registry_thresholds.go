package wire

import (
	"cmp"
	"errors"
	"fmt"

	"harborline.example/harborline/internal/base/codec"
)

// Thresholds are what a committee of some size bears. Every count of members that a protocol waits for derives from them, and
// journal/three-zones.md lists those counts. Two quorums always share more members than may lie. Liars is never above Absent, so
// the honest members are a quorum, and a count that exceeds Absent includes an honest member too.
type Thresholds struct {
	// Quorum is how many signatures speak for the committee.
	Quorum int
	// Absent is how many members the committee goes on without. Any more include a member of every quorum.
	Absent int
	// Liars is how many members may lie. Any more include an honest one.
	Liars int
}

// Shards is how many of a storage group's shards rebuild a batch. Every certificate has so many honest signers.
func (t Thresholds) Shards() int { return t.Liars + 1 }

// ExecutorThresholds need only a majority, since the log leaves an honest executor no choice of what to sign.
func ExecutorThresholds(size int) Thresholds { return bearing(size, (size-1)/2, (size-1)/2) }

func bearing(size, absent, liars int) Thresholds {
	return Thresholds{Quorum: size - absent, Absent: absent, Liars: liars}
}

// Quorums are those that a genesis states in place of the usual ones. They never change.
type Quorums struct {
	Sequencers Bounds `json:"sequencers,omitzero"`
	// Storage is stated for the smallest group of the genesis.
	Storage Bounds `json:"storage,omitzero"`
}

// Bounds are the quorum and the bound on liars of a committee of one size. The zero value stands for the usual ones, by which
// fewer than a third may fail in any way.
type Bounds struct {
	Size   uint8 `json:"size"`
	Quorum uint8 `json:"quorum"`
	Liars  uint8 `json:"liars"`
}

// NewBounds checks a quorum and a bound on liars for sequencers or a storage group. A quorum of zero is the usual one, and
// without a bound as many may lie as the quorum allows. It returns zero if the result is the usual one.
func NewBounds(size, quorum int, liars *int) (Bounds, error) {
	usual := Bounds{}.At(size)
	quorum = cmp.Or(quorum, usual.Quorum)
	if liars == nil {
		liars = new(mostLiars(size, quorum))
	}
	if err := checkBounds(size, quorum, *liars); err != nil || bearing(size, size-quorum, *liars) == usual {
		return Bounds{}, err
	}
	return Bounds{uint8(size), uint8(quorum), uint8(*liars)}, nil
}

// mostLiars leaves an honest member in what two quorums share, and a quorum of honest members.
func mostLiars(size, quorum int) int { return min(2*quorum-size-1, size-quorum) }

func checkBounds(size, quorum, liars int) error {
	if quorum <= size/2 || quorum > size {
		return fmt.Errorf("a quorum of %d nodes must be from %d to %d, not %d", size, size/2+1, size, quorum)
	} else if most := mostLiars(size, quorum); liars < 0 || liars > most {
		return fmt.Errorf("with a quorum of %d of %d nodes, 0 to %d may lie, not %d", quorum, size, most, liars)
	}
	return nil
}

// At returns the thresholds for any size. Stated bounds keep their shares of the committee, rounded down. So they hold at every
// size, and no threshold falls as a storage group grows.
func (b Bounds) At(size int) Thresholds {
	if b == (Bounds{}) {
		return bearing(size, (size-1)/3, (size-1)/3)
	}
	return bearing(size, size*int(b.Size-b.Quorum)/int(b.Size), size*int(b.Liars)/int(b.Size))
}

func (b Bounds) check(size int) error {
	if b == (Bounds{}) {
		return nil
	} else if int(b.Size) != size {
		return fmt.Errorf("a quorum is stated for %d nodes, and there are %d", b.Size, size)
	}
	return checkBounds(size, int(b.Quorum), int(b.Liars))
}

// SetQuorums states a genesis's quorums. Unless they are the usual ones, it gets a version that older clients refuse.
func (g *Genesis) SetQuorums(q Quorums) {
	if g.Quorums = q; q != (Quorums{}) {
		g.Version = max(g.Version, uint8(quorumRules))
	}
}

// quorumRules are the first whose genesis can state its quorums.
const quorumRules Rules = 6

// SmallestGroup is the size of the smallest storage group of the genesis.
func (g *Genesis) SmallestGroup() int { return len(g.Storage) / max(int(g.Params.StorageGroups), 1) }

func (g *Genesis) checkQuorums() error {
	if g.Quorums != (Quorums{}) && Rules(g.Version) < quorumRules {
		return fmt.Errorf("version %d states no quorums", g.Version)
	}
	return errors.Join(g.Quorums.Sequencers.check(len(g.Sequencers)), g.Quorums.Storage.check(g.SmallestGroup()))
}

// GroupThresholds are those of a storage group while it has some size.
func (n *Network) GroupThresholds(size int) Thresholds { return n.Genesis.Quorums.Storage.At(size) }

// FirstThresholds are those with which a storage group began, and so those of its oldest batches.
func (n *Network) FirstThresholds(group uint8) Thresholds {
	return n.GroupThresholds(n.FirstSize(group))
}

// Code implements codec.Value. The usual quorums take no bytes, so this must be the last part of a genesis.
func (q *Quorums) Code(c *codec.Coder) {
	stated := *q != Quorums{}
	if c.Mark('q', &stated); !stated {
		return
	}
	for _, b := range []*Bounds{&q.Sequencers, &q.Storage} {
		codec.Uint(c, &b.Size)
		codec.Uint(c, &b.Quorum)
		codec.Uint(c, &b.Liars)
	}
	if *q == (Quorums{}) {
		c.Fail("the usual quorums are not stated")
	}
}
