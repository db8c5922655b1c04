package ask_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
)

func TestQuestionsAreRepeatedUntilClosedOrGivenUp(t *testing.T) {
	start := time.Unix(100, 0)
	now := start
	var log []string
	var table *ask.Table[string, int]
	table = ask.NewTable(ask.Policy[string, int]{
		Send: func(key string, answeredAt, try int) {
			log = append(log, fmt.Sprint(now.Sub(start), " ", key))
			if try == answeredAt {
				table.Close(key)
			}
		},
		GiveUp: func(key string, _ int) {
			log = append(log, fmt.Sprint(now.Sub(start), " gave up ", key))
			table.Open("last", 0, now)
		},
		Pause: func(try int) time.Duration { return time.Second << try },
		Life:  5 * time.Second,
	})
	table.Open("deaf", -1, now)
	table.Open("slow", 1, now.Add(time.Second))
	for !table.Deadline().IsZero() {
		now = table.Deadline()
		table.EndTurn(now)
	}
	require.Equal(t,
		[]string{"0s deaf", "1s deaf", "1s slow", "2s slow", "3s deaf", "5s gave up deaf", "5s last"}, log)
}

func TestACallerThatCancelsIsNotAnswered(t *testing.T) {
	var callers ask.Callers[int]
	var heard []int
	left := 0
	add := func() ask.Cancel {
		return callers.Add(func(n int, _ *refusal.Error) { heard = append(heard, n) }, func() { left++ })
	}
	early, late := add(), add()
	early()
	early()
	callers.Answer(7, nil)
	late()
	require.Equal(t, []int{7}, heard)
	require.Equal(t, 1, left)
}
