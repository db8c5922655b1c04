package pack_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func withStorage(size int) *wire.Network {
	shape := sim.FullShape
	shape.Storage = size
	return sim.NewNetwork(shape)
}

func signed(n *wire.Network, digest sig.Hash, count int) (list []wire.Endorsement) {
	for i, id := range n.Group(0).Nodes[:count] {
		list = append(list, wire.Endorsement{Index: uint8(i), Signature: sim.Key(id).Sign(digest)})
	}
	return list
}

const until = 129

func receipts(n *wire.Network, digest sig.Hash, count int) (list []wire.PackReceipt) {
	for _, e := range signed(n, digest, count) {
		list = append(list, wire.PackReceipt{Endorsement: e, Until: until})
	}
	return list
}

func checkCertificate(n *wire.Network, cert *wire.PackCertificate, packed, slot wire.Slot) error {
	return errors.Join(pack.CheckPlace(cert, packed, slot), pack.CheckReceipts(n, cert))
}

func certify(n *wire.Network, coding wire.Coding, signers int) *wire.PackCertificate {
	p := wire.Pack{Coding: coding, First: 65, Last: 128, Bytes: 1000, IndexBytes: 10}
	return &wire.PackCertificate{Pack: p, Receipts: receipts(n, p.ReceiptDigest(n, until), signers)}
}

func TestTheMarginsAreTheManuals(t *testing.T) {
	for size, want := range map[int]int{1: 0, 4: 2, 5: 2, 6: 3, 7: 3, 8: 3, 9: 4, 10: 4, 12: 5, 13: 5} {
		require.Equal(t, want, pack.Margin(withStorage(size).Group(0)), "a group of %d", size)
	}
	for _, n := range []*wire.Network{withStorage(12), sim.InThreeZones()} {
		for signers, needed := range map[int]uint8{12: 7, 11: 6, 10: 5, 9: 4} {
			coding, err := pack.CodingFor(n, 0, signers)
			require.NoError(t, err)
			require.Equal(t, wire.Coding{Needed: needed, Shards: 12}, coding)
		}
	}
}

func TestEveryCertificateBearsTheMargin(t *testing.T) {
	for size := 1; size <= 13; size++ {
		n := withStorage(size)
		group := n.Group(0)
		require.GreaterOrEqual(t, pack.Margin(group), group.Liars)
		for signers := range size + 1 {
			best := wire.Coding{}
			for needed := 1; needed <= size; needed++ {
				coding := wire.Coding{Needed: uint8(needed), Shards: uint8(size)}
				err := checkCertificate(n, certify(n, coding, signers), 64, 129)
				require.Equal(t, signers >= group.Quorum && signers-pack.Margin(group) >= needed, err == nil, "%+v by %d", coding, signers)
				if err == nil {
					best = coding
				}
			}
			chosen, err := pack.CodingFor(n, 0, signers)
			require.Equal(t, best, chosen)
			require.Equal(t, signers >= group.Quorum, err == nil)
		}
	}
}

func TestTheLogRefusesACertificate(t *testing.T) {
	n := withStorage(12)
	six := wire.Coding{Needed: 6, Shards: 12}
	require.NoError(t, checkCertificate(n, certify(n, six, 11), 64, 129))
	require.ErrorContains(t, checkCertificate(n, certify(n, six, 11), 63, 129), "the last one ended", "it leaves a hole")
	require.ErrorContains(t, checkCertificate(n, certify(n, six, 11), 128, 129), "the last one ended", "it comes twice")
	require.ErrorContains(t, checkCertificate(n, certify(n, six, 11), 64, 128), "cannot order")
	for _, c := range []struct {
		want string
		edit func(*wire.PackCertificate)
	}{
		{"ascending", func(c *wire.PackCertificate) { c.Receipts[1] = c.Receipts[0] }},
		{"ascending", func(c *wire.PackCertificate) { c.Receipts[10].Index = 12 }},
		{"is false", func(c *wire.PackCertificate) { c.Receipts[10].Index = 11 }},
		{"is false", func(c *wire.PackCertificate) { c.Pack.Root[0]++ }},
		{"is false", func(c *wire.PackCertificate) { c.Pack.Coding.Needed-- }},
		{"is false", func(c *wire.PackCertificate) { c.Receipts = receipts(n, c.Pack.VoucherDigest(n, until), 12) }},
		{"is false", func(c *wire.PackCertificate) { c.Receipts[3].Until++ }},
		{"expired", func(c *wire.PackCertificate) { c.Receipts[3].Until-- }},
		{"is false", func(c *wire.PackCertificate) {
			c.Receipts = receipts(n, c.Pack.ReceiptDigest(withStorage(13), until), 12)
		}},
		{"no storage group", func(c *wire.PackCertificate) { c.Pack.Coding.Group++ }},
		{"11 stripes", func(c *wire.PackCertificate) { c.Pack.Coding.Shards-- }},
		{"one to all", func(c *wire.PackCertificate) { c.Pack.Coding.Needed = 0 }},
		{"a slot", func(c *wire.PackCertificate) { c.Pack.Last = 64 }},
		{"too large", func(c *wire.PackCertificate) { c.Pack.Bytes = wire.MaxPackBytes + 1 }},
		{"an index", func(c *wire.PackCertificate) { c.Pack.IndexBytes = 1000 }},
	} {
		cert := certify(n, six, 11)
		c.edit(cert)
		require.ErrorContains(t, checkCertificate(n, cert, 64, 129), c.want)
	}
}

func TestAReplacedMembersReceiptDoesNotCount(t *testing.T) {
	n := withStorage(12)
	cert := certify(n, sevenOfTwelve, 12)
	for want, key := range map[string]sig.PublicKey{"is false": sig.NewKey(sig.Seed{1}).Public(), "must be members": {}} {
		seat := &wire.SeatChange{Role: wire.RoleStorage, Index: 3}
		seat.Key = key
		later := n.Amended(wire.Amendment{Slot: 100, Change: wire.Change{Revision: 1, Seat: seat}})
		require.ErrorContains(t, checkCertificate(later, cert, 64, 129), want)
	}
}

func TestVouchersIncludeAnHonestNode(t *testing.T) {
	n := withStorage(12)
	p := &certify(n, sevenOfTwelve, 0).Pack
	require.NoError(t, pack.CheckVouchers(n, p, 1, signed(n, p.VoucherDigest(n, 1), 4)))
	require.ErrorContains(t, pack.CheckVouchers(n, p, 1, signed(n, p.VoucherDigest(n, 1), 3)), "needs 4")
	require.ErrorContains(t, pack.CheckVouchers(n, p, 1, signed(n, p.ReceiptDigest(n, 1), 4)), "is false")
	require.ErrorContains(t, pack.CheckVouchers(n, p, 1, signed(n, p.VoucherDigest(n, 2), 4)), "is false")
}
