package state

import (
	"crypto/sha256"
	"slices"

	"harborline.example/harborline/internal/sig"
)

// Proof shows what value a key has, or that it has none. It is the way down that the key's path takes, which ends
// at the key's own leaf if the key is present and at another's if not.
type Proof struct {
	Steps []Step // from the root
	Leaf  *Leaf  // nil in the empty tree
}

// Step passes one fork.
type Step struct {
	Bit     uint8
	Sibling sig.Hash
}

// Prove returns the proof for a key under the present Root.
func (t *Tree) Prove(key []byte) Proof {
	var proof Proof
	if t.root == 0 {
		return proof
	}
	path, at := pathOf(key), t.root
	for at&leafLink == 0 {
		f := t.forks.at(at)
		side := path.bit(f.bit)
		proof.Steps, at = append(proof.Steps, Step{f.bit, t.hash(f.children[1-side])}), f.children[side]
	}
	proof.Leaf = new(*t.leaves.at(at &^ leafLink))
	return proof
}

// Verify reports whether key has value under root. An empty value claims that the key is absent.
func (p Proof) Verify(root sig.Hash, key, value []byte) bool {
	if p.Leaf == nil {
		return len(value) == 0 && root == sig.Hash{}
	}
	path, present := pathOf(key), len(value) > 0
	if (p.Leaf.Path == path) != present || (present && p.Leaf.Value != sha256.Sum256(value)) {
		return false
	}
	hash := p.Leaf.hash()
	for _, step := range slices.Backward(p.Steps) {
		if step.Bit >= pathBits {
			return false
		}
		children := [2]sig.Hash{step.Sibling, step.Sibling}
		children[path.bit(step.Bit)] = hash
		hash = hashFork(step.Bit, &children)
	}
	return hash == root
}
