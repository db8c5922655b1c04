package explorer

import (
	"context"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// slotListings bounds what one chain is asked for the rest of a slot: 1,000 outcomes, or 640 KiB of them.
const slotListings = 10

// stretch is what has been read of one chain's outcomes, newest first.
type stretch struct {
	rows []historyRow
	next mark // where reading goes on
	more bool
}

// readOn adds one listing, and reports whether the chain gave it.
func (e *explorer) readOn(ctx context.Context, account sig.PublicKey, s *stretch, limit uint32) bool {
	reply, err := e.source.Listing(ctx, s.next.chain, wire.Selection{Account: account, Cursor: s.next.Position, Limit: limit})
	if err != nil {
		return false
	}
	outcomes, _ := wire.SplitListing(reply.Data) // a quorum signed it
	listing := &reply.Listing.Statement
	if !inRange(listing, outcomes) {
		return false
	}
	for i := range outcomes {
		s.rows = append(s.rows, e.historyRow(account, s.next.chain, &outcomes[i]))
	}
	s.next.Position, s.more = listing.Next, listing.More
	return true
}

// inRange reports whether a chain's page lies where it was asked for. One that claims later slots, or ends where it
// began, would keep the pages of all chains from moving on.
func inRange(l *wire.Listing, outcomes []wire.Listed) bool {
	outside := func(p wire.Position) bool {
		return p.Slot > l.Newest || (l.Cursor.Slot != 0 && p.Compare(l.Cursor) >= 0)
	}
	if l.More && outside(l.Next) {
		return false
	}
	return !slices.ContainsFunc(outcomes, func(o wire.Listed) bool { return outside(o.Position) })
}

// merge returns all rows, newest first, and the mark down to which they leave nothing out. That is zero if no chain has more.
func merge(stretches []*stretch) (all []historyRow, end mark) {
	for _, s := range stretches {
		if all = append(all, s.rows...); s.more && s.next.compare(end) > 0 {
			end = s.next
		}
	}
	slices.SortFunc(all, func(a, b historyRow) int { return b.mark.compare(a.mark) })
	return all, end
}

// cut returns all rows that have been read, and the mark at which their page ends. A bundle's legs share a slot, so a page that would
// part them leaves all of that slot to the next, or takes all of it if it has no other.
func (e *explorer) cut(ctx context.Context, account sig.PublicKey, stretches []*stretch) (all []historyRow, end mark, parted bool) {
	all, end = merge(stretches)
	nextSlot := end.Slot // in which the next page may begin
	if len(all) > accountRows && all[accountRows].mark.compare(end) >= 0 {
		end, nextSlot = all[accountRows-1].mark, all[accountRows].Slot
	}
	slot := end.Slot
	if nextSlot != slot || !slices.ContainsFunc(all, func(r historyRow) bool { return r.Slot == slot && r.mark.chain != end.chain }) {
		return all, end, false
	} else if all[0].Slot > slot {
		return all, mark{Position: wire.Position{Slot: slot + 1}}, false
	}
	var asking sync.WaitGroup
	for _, s := range stretches {
		asking.Go(func() {
			for left := slotListings; left > 0 && s.more && s.next.Slot == slot && e.readOn(ctx, account, s, wire.MaxListed); {
				left--
			}
		})
	}
	asking.Wait()
	if all, end = merge(stretches); end.Slot == slot {
		return all, end, true
	} else if end.Slot == 0 && all[len(all)-1].Slot == slot {
		return all, end, false
	}
	return all, mark{Position: wire.Position{Slot: slot}}, false
}

// outcomes merges a page of each chain. It ends where the first of those does, so that it leaves nothing out.
// The zero account selects all outcomes. The skipped chains are not asked, and count as silent.
func (e *explorer) outcomes(ctx context.Context, account sig.PublicKey, chains []chainVersion, before bookmark, skipped ...string) history {
	shown := history{Silent: slices.Clone(skipped)}
	var answered []wire.ChainID
	var stretches []*stretch
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, c := range chains {
		chain, _ := e.network.ChainNamed(c.name)
		asking.Go(func() {
			s := &stretch{next: mark{before.markOf(chain).cursorOn(chain), chain}}
			given := e.readOn(ctx, account, s, accountRows)
			mu.Lock()
			defer mu.Unlock()
			if !given {
				shown.Silent = append(shown.Silent, c.name)
				return
			}
			if answered, stretches = append(answered, chain), append(stretches, s); len(s.rows) > 0 || s.more {
				shown.Chains = append(shown.Chains, c.name)
			}
		})
	}
	asking.Wait()
	slices.Sort(shown.Silent)
	slices.Sort(shown.Chains)
	rest, cancel := context.WithTimeout(context.WithoutCancel(ctx), chainWait) // a silent chain may have used up the page's time
	defer cancel()
	all, end, parted := e.cut(rest, account, stretches)
	if shown.Parted = parted; before.Slot == 0 {
		shown.Errand = errandIn(all)
	}
	seen := map[string]bool{}
	for _, row := range all {
		if row.mark.compare(end) >= 0 {
			shown.Rows = append(shown.Rows, row)
		} else if !seen[row.Chain] {
			shown.Further = append(shown.Further, row)
		}
		seen[row.Chain] = true
	}
	for _, row := range shown.Rows {
		if before.Slot != 0 && row.mark.compare(before.mark) >= 0 && !slices.Contains(shown.Late, row.Chain) {
			shown.Late = append(shown.Late, row.Chain)
		}
	}
	if end != (mark{}) {
		silent := make([]wire.ChainID, len(shown.Silent))
		for i, name := range shown.Silent {
			silent[i], _ = e.network.ChainNamed(name)
		}
		shown.Older = before.next(end, answered, silent).String()
	}
	shown.Rows, shown.Further = slices.DeleteFunc(shown.Rows, isIdleLapse), slices.DeleteFunc(shown.Further, isIdleLapse)
	e.explainAborts(ctx, shown.Rows)
	return shown
}
