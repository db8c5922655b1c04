package pass

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func charge(p wire.Pass, bytes int) []Charge {
	return []Charge{ChargeOf(new(wire.Network), 1, "shop", 0, &wire.Leg{Pass: &p}, bytes)}
}

func TestNoStretchOfTimeHasMoreThanTheRateAndOneBurst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	p := wire.Pass{Calls: 7, Bytes: 5000, PeriodSeconds: 3}
	type sent struct {
		at    wire.Time
		bytes int
	}
	var m Meter
	var all []sent
	for now := wire.Time(1e15); len(all) < 300; now += wire.Time(random.IntN(1 + random.IntN(1e6))) {
		bytes := 1 + random.IntN(1+random.IntN(5000))
		if no := m.Charge(charge(p, bytes), now); no != nil {
			require.NotNil(t, m.Refusal(charge(p, bytes), now.Add(no.RetryAfter-2*time.Millisecond)))
			now = now.Add(no.RetryAfter)
			require.Nil(t, m.Charge(charge(p, bytes), now))
		}
		all = append(all, sent{now, bytes})
	}
	for i, first := range all {
		bytes := 0
		for calls, last := range all[i:] {
			periods := 1.000001 + float64(last.at-first.at)/3e6
			bytes += last.bytes
			require.True(t, float64(calls+1) <= 7*periods && float64(bytes) <= 5000*periods)
		}
	}
}

func TestExtremePassesAndClocks(t *testing.T) {
	var m Meter
	once := charge(wire.Pass{Calls: 1, Bytes: math.MaxUint64, PeriodSeconds: math.MaxUint32}, 100)
	require.Nil(t, m.Charge(once, 2e15))
	require.Equal(t, longestRetry, m.Charge(once, 3e15).RetryAfter)

	twice := charge(wire.Pass{Calls: 2, Bytes: 200, PeriodSeconds: 2}, 100)
	require.Nil(t, m.Charge(twice, 2e15))
	require.Nil(t, m.Charge(twice, 1e15), "the clock was set back")
	require.NotNil(t, m.Charge(twice, 1e15))
	require.Nil(t, m.Charge(twice, 1e15+1e6))
	require.NotNil(t, m.Charge(twice, 1e14))
	require.Nil(t, m.Charge(twice, 1e14+1e6), "the clock was set back while the pass was used up")
}

func TestOnlyTheNewestAreRemembered(t *testing.T) {
	var n newest[uint64]
	key := func(i uint64) (k short) { binary.BigEndian.PutUint64(k[:], i); return k }
	for i := uint64(10); i < 1000; i++ {
		n.set(key(i), i, 10)
		require.Equal(t, max(i-10, 10), n.get(key(max(i-10, 10))))
		require.LessOrEqual(t, len(n.recent)+len(n.older), 20)
	}
}
