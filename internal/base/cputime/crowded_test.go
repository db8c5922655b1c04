package cputime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARushEndsTheSlackAtOnceAndALoadInBetweenChangesNothing(t *testing.T) {
	var j judge
	var u usage
	now := time.Unix(1000, 0)
	run := func(length time.Duration, percent uint64) (v verdict) {
		for range length / glanceEvery {
			now, u.busy, u.idle = now.Add(glanceEvery), u.busy+percent, u.idle+100-percent
			v = j.at(now, func() usage { return u })
		}
		return v
	}
	require.Equal(t, verdict{spare: true, slack: true}, run(glanceEvery, 10))
	require.Equal(t, verdict{spare: true, slack: true}, run(judgeEvery, 35))
	require.Equal(t, verdict{slack: true}, run(judgeEvery, 50))
	run(glanceEvery, 68)
	require.Equal(t, verdict{slack: true}, run(judgeEvery-glanceEvery, 50), "a burst")
	require.Equal(t, verdict{crowded: true}, run(glanceEvery, 75))
	require.Equal(t, verdict{}, run(judgeEvery, 50))
	require.Equal(t, verdict{slack: true}, run(judgeEvery, 35))
}
