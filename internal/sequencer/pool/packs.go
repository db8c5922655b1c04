package pool

import (
	"slices"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// pendingPack has passed pack.CheckReceipts under a storage epoch.
type pendingPack struct {
	*wire.PackCertificate
	epoch uint32
}

func (p *Pool) mayOrder(cert *wire.PackCertificate) bool {
	return pack.CheckPlace(cert, p.final.Packed(cert.Pack.Coding.Group).Through, p.final.Slot+1) == nil
}

// AddPack takes the certificate of a group's next pack, which all its members may send. The pool keeps the one that expires last.
func (p *Pool) AddPack(from wire.NodeID, cert *wire.PackCertificate) error {
	rival := func(held pendingPack) bool { return held.Pack.Coding.Group == cert.Pack.Coding.Group }
	switch at := slices.IndexFunc(p.packs, rival); {
	case !p.mayOrder(cert), at >= 0 && p.packs[at].Until() >= cert.Until():
		return nil
	case p.forged[from] > maxForgeries:
		return ErrForger
	case pack.CheckReceipts(p.n, cert) != nil:
		p.forged[from] = min(p.forged[from]+len(cert.Receipts), 2*maxForgeries)
		return ErrInvalid
	}
	p.packs = append(slices.DeleteFunc(p.packs, rival), pendingPack{cert, p.n.StorageEpoch()})
	return nil
}

func (p *Pool) dropPacks() {
	p.packs = slices.DeleteFunc(p.packs, func(held pendingPack) bool {
		return held.epoch != p.n.StorageEpoch() || !p.mayOrder(held.PackCertificate)
	})
}

func (p *Pool) fillPacks(parent *ledger.State, d *ledger.Draft) {
	for _, held := range p.packs {
		if held.epoch == parent.Registry().StorageEpoch() {
			_ = d.AddPack(held.PackCertificate) // one that does not fit waits, or is dropped by Advance
		}
	}
}
