package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"harborline.example/harborline/internal/base/tomlfile"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	maxSeconds = 24 * 60 * 60
	// maxOperations bounds submissions and reads, each of which has a row in the run's record.
	maxOperations = 1 << 30
)

// Load reads a workload file.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the workload: %w", err)
	}
	return Parse(path, data)
}

// Parse reads a workload. Its errors name the file, each wrong key, and what to write in its place.
func Parse(file string, data []byte) (*Workload, error) {
	w := Defaults()
	w.Traffic.Legs, w.Traffic.SizeP99 = nil, 0
	if err := tomlfile.Decode(file, data, w); err != nil {
		return nil, err
	}
	if w.Traffic.Legs == nil {
		w.Traffic.Legs = Defaults().Traffic.Legs
	}
	if w.Traffic.SizeP99 == 0 { // The default must not contradict a larger median.
		w.Traffic.SizeP99 = max(Defaults().Traffic.SizeP99, w.Traffic.SizeMedian)
	}
	w.UserSkew, w.KeySkew = *cmp.Or(w.Traffic.UserSkew, &w.UserSkew), *cmp.Or(w.Traffic.KeySkew, &w.KeySkew)
	w.Traffic.UserSkew, w.Traffic.KeySkew = nil, nil
	if err := w.check(); err != nil {
		return nil, prefixed(file+": ", err)
	}
	return w, nil
}

type problems []error

func (p *problems) need(ok bool, key string, value any, want string) {
	if !ok {
		*p = append(*p, fmt.Errorf("%s is %#v: give %s", key, value, want))
	}
}

func (p *problems) within(key string, value, low, high float64) {
	p.need(value >= low && value <= high, key, value, fmt.Sprintf("a number from %.0f to %.0f", low, high))
}

func (p *problems) quorum(key string, quorum, size int) {
	if _, err := wire.NewBounds(size, quorum, nil); quorum != 0 && err != nil {
		*p = append(*p, fmt.Errorf("%s: %w", key, err))
	}
}

func prefixed(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return errors.New(prefix + strings.ReplaceAll(err.Error(), "\n", "\n"+prefix))
}

func (w *Workload) check() error {
	var p problems
	p.need(w.Name != "", "name", w.Name, "the workload a name")
	p.within("users", float64(w.Users), 1, math.MaxInt32)
	p.within("user_skew", w.UserSkew, 0, 100)
	p.within("payees", float64(w.Payees), 1, 1e9)
	p.within("key_skew", w.KeySkew, 0, 100)
	p.within("clients", float64(w.Clients), 0, 10_000_000)
	p.within("gateways", float64(w.Gateways), 1, 64)
	p.within("sequencers", float64(w.Sequencers), 1, wire.MaxMembers)
	p.quorum("sequencer_quorum", w.SequencerQuorum, w.Sequencers)
	p.quorum("storage_quorum", w.StorageQuorum, StorageNodes)
	p.within("zones", float64(w.Zones), 0, wire.MaxMembers)
	c := w.Chains
	p.need(w.Clients == 0 || c.Exchange+c.Cards+c.Payments+c.Points > 0, "clients", w.Clients, "them a Go chain to watch")
	p.within("chains.exchange", float64(c.Exchange), 0, wire.MaxChains)
	p.within("chains.cards", float64(c.Cards), 0, wire.MaxChains)
	p.within("chains.payments", float64(c.Payments), 0, wire.MaxChains)
	p.within("chains.points", float64(c.Points), 0, wire.MaxChains)
	p.within("chains.evm", float64(c.EVM), 0, maxEVMChains)
	p.within("chains.evm_block_ms", float64(c.EVMBlockMillis), 0, wire.MaxBlockMillis)
	p.need(c.EVM > 0 || w.Traffic.CoinShare == 0, "coin_share", w.Traffic.CoinShare, "EVM chains, or 0")
	p.within("the sum of chains", float64(c.Exchange+c.Cards+c.Payments+c.Points+c.EVM), 1, wire.MaxChains)
	p = append(p, prefixed("traffic.", w.Traffic.check()))
	p.need(len(w.Phases) > 0, "the number of phases", 0, "at least one [[phase]] with seconds and rate")
	for i, phase := range w.Phases {
		key := fmt.Sprintf("phase %d: ", i+1)
		p.need(phase.Seconds > 0 && phase.Seconds <= maxSeconds, key+"seconds", phase.Seconds,
			"a time above 0, up to a day")
		p.within(key+"rate", phase.Rate, 0, maxOperations)
		p.within(key+"p99_under_ms", phase.P99Under, 0, 1000*maxSeconds)
		p.within(key+"p99_times_first", phase.P99TimesFirst, 0, 1000)
	}
	if err := errors.Join(p...); err != nil {
		return err
	}
	operations := float64(w.Schedule().Count()) * (1 + w.Traffic.ReadsPerWrite)
	p.within("the number of submissions and reads in all phases", operations, 0, maxOperations)
	for i, fault := range w.Faults {
		p = append(p, prefixed(fmt.Sprintf("fault %d: ", i+1), w.checkFault(fault)))
	}
	return errors.Join(p...)
}

func (t *Traffic) check() error {
	var p problems
	p.within("chain_skew", t.ChainSkew, 0, 100)
	p.within("bundle_share", t.BundleShare, 0, 1)
	p.within("hot_share", t.HotShare, 0, 1)
	p.within("cross_trade_share", t.CrossTradeShare, 0, 1)
	p.within("swap_share", t.SwapShare, 0, 1)
	p.within("coin_share", t.CoinShare, 0, 1)
	p.within("failing_share", t.FailingShare, 0, 1)
	p.within("resend_share", t.ResendShare, 0, 1)
	p.within("tight_share", t.TightShare, 0, 1)
	p.within("reads_per_write", t.ReadsPerWrite, 0, 1e6)
	p.within("size_median", float64(t.SizeMedian), 1, wire.MaxSubmissionBytes)
	p.need(t.SizeP99 >= t.SizeMedian, "size_p99", t.SizeP99, fmt.Sprintf("at least size_median, %d", t.SizeMedian))
	var sum float64
	for _, share := range t.Legs {
		p.within("legs", share, 0, 1)
		sum += share
	}
	p.need(len(t.Legs) == 3 && math.Abs(sum-1) < 0.02, "legs", fmt.Sprint(t.Legs),
		"three shares, for 2, 3 and 4 legs, that add up to 1")
	return errors.Join(p...)
}
