package pool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
)

func TestALanesBacklogIsSpreadOverBlocks(t *testing.T) {
	l := pooltest.New(t)
	for sequence := range uint64(40) {
		l.Submit(l.Certificate(wire.Lane{}, sequence, 100, 1))
	}
	l.Check()
	for _, batches := range []int{16, 16, 8} {
		require.Len(t, l.Next().Block.Body.Batches, batches)
	}
}
