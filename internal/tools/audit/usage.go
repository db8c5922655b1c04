package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

// stretchSlots are walked by one goroutine, backwards from one slot with batches to the one before.
const stretchSlots = 256

// UsageSource is the part of a client that Usage uses. It verifies what it returns.
type UsageSource interface {
	Network() *wire.Network
	Overview(ctx context.Context, slot wire.Slot) (*client.Overview, error)
	CountBatch(ctx context.Context, o *client.Overview, batch int, chains []wire.ChainID) ([]client.SectionCount, error)
}

// UsageQuery says what to add up.
type UsageQuery struct {
	From, To  wire.Slot
	Chain     wire.ChainID              // or 0 for all
	PeriodOf  func(time.Time) time.Time // returns the start of a time's period
	BytesOnly bool                      // spares the fetching of sections, which alone tell the legs
	Parallel  int
}

// UsageRow is what one gateway has put in the log for one chain in one period.
type UsageRow struct {
	UsageKey
	Bytes       uint64 `json:"bytes"`
	Submissions uint64 `json:"submissions,omitempty"`
	Unsponsored uint64 `json:"unsponsored,omitempty"`
}

// UsageKey tells the rows apart.
type UsageKey struct {
	Period  time.Time `json:"period,omitzero"`
	Chain   string    `json:"chain"`
	Gateway uint8     `json:"gateway"`
}

type usage struct {
	UsageQuery
	source UsageSource

	mu   sync.Mutex
	rows map[UsageKey]UsageRow
}

// Usage reads the log, and returns the rows by period, chain and gateway. Anyone comes to the same rows for the same slots.
func Usage(ctx context.Context, source UsageSource, q UsageQuery) ([]UsageRow, error) {
	u := &usage{UsageQuery: q, source: source, rows: map[UsageKey]UsageRow{}}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(q.Parallel)
	for first := q.From; first <= q.To && running.Err() == nil; first += stretchSlots {
		group.Go(func() error { return u.addStretch(running, first, min(first+stretchSlots-1, q.To)) })
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	rows := make([]UsageRow, 0, len(u.rows))
	for _, row := range u.rows {
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b UsageRow) int {
		return cmp.Or(a.Period.Compare(b.Period), cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.Gateway, b.Gateway))
	})
	return rows, nil
}

func (u *usage) addStretch(ctx context.Context, first, last wire.Slot) error {
	for slot := last; slot >= first; {
		o, err := u.source.Overview(ctx, slot)
		for i := 0; err == nil && i < len(o.Slice.Batches); i++ {
			err = u.addBatch(ctx, o, i)
		}
		if err != nil {
			return fmt.Errorf("slot %d: %w", slot, err)
		}
		slot = o.Slice.Prev
	}
	return nil
}

func (u *usage) addBatch(ctx context.Context, o *client.Overview, index int) error {
	n, batch := u.source.Network(), &o.Slice.Batches[index]
	add := func(chain wire.ChainID, bytes, submissions, unsponsored uint64) {
		key := UsageKey{u.PeriodOf(o.Header.Time.Std().UTC()), n.Chain(chain).Name, batch.Header.Lane.Gateway}
		u.mu.Lock()
		defer u.mu.Unlock()
		row := u.rows[key]
		u.rows[key] = UsageRow{key, row.Bytes + bytes, row.Submissions + submissions, row.Unsponsored + unsponsored}
	}
	var chains []wire.ChainID
	for _, section := range batch.Header.Sections {
		if u.Chain == 0 || section.Chain == u.Chain {
			chains = append(chains, section.Chain)
			add(section.Chain, uint64(section.Length), 0, 0)
		}
	}
	if u.BytesOnly || chains == nil || n.GivenUp(o.Header.Slot, batch.Header.Coding.Group, batch.Root) != 0 {
		return nil
	}
	counts, err := u.source.CountBatch(ctx, o, index, chains)
	for _, c := range counts {
		add(c.Chain, 0, uint64(c.Legs), uint64(c.Unsponsored))
	}
	return err
}

// FirstSlotFrom returns the first slot whose time is not before t, or one past the newest if there is none yet.
func FirstSlotFrom(ctx context.Context, source UsageSource, newest wire.Slot, t time.Time) (_ wire.Slot, err error) {
	before := sort.Search(int(newest), func(i int) bool {
		if err != nil {
			return true
		}
		var o *client.Overview
		o, err = source.Overview(ctx, wire.Slot(i+1))
		return err != nil || !o.Header.Time.Std().Before(t)
	})
	return wire.Slot(before + 1), err
}
