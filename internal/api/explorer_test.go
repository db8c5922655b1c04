package api

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/api/access"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestTheExplorerMayReadAnswersThatWaitForProcessorTime(t *testing.T) {
	f, registry := new(fakeCore), prometheus.NewRegistry()
	s := &service{
		network: network, core: f, do: f.do, log: slog.New(slog.DiscardHandler), metrics: newMetrics(registry),
		heavyCalls: newBudget(callCores),
	}
	source := explorerSource{s, access.New(access.Settings{}, registry, s.metrics.limited).Internal("the explorer")}
	large := &pb.Query{Chain: "chain-1", Name: "large"}
	reply, err := source.Read(t.Context(), &pb.ReadRequest{Queries: []*pb.Query{large, large}, CanonicalOnly: true})
	require.NoError(t, err)
	require.Len(t, reply.GetReadings(), 2)
}
