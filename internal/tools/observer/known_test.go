package observer_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/testing/knownbug"
)

func TestAnObserverOfAChainWithOneExecutorGetsHistoryPastLostSlots(t *testing.T) {
	for executors, wait := range map[int]time.Duration{3: patience, 1: 5 * time.Second} {
		t.Run(fmt.Sprint(executors), func(t *testing.T) {
			o := newWorldOf(t, executors).observePastLostSlots()
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			broken := errors.New("the observer lacks the outcome, which an executor has")
			for ; broken != nil && ctx.Err() == nil; time.Sleep(tick) {
				if page, err := o.History(ctx, "notes", client.HistoryOptions{}); err == nil && len(page.Outcomes) == 1 {
					broken = nil
				}
			}
			if executors == 1 {
				knownbug.Shows(t, broken)
			}
			require.NoError(t, broken)
		})
	}
}
