package wire

import (
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/merkle"
	"harborline.example/harborline/internal/sig"
)

// MaxSignedReports may share one signature. Each doubling adds a hash to every share.
const MaxSignedReports, maxReportProof = 64, 6

// ReportPath leads from a report's digest to the Merkle root of the reports that a shared executor has signed with it. It is zero if
// the digest itself is signed.
type ReportPath struct {
	Leaf, Leaves uint8
	Proof        []sig.Hash
}

// SignReports gives shares of any chains their signatures and paths. digests has that of each.
func (n *Network) SignReports(key *sig.Key, shares []*ReportShare, digests []sig.Hash) {
	for len(shares) > 0 {
		count := min(len(shares), MaxSignedReports)
		if count == 1 {
			shares[0].Endorsement.Signature = key.Sign(digests[0])
			return
		}
		tree := merkle.New(digests[:count])
		signature := key.Sign(n.treeDigest(tree.Root(), uint32(count)))
		for i, share := range shares[:count] {
			share.Endorsement.Signature, share.Path = signature, ReportPath{uint8(i), uint8(count), tree.Proof(i)}
		}
		shares, digests = shares[count:], digests[count:]
	}
}

// Signed returns the digest that a signature must be of, to stand for a report with this digest. It returns false if the path has
// the wrong shape.
func (p *ReportPath) Signed(n *Network, report sig.Hash) (sig.Hash, bool) {
	if p.Leaves == 0 {
		return report, true
	}
	in := TreeSignature{Leaf: uint32(p.Leaf), Leaves: uint32(p.Leaves), Proof: p.Proof}
	return in.Signed(n, report)
}

// QueueReport is Committee.Queue for signatures with paths. Without any, the digest itself is signed.
func (n *Network) QueueReport(batch *sig.Batch, c *Committee, digest sig.Hash, quorum []Endorsement, paths []ReportPath) error {
	if len(paths) == 0 {
		return c.Queue(batch, digest, quorum)
	} else if !c.isQuorum(quorum) || len(paths) != len(quorum) {
		return ErrNoQuorum
	}
	for i, e := range quorum {
		signed, ok := paths[i].Signed(n, digest)
		if !ok {
			return ErrNoQuorum
		}
		batch.AddKnown(c.keys[e.Index], signed, e.Signature)
	}
	return nil
}

// Code implements codec.Value.
func (p *ReportPath) Code(c *codec.Coder) {
	if codec.Uint(c, &p.Leaves); p.Leaves > 0 {
		codec.Uint(c, &p.Leaf)
		codec.List(c, &p.Proof, maxReportProof)
	}
}
