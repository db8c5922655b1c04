package batching

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestALaneOfManyChainsSealsFewBatchesWhileTheLogStands(t *testing.T) {
	sealed := func(chains int, certificate *wire.Certificate, wide bool) int {
		var l lane
		for !l.backedUp(wide) {
			l.pending = append(l.pending, &batch{header: wire.BatchHeader{Sections: make([]wire.SectionRef, chains)}, certificate: certificate})
		}
		return len(l.pending)
	}
	certified := new(wire.Certificate)
	require.Equal(t, 4, sealed(300, certified, false))
	require.Equal(t, maxTimedBatches, sealed(3, certified, false))
	require.Equal(t, maxTimedBatches, sealed(300, nil, false), "they wait for storage")
	require.Equal(t, maxTimedBatches, sealed(300, certified, true), "they are on their way")
}
