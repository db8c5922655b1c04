package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// logReadsAtOnce bounds the calls for pages and sections.
	logReadsAtOnce = 16
	// logPatience is how long one gateway may take over either.
	logPatience = 2 * time.Second
	// What is kept of sections.
	keptSections, keptSectionBytes = 16_384, 32 << 20
)

// logCache shares what is read of the log among all the bundles that need it.
type logCache struct {
	network *Network
	caller  *caller
	reads   singleflight.Group
	turns   chan struct{}

	mu       sync.Mutex
	pages    proof.Pages
	sections map[sectionKey][]byte
	bytes    int
}

func newLogCache(n *Network, c *caller) *logCache {
	return &logCache{network: n, caller: c, turns: make(chan struct{}, logReadsAtOnce)}
}

type sectionKey struct {
	chain ChainID
	place Place
}

// logReader is a proof.Log.
type logReader struct {
	ctx   context.Context
	cache *logCache
}

func (r logReader) Page(chain ChainID, slot Slot) (*proof.Page, error) {
	n, cache := r.cache.network, r.cache
	find := func() (*proof.Page, bool) {
		page := cache.pages.Find(chain, slot)
		return page, page != nil
	}
	req := &pb.SlicesRequest{Chain: n.Chain(chain).Name, Slot: uint64(slot)}
	return readOnce(r, fmt.Sprint("page ", chain, slot), slot, find, cache.pages.Add,
		func(ctx context.Context, l *link) (page *proof.Page, _ error) {
			reply, err := l.unary.Slices(ctx, req)
			if err != nil {
				return nil, err
			}
			found := new(wire.FoundSlices)
			if err = wire.DecodeUntrusted(reply.GetProvenSlices(), found); err == nil {
				page, err = proof.VerifyPage(n, chain, slot, found)
			}
			if err != nil {
				return nil, unverified(l, err)
			}
			return page, nil
		})
}

func (r logReader) Sections(chain ChainID, places []Place) ([][]byte, error) {
	sections := make([][]byte, len(places))
	var reads errgroup.Group
	for i, place := range places {
		r.cache.mu.Lock()
		section, kept := r.cache.sections[sectionKey{chain, place}]
		r.cache.mu.Unlock()
		if sections[i] = section; !kept {
			reads.Go(func() (err error) {
				sections[i], err = r.Section(chain, place)
				return err
			})
		}
	}
	return sections, reads.Wait()
}

func (r logReader) Section(chain ChainID, place Place) ([]byte, error) {
	n, cache, key := r.cache.network, r.cache, sectionKey{chain, place}
	find := func() ([]byte, bool) {
		section, ok := cache.sections[key]
		return section, ok
	}
	keep := func(section []byte) {
		if cache.sections == nil || len(cache.sections) == keptSections || cache.bytes > keptSectionBytes {
			cache.sections, cache.bytes = map[sectionKey][]byte{}, 0
		}
		cache.sections[key], cache.bytes = section, cache.bytes+len(section)
	}
	req := &pb.FetchRequest{
		Place: &pb.Place{Slot: uint64(place.Slot), Batch: uint32(place.Batch)}, Chains: []string{n.Chain(chain).Name},
	}
	return readOnce(r, fmt.Sprint("section ", key), place.Slot, find, keep,
		func(ctx context.Context, l *link) ([]byte, error) {
			reply, err := l.unary.Fetch(ctx, req)
			if err != nil {
				return nil, err
			}
			valid, err := verifySections(n, place, []ChainID{chain}, reply)
			if err != nil {
				return nil, unverified(l, err)
			}
			return valid[chain], nil
		})
}

// readOnce returns what find has, or else calls the gateways in turn, once for all who want the same. It calls find
// and keep with the cache locked.
func readOnce[T any](
	r logReader, key string, slot Slot, find func() (T, bool), keep func(T), try unaryCall[T],
) (value T, _ error) {
	c, cache := r.cache.caller, r.cache
	cached := func() (T, bool) {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		return find()
	}
	if value, ok := cached(); ok {
		return value, nil
	}
	read := func() (any, error) {
		cache.turns <- struct{}{}
		defer func() { <-cache.turns }()
		if value, ok := cached(); ok {
			return value, nil
		}
		links := c.dispatcher.fleet().links
		home := links[slot/wire.MaxFoundSlices%Slot(len(links))]
		// No gateway is to keep the log from the client, by a refusal or a delay.
		value, err := callWithin(c.ctx, c, route{home: home}, &failover{distrustful: true}, logPatience, try.orUnavailable)
		if err == nil {
			cache.mu.Lock()
			defer cache.mu.Unlock()
			keep(value)
		}
		return value, err
	}
	select {
	case result := <-cache.reads.DoChan(key, read):
		if result.Err != nil {
			return value, result.Err
		}
		value, _ = result.Val.(T)
		return value, nil
	case <-r.ctx.Done():
		return value, r.ctx.Err()
	}
}

// orUnavailable passes no refusal on, which would seem to be about the submission.
func (try unaryCall[T]) orUnavailable(ctx context.Context, l *link) (T, error) {
	value, e := try.at(ctx, l)
	switch {
	case e == nil:
		return value, nil
	case e.Code == CodeUnverified:
		return value, e
	default:
		return value, newError(CodeUnavailable, "the log cannot be read: %v", e).after(e.RetryAfter)
	}
}
