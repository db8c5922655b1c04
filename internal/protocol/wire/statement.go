package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

// Statement is something that a chain's executors sign for clients. It is judged by the chain's current keys, whatever
// slot it speaks of: the signer chooses that slot, and so could date a lie back to when a stolen key was in office.
// Successors sign for their chain's past. For the same reason a signature counts only in the era in which it was made.
type Statement interface {
	codec.Value
	Digest(n *Network) sig.Hash
	// Subject is the chain whose executors must sign it, and the last slot that it speaks of, or zero.
	Subject() (ChainID, Slot)
}

// TreeSignature is an executor's signature of one statement. What it signs is the Merkle root of all the statements
// that it makes at once, so that they share the cost of signing and of checking.
type TreeSignature struct {
	Executor     uint8
	Leaf, Leaves uint32 // the statement's position in the tree, and the number of statements
	Proof        []sig.Hash
	Signature    sig.Signature
}

// SignAll signs one or more statements, given by their digests, with one signature.
func (n *Network) SignAll(executor uint8, key *sig.Key, digests []sig.Hash) []TreeSignature {
	tree, count := merkle.New(digests), uint32(len(digests))
	signature := key.Sign(n.treeDigest(tree.Root(), count))
	all := make([]TreeSignature, count)
	for i := range count {
		all[i] = TreeSignature{executor, i, count, tree.Proof(int(i)), signature}
	}
	return all
}

// Sign signs a statement by itself.
func (n *Network) Sign(executor uint8, key *sig.Key, s Statement) TreeSignature {
	return n.SignAll(executor, key, []sig.Hash{s.Digest(n)})[0]
}

func (n *Network) treeDigest(root sig.Hash, leaves uint32) sig.Hash {
	return n.EraDigest("harborline/statements/1", codec.Func(func(c *codec.Coder) {
		root.Code(c)
		codec.Uint(c, &leaves)
	}))
}

// Signed returns the digest that Signature must be of, to stand for a statement with this digest. It returns false if
// the proof has the wrong shape.
func (t *TreeSignature) Signed(n *Network, statement sig.Hash) (sig.Hash, bool) {
	root, ok := merkle.Climb(statement, int(t.Leaf), int(t.Leaves), t.Proof)
	return n.treeDigest(root, t.Leaves), ok
}

// Holds reports whether this is a key's signature of a statement.
func (t *TreeSignature) Holds(n *Network, key sig.KnownKey, s Statement) bool {
	signed, ok := t.Signed(n, s.Digest(n))
	return ok && key.Verify(signed, t.Signature)
}

// Signed is a statement with the signatures of exactly a quorum of its chain's executors, in ascending order.
type Signed[T any, P interface {
	*T
	Statement
}] struct {
	Statement  T
	Signatures []TreeSignature
}

// Subject is that of the statement.
func (s *Signed[T, P]) Subject() (ChainID, Slot) { return P(&s.Statement).Subject() }

// Queue adds the signatures to a batch, or fails if they cannot be a quorum.
func (s *Signed[T, P]) Queue(n *Network, batch *sig.Batch) error {
	return queueStatement(n, P(&s.Statement), s.Signatures, batch)
}

func queueStatement(n *Network, s Statement, signatures []TreeSignature, batch *sig.Batch) error {
	chain, _ := s.Subject()
	if !n.HasChain(chain) {
		return ErrUnknownChain
	}
	executors, digest := n.Executors(chain), s.Digest(n)
	if len(signatures) != executors.Quorum {
		return ErrNoQuorum
	}
	for i := range signatures {
		t := &signatures[i]
		signed, ok := t.Signed(n, digest)
		if !ok || int(t.Executor) >= executors.Size() || (i > 0 && t.Executor <= signatures[i-1].Executor) {
			return ErrNoQuorum
		}
		batch.AddKnown(executors.Key(t.Executor), signed, t.Signature)
	}
	return nil
}

// Verify checks the signatures.
func (s *Signed[T, P]) Verify(n *Network) error { return verifyQueued(n, s.Queue) }

func verifyQueued(n *Network, queue func(*Network, *sig.Batch) error) error {
	var batch sig.Batch
	if queue(n, &batch) != nil || !batch.AllValid() {
		return ErrNoQuorum
	}
	return nil
}

// Code implements codec.Value.
func (s *Signed[T, P]) Code(c *codec.Coder) {
	P(&s.Statement).Code(c)
	codec.List(c, &s.Signatures, MaxMembers)
}

// Code implements codec.Value.
func (t *TreeSignature) Code(c *codec.Coder) {
	codec.Uint(c, &t.Executor)
	codec.Uint(c, &t.Leaf)
	codec.Uint(c, &t.Leaves)
	CodeProof(c, &t.Proof)
	t.Signature.Code(c)
}
