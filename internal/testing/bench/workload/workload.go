// Package workload reads the files that describe a benchmark run: the network's chains, the traffic, its rate
// over time and the faults. A Workload that Load or Parse returns is complete and consistent.
package workload

import (
	"fmt"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// The network that a workload runs on, unless it says otherwise.
const (
	Sequencers        = 7
	StorageNodes      = 12
	Gateways          = 4
	ExecutorsPerChain = 3
)

// Workload is one file.
type Workload struct {
	Name       string  `toml:"name"`
	Seed       int64   `toml:"seed"`
	Users      int     `toml:"users"`
	UserSkew   float64 `toml:"user_skew"` // Zipf exponent over senders
	KeySkew    float64 `toml:"key_skew"`  // Zipf exponent over what they touch
	Payees     int     `toml:"payees"`    // funded accounts of each payments chain that are paid
	Clients    int     `toml:"clients"`   // that each watch the account of a user
	Gateways   int     `toml:"gateways"`
	Sequencers int     `toml:"sequencers"`
	// The quorums follow from the sizes if they are zero.
	SequencerQuorum int `toml:"sequencer_quorum"`
	StorageQuorum   int `toml:"storage_quorum"`
	// Zones, unless zero, is to how many zones the nodes of each role, and each chain's executors, are dealt in turn.
	Zones int `toml:"zones"`
	// Archive gives each node that can have one an archive of its own.
	Archive bool `toml:"archive"`
	// SharedGroups, unless zero, is how many groups of shared executors run all but the busiest chains.
	SharedGroups uint8   `toml:"shared_groups"`
	Chains       Chains  `toml:"chains"`
	Traffic      Traffic `toml:"traffic"`
	Phases       []Phase `toml:"phase"`
	Faults       []Fault `toml:"fault"`
}

// Chains counts the chains of each application.
type Chains struct {
	Exchange int `toml:"exchange"`
	Cards    int `toml:"cards"`
	Payments int `toml:"payments"`
	Points   int `toml:"points"`
	EVM      int `toml:"evm"`
	// EVMBlockMillis is the time between an EVM chain's blocks.
	EVMBlockMillis uint32 `toml:"evm_block_ms"`
}

// Traffic is the mix of submissions and reads.
type Traffic struct {
	ChainSkew       float64   `toml:"chain_skew"`
	BundleShare     float64   `toml:"bundle_share"`
	Legs            []float64 `toml:"legs"` // the shares of bundles with 2, 3 and 4 legs
	HotShare        float64   `toml:"hot_share"`
	CrossTradeShare float64   `toml:"cross_trade_share"`
	SwapShare       float64   `toml:"swap_share"` // of EVM transactions
	CoinShare       float64   `toml:"coin_share"` // of EVM bundles
	FailingShare    float64   `toml:"failing_share"`
	ResendShare     float64   `toml:"resend_share"`
	SizeMedian      int       `toml:"size_median"`
	SizeP99         int       `toml:"size_p99"`
	ReadsPerWrite   float64   `toml:"reads_per_write"`
	TightShare      float64   `toml:"tight_share"` // of submissions, sent by nearly empty accounts
	RandomArrivals  bool      `toml:"random_arrivals"`

	// The two skews may also be written in this table. Parse moves them to the Workload.
	UserSkew *float64 `toml:"user_skew"`
	KeySkew  *float64 `toml:"key_skew"`
}

// Phase is a stretch of load.
type Phase struct {
	Seconds Seconds `toml:"seconds"`
	Rate    float64 `toml:"rate"` // submissions a second
	Ramp    bool    `toml:"ramp"` // move to Rate linearly from the last phase's, or from zero
	// P99Under bounds the p99 of valid transactions and of valid bundles, in milliseconds. Zero is no bound.
	P99Under float64 `toml:"p99_under_ms"`
	// P99TimesFirst bounds them by a multiple of their p99 in the first phase. Zero is no bound.
	P99TimesFirst float64 `toml:"p99_times_first"`
}

// Seconds is a time as the files write it.
type Seconds float64

// Duration converts.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Defaults are the values of workloads/peak.toml, without its name and phase.
func Defaults() *Workload {
	return &Workload{
		Seed: 1, Users: 2_000_000, UserSkew: 0.9, KeySkew: 1.1, Payees: 10_000, Gateways: Gateways, Sequencers: Sequencers,
		Chains: Chains{Exchange: 1, Cards: 9, Payments: 20, Points: 10, EVMBlockMillis: wire.DefaultBlockMillis},
		Traffic: Traffic{
			ChainSkew: 1, BundleShare: 0.06, Legs: []float64{0.6, 0.3, 0.1}, HotShare: 0.3, SwapShare: 0.2,
			FailingShare: 0.02, ResendShare: 0.01, SizeMedian: 1550, SizeP99: 8200, ReadsPerWrite: 0.2,
		},
	}
}

// HotChain is the chain that Traffic.HotShare speaks of.
const HotChain = "exchange-0"

// Chain is one chain of a workload.
type Chain struct{ Name, App string }

// Ranked lists the Go chains from the busiest down: exchange-0, and then the applications in turn.
func (c Chains) Ranked() []Chain {
	turns := []struct {
		app   string
		count int
	}{{"exchange", c.Exchange}, {"payments", c.Payments}, {"cards", c.Cards}, {"points", c.Points}}
	var chains []Chain
	for i := range max(c.Exchange, c.Payments, c.Cards, c.Points) {
		for _, turn := range turns {
			if i < turn.count {
				chains = append(chains, Chain{Name: fmt.Sprintf("%s-%d", turn.app, i), App: turn.app})
			}
		}
	}
	return chains
}
