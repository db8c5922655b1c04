package stall

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLongWaitsForTheStreamAreNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := func(yield func(int, error) bool) {
			for _, seconds := range []int{9, 9, 35, 9, 11} {
				if time.Sleep(time.Duration(seconds) * time.Second); !yield(seconds, nil) {
					return
				}
			}
		}
		for last, want := range map[int][]int{-1: {9, 9, 0, 35, 9, 0, 11}, 35: {9, 9, 0, 35}} {
			var got []int
			for seconds, err := range Notice(stream, 10*time.Second, func() { got = append(got, 0) }) {
				require.NoError(t, err)
				got = append(got, seconds)
				if time.Sleep(time.Minute); seconds == last {
					break
				}
			}
			time.Sleep(time.Minute)
			require.Equal(t, want, got)
		}
	})
}
