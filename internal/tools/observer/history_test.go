package observer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func TestAnObserverOfAChainWithOneExecutorGetsHistoryPastLostSlots(t *testing.T) {
	for _, executors := range []int{3, 1} {
		t.Run(fmt.Sprint(executors), func(t *testing.T) {
			o := newWorldOf(t, executors).observePastLostSlots()
			require.Eventually(t, func() bool {
				page, err := o.History(t.Context(), "notes", client.HistoryOptions{})
				return err == nil && len(page.Outcomes) == 1
			}, patience, tick, "the observer lacks the outcome, which an executor has")
		})
	}
}
