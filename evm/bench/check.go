package bench

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// replayPatience, and replayPatiencePerRow for each submission, is how long the chains get to give their outcomes.
const replayPatience, replayPatiencePerRow = time.Minute, time.Millisecond

func (r *run) Check(ctx context.Context) (*check.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, replayPatience+time.Duration(len(r.submissions))*replayPatiencePerRow)
	defer cancel()
	report := new(check.Report)
	last, err := r.client.Refresh(ctx)
	if err != nil {
		return report, err
	}
	replays := make([]*replay, len(r.chains))
	var group errgroup.Group
	for i, c := range r.chains {
		group.Go(func() error {
			replays[i] = r.newReplay(c)
			return replays[i].follow(ctx, last)
		})
	}
	coin := &replay{run: r, chain: &chain{name: workload.CoinChain}, endings: map[wire.ID]ending{}}
	if r.hasCoin() {
		group.Go(func() error { return coin.follow(ctx, last) })
	}
	if err := group.Wait(); err != nil {
		return report, fmt.Errorf("following an EVM chain: %w", err)
	}
	all := append(slices.Clip(replays), coin)
	for i := range r.submissions {
		r.checkRow(report, all, i)
	}
	if err := r.checkCoins(ctx, report, coin); err != nil {
		return report, err
	}
	var audits sync.WaitGroup
	for _, p := range replays {
		audits.Go(func() { p.audit(replays) })
	}
	audits.Wait()
	for _, p := range all {
		report.Merge(&p.report)
	}
	return report, nil
}

// checkRow holds what a submission's sender was told to what its chains have signed.
func (r *run) checkRow(report *check.Report, replays []*replay, row int) {
	s := &r.submissions[row]
	require := func(c check.Check, holds bool, format string, args ...any) {
		if holds {
			report.Checked[c]++
		} else {
			report.Require(c, false, "EVM submission %d (%s) %s", row, s.ID, fmt.Sprintf(format, args...))
		}
	}
	ends := make([]ending, 0, wire.MaxLegs)
	for _, id := range s.Chains.List() {
		ends = append(ends, replays[int(id)-int(r.chains[0].id)].endings[s.ID])
	}
	first := ends[0]
	for _, other := range ends[1:] {
		require(check.AllOrNone, other.committed == first.committed, "ended as %+v", ends)
		require(check.OneSlot, !first.committed || other.slot == first.slot, "ended as %+v", ends)
	}
	if first.slot != 0 {
		params := r.rec.Network.Params
		require(check.NoHang, first.slot <= first.place.Slot+params.Deadline || !s.Bundle(), "ended as %+v", ends)
	}
	for purpose, a := range r.answers[row] {
		attempt := r.rec.Attempt(s, record.Purpose(purpose))
		if attempt == nil || attempt.Fate != record.Final {
			continue
		}
		told := r.rec.Verdict(attempt)
		told.Slot, told.Place = first.slot, first.place
		isTrue := first.committed && first.receipt == receipt{uint64(a.BlockNumber), uint64(a.TransactionIndex), uint64(a.GasUsed), a.Status == 0}
		if s.Bundle() {
			isTrue = first.committed == (told.Cause == wire.Committed) && (!first.committed || first.slot == wire.Slot(a.Slot))
		}
		require(check.AtMostOnce, isTrue, "was answered with %+v, but ended as %+v", a, ends)
		wrong := (told.Cause == wire.Committed || told.Cause == wire.Failed) && !s.Expects(told)
		require(check.ExpectedOutcome, !wrong, "was answered with %+v", a)
	}
}

// checkReads comes once a block is complete.
func (p *replay) checkReads(block uint64) {
	for _, row := range p.readsAt[block] {
		_, user := p.traffic.Read(uint64(row))
		got, want := p.balances[row].value, p.setting.State.Slot(dollar, slotIn(balancesSlot, p.users[user]))
		p.report.Require(check.FinalReads, bytes.Equal(got, want[:]),
			"%s gave user %d the balance %x at block %d, and a serial run %x", p.chain.name, user, got, block, want)
	}
	delete(p.readsAt, block)
}
