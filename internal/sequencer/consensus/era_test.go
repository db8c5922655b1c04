package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func withdrawing(header string) wire.Block {
	body := func(header string) wire.Body {
		return wire.Body{Reports: []wire.Report{{Chain: 1, Withdrawals: []wire.Withdrawal{{Header: []byte(header)}}}}}
	}
	sound := body("sound")
	return wire.Block{Header: wire.BlockHeader{Slot: 1, View: 1, Body: sound.Digest()}, Body: body(header)}
}

func TestACarryoverNoticesABlockThatChangedOnItsWay(t *testing.T) {
	var c Carryover
	r := &Record{Blocks: []wire.Block{withdrawing("sound")}}
	c.Add(r)
	require.NoError(t, c.Check(r, r.Blocks))
	require.ErrorContains(t, c.Check(r, nil), "0 of 1 blocks")
	clear(r.Blocks[0].Body.Reports[0].Withdrawals[0].Header)
	require.ErrorContains(t, c.Check(r, r.Blocks), "slot 1 has changed")
}

func TestACarryoverKeepsASpoiltBlockOnlyForWantOfASoundOne(t *testing.T) {
	var c Carryover
	sound, spoilt := withdrawing("sound"), withdrawing("other")
	r := &Record{Blocks: []wire.Block{spoilt}}
	c.Add(r)
	require.NoError(t, c.Check(r, r.Blocks))
	c.Add(&Record{Blocks: []wire.Block{sound, spoilt}})
	require.Equal(t, &sound, c.blocks[sound.Header.Hash()])
}
