package pack

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestARecordMayTakeNoMoreMemoryThanAMessage(t *testing.T) {
	var r blockRecord
	tiny := wire.Report{Withdrawals: make([]wire.Withdrawal, wire.MaxWithdrawals)}
	r.Block.Body.Reports = slices.Repeat([]wire.Report{tiny}, wire.MaxBlockReports)
	err := eachRecord(Frame{}, codec.Encode(&r), func(*blockRecord) bool { return true })
	require.ErrorIs(t, err, ErrUnsound)
	require.ErrorContains(t, err, "too much memory")
}
