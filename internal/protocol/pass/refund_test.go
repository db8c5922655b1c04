package pass

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func oneASecond() []Charge { return charge(wire.Pass{Calls: 1, Bytes: 100, PeriodSeconds: 1}, 100) }

func TestARefundGivesBackNeitherWhatTimeHasNorWhatExecutorsHaveCounted(t *testing.T) {
	var m Meter
	first, second := oneASecond(), oneASecond()
	const now = 1e15 + 1e6
	require.Nil(t, m.Charge(first, 1e15))
	require.Nil(t, m.Charge(second, now))
	m.Refund(&first[0], now)
	require.NotNil(t, m.Refusal(first, now))

	spent, _ := new(Tally).Add(&first[0], now, 1)
	m.Hear(wire.NodeID{Chain: 1}, &wire.SpentPasses{Passes: []wire.SpentPass{spent}}, 0, now)
	m.Refund(&second[0], now)
	require.NotNil(t, m.Refusal(first, now))
}

func TestNoIDIsCopiedForNothingTwice(t *testing.T) {
	var m Meter
	for chain := range wire.ChainID(1 << 12) { // so that a share is small
		m.of(chain)
	}
	now := wire.Time(1e15)
	refunds := func(set byte, expiry wire.Time) (count int) {
		for i := range 3 * m.share() {
			c := oneASecond()
			now += 1e6
			require.Nil(t, m.Charge(c, now))
			m.RefundCopy(&c[0], wire.Wanted{ID: wire.ID{set, byte(i), byte(i >> 8)}, Expiry: expiry}, now, now)
			if m.Refusal(c, now) == nil {
				count++
			}
		}
		return count
	}
	require.Equal(t, 2*m.share(), refunds(0, 2e15))
	require.Zero(t, refunds(0, 2e15))
	now = 2e15
	require.Equal(t, 2*m.share(), refunds(1, 3e15))
}
