package books

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/port"
)

func BenchmarkAStatementForTwoMillionHolders(b *testing.B) {
	const holders = 2_000_000
	books, token := New(), port.Address{1}
	books.tokens["usdc@1"], books.inside[token] = token, holders
	for i := range uint64(holders) {
		var wallet port.Address
		binary.LittleEndian.PutUint64(wallet[:], i+1)
		books.held[place{asset: "usdc@1", account: wallet.Account()}] = 1
	}
	for b.Loop() {
		sheet, err := books.Sheet()
		require.NoError(b, err)
		require.Equal(b, holders, len(sheet.Exits))
	}
}
