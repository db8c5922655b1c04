package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Pass is a sponsor's leave for one signer to send legs to one chain, at a rate and until a time.
type Pass struct {
	Sponsor sig.PublicKey
	Expiry  Time
	// Calls and Bytes are the most that the signer may send in PeriodSeconds, and also at once.
	Calls, Bytes  uint64
	PeriodSeconds uint32
	Signature     sig.Signature // of Digest
}

// Digest is what the sponsor signs. The chain and the signer are those of the leg that has the pass.
func (p *Pass) Digest(n *Network, chain ChainID, signer sig.PublicKey) sig.Hash {
	return p.DigestFor(n.SigningID(), chain, signer)
}

// DigestFor is Digest for the network with a SigningID.
func (p *Pass) DigestFor(network sig.Hash, chain ChainID, signer sig.PublicKey) sig.Hash {
	return sig.Digest("harborline/pass/1", &network, &signer, codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &chain)
		p.codeTerms(c)
	}))
}

func (p *Pass) codeTerms(c *codec.Coder) {
	p.Sponsor.Code(c)
	codec.Uint(c, &p.Expiry)
	codec.Uint(c, &p.Calls)
	codec.Uint(c, &p.Bytes)
	codec.Uint(c, &p.PeriodSeconds)
}

// Code implements codec.Value.
func (p *Pass) Code(c *codec.Coder) {
	p.codeTerms(c)
	p.Signature.Code(c)
}

// IssuedPass is a Pass as its sponsor hands it out, with what a leg would say itself.
type IssuedPass struct {
	Signer sig.PublicKey
	Chain  ChainID
	Pass   Pass
}

// Code implements codec.Value.
func (p *IssuedPass) Code(c *codec.Coder) {
	p.Signer.Code(c)
	codec.Uint(c, &p.Chain)
	p.Pass.Code(c)
}
