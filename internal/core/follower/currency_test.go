package follower

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALogFromTheFutureMayRunSlow(t *testing.T) {
	const lately = 4 * time.Second
	steady := func(age, drift time.Duration) bool {
		var c currency
		for now := time.Unix(0, 0); now.Unix() < 20; now, age = now.Add(time.Second), age+drift {
			c.note(now, age, lately)
		}
		return c.arrived.Sub(c.steadySince) >= lately
	}
	require.True(t, steady(-time.Hour, time.Second/2))
	require.False(t, steady(-time.Hour, -time.Second/2), "it is catching up")
	require.False(t, steady(time.Hour, time.Second/2), "it is falling behind")
}
