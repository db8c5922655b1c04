package mend_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/mend"
	"harborline.example/harborline/internal/testing/knownbug"
)

// Without the verdicts there would be some 10^26 ways to choose.
func TestABlockIsMendedAmongManyBundlesThatHaveTheirVerdicts(t *testing.T) {
	sections, verdicts := map[mend.Source][]byte{}, wire.Report{Chain: 2}
	withdrawing := wire.Report{Chain: 1, Slot: 9}
	for batch := range uint16(4) {
		source := mend.Source{Place: wire.Place{Slot: 1, Batch: batch}, Chain: 1}
		for i := range byte(100) {
			bundle := wire.Submission{Legs: make([]wire.Leg, 2)}
			bundle.Header = wire.Header{Salt: [8]byte{i, byte(batch)}, Legs: []wire.LegRef{{Chain: 1}, {Chain: 2}}}
			sections[source] = bundle.AppendEntry(sections[source], 0)
			if i%20 != 0 {
				verdicts.Verdicts = append(verdicts.Verdicts, wire.Verdict{ID: bundle.Header.ID(), Place: source.Place})
			} else if i != 40 { // which keeps nobody waiting
				withdrawing.Withdrawals = append(withdrawing.Withdrawals, wire.Withdrawal{Place: source.Place, Header: codec.Encode(&bundle.Header)})
			}
		}
	}
	slots := []*wire.Block{{Header: wire.BlockHeader{Slot: 2}, Body: wire.Body{Reports: []wire.Report{verdicts}}}}
	block := &wire.Block{Body: wire.Body{Reports: []wire.Report{withdrawing}}}
	block.Header.Body = block.Body.Digest()
	sound := codec.Encode(block)
	for _, w := range withdrawing.Withdrawals {
		clear(w.Header)
	}
	require.Len(t, mend.Sources(block), len(sections))
	require.Equal(t, sound, codec.Encode(mend.Block(block, sections, slots)))

	block.Header.Body[0]++
	require.Nil(t, mend.Block(block, sections, slots), "no other block passes for it")
}

// Half of 100 open bundles keep others waiting, so there are 10^29 ways to choose.
func TestABlockIsMendedThatWithdrewFromManyOfManyOpenBundles(t *testing.T) {
	mend.EndSearchesSooner(t)
	source := mend.Source{Place: wire.Place{Slot: 1}, Chain: 1}
	sections, withdrawing := map[mend.Source][]byte{}, wire.Report{Chain: 1, Slot: 9}
	for i := range byte(100) {
		bundle := wire.Submission{Legs: make([]wire.Leg, 2)}
		bundle.Header = wire.Header{Salt: [8]byte{i}, Legs: []wire.LegRef{{Chain: 1}, {Chain: 2}}}
		if sections[source] = bundle.AppendEntry(sections[source], 0); i%2 == 1 {
			withdrawing.Withdrawals = append(withdrawing.Withdrawals, wire.Withdrawal{Place: source.Place, Header: codec.Encode(&bundle.Header)})
		}
	}
	block := &wire.Block{Body: wire.Body{Reports: []wire.Report{withdrawing}}}
	block.Header.Body = block.Body.Digest()
	for _, w := range withdrawing.Withdrawals {
		clear(w.Header)
	}
	var broken error
	if mend.Block(block, sections, nil) == nil {
		broken = errors.New("the search has given up")
	}
	knownbug.Shows(t, broken)
}
