package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLargeAnswersAreBulk(t *testing.T) {
	answers := func(count, size int) *Answers {
		m := &Answers{Answers: make([]Answer, count)}
		for i := range m.Answers {
			m.Answers[i].Reading.Result = make([]byte, size)
		}
		return m
	}
	require.False(t, IsBulk(answers(256, 200)))
	require.True(t, IsBulk(answers(1, MaxAnswerBytes)))
	require.True(t, IsBulk(answers(100, 1000)))
}
