package resolve

import (
	"errors"
	"fmt"
	"hash"
)

var errGivenUp = errors.New("the slot was given up")

// Fork returns a chain that goes on from where c is, and whose steps change nothing of c. Its cost follows the
// unresolved work and the seconds for which ids are remembered, but neither the state nor the number of those ids.
//
// The fork looks up older ids in c. So it is valid only while every slot that c steps from now on is one that the fork
// has stepped before, with the same input. It has no use for a checkpoint: its IDs and NewIDs lack those of c.
func (c *Chain) Fork() (*Chain, error) {
	fork, err := Restore(c.cfg, c.slot, c.Snapshot(), nil)
	if err != nil {
		return nil, err
	}
	fork.keys.stateBytes = c.keys.stateBytes
	fork.ids = idSet{seed: c.ids.seed, hashes: c.ids.hashes.clone(), count: c.ids.count}
	buckets := make([]idBucket, len(c.ids.buckets))
	for i, b := range c.ids.buckets {
		running, err := b.running.(hash.Cloner).Clone()
		if err != nil {
			return nil, err
		}
		buckets[i] = idBucket{second: b.second, running: running, parent: b, inherited: b.len()}
		fork.ids.buckets = append(fork.ids.buckets, &buckets[i])
	}
	fork.updateDigest()
	return fork, nil
}

// Try is Step for a slice that may be forged, and so break what Step assumes of the log. It fails where Step would
// panic, and also as soon as giveUp, which is asked before each call, says so.
func (c *Chain) Try(final State, in Input, giveUp func() bool) (_ *Output, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("slot %d: %v", in.Slot, cause)
		}
	}()
	c.giveUp = giveUp
	return c.Step(final, in)
}

func (t *hashTrie) clone() hashTrie {
	return hashTrie{top: t.top.clone(), shift: t.shift, prefix: t.prefix, sum: t.sum}
}

func (n *trieNode) clone() *trieNode {
	if n == nil {
		return nil
	}
	copied := *n
	for i, child := range n.children {
		copied.children[i] = child.clone()
	}
	return &copied
}
