package explorer

import (
	"cmp"
	"context"
	"slices"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/health"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// The overview lists recentRows submissions. Up to recentBundles are bundles, which transactions would crowd out.
const (
	recentRows    = 10
	recentBundles = 7
)

type overview struct {
	Network string `json:"network"`
	// Serving, Verdict and Problems are those of package health.
	Serving  bool     `json:"serving"`
	Verdict  string   `json:"verdict"`
	Problems []string `json:"problems"`
	Slot     uint64   `json:"slot"`
	InFlight uint64   `json:"in_flight"`
	// LagLimit is the lag at which a chain is flagged.
	LagLimit     wire.Slot        `json:"lag_limit"`
	Slots        []slotRow        `json:"slots"`
	Seconds      []secondRow      `json:"seconds"` // the last minute's whole ones
	Totals       []total          `json:"totals"`
	Transactions latency          `json:"transactions"` // over that minute
	Bundles      latency          `json:"bundles"`
	Chains       []chainRow       `json:"chains"`
	Nodes        []*pb.NodeStatus `json:"nodes"`
	Recent       []recentRow      `json:"recent"`
}

type slotRow struct {
	Slot    wire.Slot `json:"slot"`
	Batches int       `json:"batches"`
	Reports int       `json:"reports"`
	Bytes   uint64    `json:"bytes"`
}

type secondRow struct {
	Unix    int64   `json:"unix"`
	Slots   int     `json:"slots"`
	Bytes   uint64  `json:"bytes"`
	Bundles latency `json:"bundles,omitzero"`
}

type latency struct {
	P50 float64 `json:"p50_ms,omitzero"`
	P99 float64 `json:"p99_ms,omitzero"`
}

func latencyOf(h *gateway.Latencies) latency {
	return latency{millis(h.Quantile(0.5)), millis(h.Quantile(0.99))}
}

type chainRow struct {
	Name      string            `json:"name"`
	App       string            `json:"app"`
	Contended bool              `json:"contended,omitzero"`
	Lag       uint64            `json:"lag_slots"`
	Lagging   bool              `json:"lagging,omitzero"`
	Shed      float64           `json:"shed,omitzero"`
	State     health.ChainState `json:"state"`
	load
}

type recentRow struct {
	ID     wire.ID   `json:"id"`
	Chains []string  `json:"chains"`
	Slot   wire.Slot `json:"slot"`
	Cause  string    `json:"cause"`
	Millis float64   `json:"final_ms"`
}

func (e *explorer) overview(ctx context.Context) (*overview, error) {
	status, err := e.source.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	report := health.DiagnoseAt(e.network.Clone(), client.StatusOf(int(e.gateway), status))
	o := &overview{
		Network: report.Network, Serving: report.Serving, Verdict: report.Verdict(), Problems: report.Problems,
		Slot: status.GetSlot(), InFlight: status.GetInFlight(),
		LagLimit: e.network.Params.ReportAge, Nodes: status.GetNodes(),
	}
	var loads []load
	loads, o.Totals = e.survey.take(e.source, status.GetChains())
	for i, c := range report.Chains {
		entry := e.network.Chain(wire.ChainID(i + 1))
		o.Chains = append(o.Chains,
			chainRow{c.Name, entry.App, entry.Contended, uint64(c.LagSlots), c.Lagging, c.Shed, c.State, loads[i]})
	}
	o.addPulse(e.source.Pulse())
	recent := e.source.Recent(recentRows, func(f *gateway.Finished) bool { return !f.Old && len(f.Chains()) > 1 })
	others := e.source.Recent(recentRows-min(len(recent), recentBundles),
		func(f *gateway.Finished) bool { return !f.Old && len(f.Chains()) == 1 })
	o.Recent = e.recentRows(append(recent[:min(len(recent), recentRows-len(others))], others...))
	return o, nil
}

func (o *overview) addPulse(pulse *gateway.Pulse) {
	for _, s := range pulse.Slots {
		o.Slots, o.Slot = append(o.Slots, slotRow{s.Slot, s.Batches, s.Reports, s.Bytes}), uint64(s.Slot)
	}
	var transactions, bundles gateway.Latencies
	for i := range pulse.Seconds {
		s := &pulse.Seconds[i]
		transactions.Add(&s.Transactions)
		bundles.Add(&s.Bundles)
		if i < len(pulse.Seconds)-1 {
			o.Seconds = append(o.Seconds, secondRow{s.Unix, s.Slots, s.Bytes, latencyOf(&s.Bundles)})
		}
	}
	o.Transactions, o.Bundles = latencyOf(&transactions), latencyOf(&bundles)
}

func (e *explorer) recentRows(list []gateway.Finished) (rows []recentRow) {
	for _, f := range list {
		row := recentRow{ID: f.ID, Slot: f.Slot, Cause: f.Cause.String(), Millis: millis(f.Timing.Final)}
		for _, chain := range f.Chains() {
			row.Chains = append(row.Chains, e.chainName(chain))
		}
		rows = append(rows, row)
	}
	slices.SortStableFunc(rows, func(a, b recentRow) int { return cmp.Compare(b.Slot, a.Slot) })
	return rows
}
