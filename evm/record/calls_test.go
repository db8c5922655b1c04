package record_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestALegUnderLaterRulesAsksForANewerRelease(t *testing.T) {
	raw, err := types.NewTx(new(types.DynamicFeeTx)).MarshalBinary()
	require.NoError(t, err)
	records := record.Records{{Tx: raw}}
	_, err = records.Transaction(0, record.MethodCalls, wire.ID{1}, wire.NewestRules+1)
	require.ErrorIs(t, err, wire.ErrNewerRules)
	_, err = records.Transaction(0, record.MethodTx, wire.ID{1}, wire.NewestRules+1)
	require.NoError(t, err, "a signed transaction's hash is its own")
}
