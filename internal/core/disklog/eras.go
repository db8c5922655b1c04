package disklog

import (
	"encoding/binary"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// eraTag stands in a segment's name for the era in which it was begun. It is the start of the era's name, or zero for the
// first era. A core lives in one era and never appends to the segment of an earlier run, so no segment spans two.
type eraTag uint32

// tagOf is for an era after the first.
func tagOf(name sig.Hash) eraTag {
	return eraTag(max(binary.BigEndian.Uint32(name[:]), formatVersion+1)) // see identity.seed
}

// knownEra is one that the log's node knows of.
type knownEra struct {
	tag  eraTag
	lost bool // a later recovery may have given up some of its slots
}

// eras has the present one last. The zero value is a network in its first era.
type eras []knownEra

func erasOf(n *wire.Network) (known eras) {
	add := func(name sig.Hash) { known = append(known, knownEra{tagOf(name), n.LostSince(name)}) }
	known = eras{{lost: n.LostSince(n.ID)}}
	for _, era := range n.Eras() {
		for _, dropped := range slices.Backward(era.Dropped) {
			add(dropped.Name)
		}
		add(era.Name(n))
	}
	return known
}

func (e eras) present() eraTag {
	if len(e) == 0 {
		return 0
	}
	return e[len(e)-1].tag
}

// rank is higher for a later era, and negative for an unknown one.
func (e eras) rank(tag eraTag) int {
	if tag == 0 {
		return 0
	}
	return slices.IndexFunc(e, func(k knownEra) bool { return k.tag == tag })
}

// kept reports whether all that was final in an era is in the present log.
func (e eras) kept(tag eraTag) bool {
	return tag == e.present() || (e.rank(tag) >= 0 && !e[e.rank(tag)].lost)
}
