package client

import (
	"context"
	"fmt"
	"math/bits"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// A reading that goes on past shortReading pages asks for so many ahead, or each would cost it a round trip.
const shortReading, pagesAheadAtOnce = 8, 8

// pagesAhead are those that a long reading of one chain has asked for, from the newest back.
type pagesAhead struct {
	chain ChainID
	read  int
	asked []pageAhead
}

type pageAhead struct {
	slot Slot
	page chan *proof.Page // gets nil after a failure
}

// Page implements proof.Log.
func (r *logReader) Page(chain ChainID, slot Slot) (page *proof.Page, err error) {
	a := &r.ahead
	if a.chain != chain {
		*a = pagesAhead{chain: chain}
	}
	for ; page == nil && len(a.asked) > 0 && a.asked[0].slot >= slot; a.asked = a.asked[1:] {
		if got := <-a.asked[0].page; got != nil && got.Covers(chain, slot) {
			page = got
		}
	}
	if page == nil {
		if page, err = patiently(r.ctx, func() (*proof.Page, error) { return r.cache.page(r.ctx, chain, slot) }); err != nil {
			return nil, err
		}
	}
	if a.read++; a.read > shortReading {
		r.askAhead(page)
	}
	return page, nil
}

// askAhead guesses that earlier pages span as many slots as this one. It asks for round numbers, which all readings share.
func (r *logReader) askAhead(page *proof.Page) {
	a, found := &r.ahead, page.Found.Slices
	chain, next := a.chain, found[len(found)-1].Slice.Prev
	stride := Slot(1) << (bits.Len64(uint64(found[0].Header.Slot-next)) - 1)
	if len(a.asked) > 0 {
		next = min(next, a.asked[len(a.asked)-1].slot)
	}
	for len(a.asked) < pagesAheadAtOnce && next > 0 {
		if next = (next - 1) / stride * stride; next <= r.cache.network.Registered(chain) {
			return
		}
		asked := pageAhead{next, make(chan *proof.Page, 1)}
		a.asked = append(a.asked, asked)
		go func() {
			page, _ := r.cache.page(r.ctx, chain, asked.slot)
			asked.page <- page
		}()
	}
}

// page returns one that is kept, or else asks for it, once for all who want the same.
func (c *logCache) page(ctx context.Context, chain ChainID, slot Slot) (*proof.Page, error) {
	if page := c.keptPage(chain, slot); page != nil {
		return page, nil
	}
	select {
	case result := <-c.pageReads.DoChan(fmt.Sprint(chain, slot), func() (any, error) { return c.readPage(chain, slot) }):
		page, _ := result.Val.(*proof.Page)
		return page, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *logCache) keptPage(chain ChainID, slot Slot) *proof.Page {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pages.Find(chain, slot)
}

func (c *logCache) readPage(chain ChainID, slot Slot) (*proof.Page, error) {
	defer c.turn()()
	if page := c.keptPage(chain, slot); page != nil {
		return page, nil
	}
	req := &pb.SlicesRequest{Chain: c.network.Chain(chain).Name, Slot: uint64(slot)}
	page, err := askForLog(c, slot, func(ctx context.Context, l *link) (page *proof.Page, _ error) {
		reply, err := l.unary.Slices(ctx, req)
		if err != nil {
			return nil, err
		}
		found := new(wire.FoundSlices)
		if err = wire.DecodeUntrusted(reply.GetProvenSlices(), found); err == nil {
			page, err = proof.VerifyPage(c.network, chain, slot, found)
		}
		if err != nil {
			return nil, unverified(l, err)
		}
		return page, nil
	})
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pages.Add(page)
	}
	return page, err
}
