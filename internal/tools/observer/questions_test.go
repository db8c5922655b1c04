package observer

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// freeMemory is that of a caller without a limit.
type freeMemory string

func (m freeMemory) Caller() string        { return string(m) }
func (freeMemory) Take(int) *refusal.Error { return nil }
func (freeMemory) Free(int)                {}

func TestCancelledQuestionsKeepTheirPlacesUntilTheCoreAnswers(t *testing.T) {
	h, err := host.StartAlone(transport.Config{Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}, t.TempDir(),
		func(node.Config) (node.Core, error) { return sim.Receiver(func(wire.NodeID, wire.Message) {}), nil })
	require.NoError(t, err)
	var reads []wire.Read
	listings := 0
	d := &desk{host: h, questions: newQuestions(), askCore: func(question wire.Message) {
		if asked, ok := question.(*wire.AskReads); ok {
			reads = append(reads, asked.Reads...)
		} else {
			listings++
		}
	}}
	d.head.Store(&head{FinalHeader: wire.FinalHeader{Header: wire.BlockHeader{Slot: 1, Time: wire.TimeOf(time.Now().Add(time.Hour))}}})
	h.Do(func() { // no timer runs within an event
		for i := range uint32(500) {
			d.Read(gateway.ReadRequest{Questions: make([]gateway.Question, 32), Memory: freeMemory("greedy")}, func(*gateway.ReadReply, *refusal.Error) {})()
			d.Listing("greedy", 1, wire.Selection{Limit: i}, func(*gateway.ListingReply, *refusal.Error) {})()
		}
		assert.Equal(t, []int{wire.MaxOpenReads / 2, maxRanges / 2}, []int{len(reads), listings})
		for _, read := range reads {
			d.readings[read.Request](&wire.Answer{Status: wire.ReadBusy})
		}
		assert.Zero(t, d.reads.Total())
	})
	ended, end := context.WithCancel(t.Context())
	end()
	require.NoError(t, h.Wait(ended))
}
