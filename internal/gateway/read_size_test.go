package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

type memory struct {
	caller      string
	held, limit int
}

func (m *memory) Caller() string { return m.caller }

func (m *memory) Take(bytes int) *refusal.Error {
	if m.held+bytes > m.limit {
		return refusal.New(refusal.OverQuota, "no room")
	}
	m.held += bytes
	return nil
}

func (m *memory) Free(bytes int) { m.held -= bytes }

func TestAReadsAnswersAreBoundedAsTheyAreMade(t *testing.T) {
	skipIfShort(t)
	w := newWorld(t)
	made, largestMessage := map[wire.NodeID]int{}, 0
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if answers, ok := m.(*wire.Answers); ok {
			size := 0
			for _, a := range answers.Answers {
				size += len(a.Reading.Result)
			}
			made[from.ID] += size
			largestMessage = max(largestMessage, size)
		}
		return m
	}
	read := func(count, size, room int) (*gateway.ReadReply, *refusal.Error) {
		m := &memory{limit: room}
		req := gateway.ReadRequest{Memory: m}
		for i := range count {
			question := wire.Question{Query: "text", Args: fmt.Append(nil, size+i)}
			req.Questions = append(req.Questions, gateway.Question{Chain: 1, Question: question})
		}
		reply, no := w.read(0, req)
		require.Zero(t, m.held)
		return reply, no
	}

	_, no := read(gateway.MaxQuestions, 250_000, 1<<30)
	require.Equal(t, refusal.TooLarge, no.Code)
	w.Run(time.Second)
	for _, size := range made {
		require.LessOrEqual(t, size, 2*gateway.MaxAnswerBytes+wire.MaxAnswerBytes)
	}
	require.Less(t, largestMessage, 1<<20)

	_, no = read(60, 250_000, 1<<20)
	require.Equal(t, refusal.OverQuota, no.Code)

	for count, size := range map[int]int{60: 250_000, gateway.MaxQuestions: 10} {
		reply, no := read(count, size, 1<<30)
		require.Nil(t, no)
		require.Len(t, reply.Readings, count)
		for i, reading := range reply.Readings {
			require.Len(t, strings.Trim(string(reading.Statement.Result), `"`), size+i)
		}
	}
}
