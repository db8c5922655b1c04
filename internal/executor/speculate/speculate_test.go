package speculate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGuessingFollowsWhatCallsCostAndWhatItSaves(t *testing.T) {
	s := New()
	learn := func(cost time.Duration) {
		for range 10 * costSamples {
			s.learn(cost)
		}
	}
	learn(5 * time.Microsecond)
	s.learn(time.Second)
	require.False(t, s.Wants(10_000), "light calls run serially, even after a pause")
	learn(100 * time.Microsecond)
	require.False(t, s.Wants(3))
	require.True(t, s.Wants(30))

	later := time.Now().Add(time.Hour)
	s.judge(later, trialTime, trialTime)
	require.True(t, s.Wants(30))
	s.judge(time.Now().Add(-time.Nanosecond), time.Second, 0)
	require.True(t, s.Wants(30), "one stall is no reason to rest")
	s.judge(later, trialTime, trialTime/10)
	require.False(t, s.Wants(30), "it rests, since it has gained little")
	s.judge(time.Now().Add(-time.Minute), trialTime, 0)
	require.True(t, s.Wants(30), "and then tries again")
}

func TestGuessesThatAreSlowerThanCallsAloneSaveNothing(t *testing.T) {
	s := New()
	s.alone = 25 * time.Microsecond
	require.Negative(t, s.savedBy(1000, 50*time.Millisecond, 60*time.Millisecond))
	require.Equal(t, 15*time.Millisecond, s.savedBy(1000, 10*time.Millisecond, 60*time.Millisecond))
	require.Equal(t, time.Millisecond, s.savedBy(1000, 10*time.Millisecond, time.Millisecond))
}
