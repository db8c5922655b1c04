package client

import (
	"context"
	"errors"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// What is kept of sections.
const keptSections, keptSectionBytes = 16_384, 32 << 20

type sectionKey struct {
	chain ChainID
	place Place
}

// sectionRead is a section that has been asked for. Its result is set once done is closed.
type sectionRead struct {
	sectionKey
	batch proof.Batch // if a page has listed it, until it is done
	done  chan struct{}
	data  []byte
	err   error
}

func (s *sectionRead) wait(ctx context.Context) ([]byte, error) {
	select {
	case <-s.done:
		return s.data, s.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Sections implements proof.Log. One call brings many small sections.
func (r *logReader) Sections(chain ChainID, batches []proof.Batch) ([][]byte, error) {
	return patiently(r.ctx, func() (sections [][]byte, err error) {
		var all, own []*sectionRead
		var unasked []proof.Batch
		for _, b := range batches {
			read, isNew := r.cache.wantSection(sectionKey{chain, b.Place()}, b)
			if all = append(all, read); isNew {
				own, unasked = append(own, read), append(unasked, b)
			}
		}
		for len(own) > 0 {
			count := proof.Fit(unasked, 1+wire.MaxMoreSections, wire.MoreSectionBytes)
			go r.cache.readSections(own[:count])
			own, unasked = own[count:], unasked[count:]
		}
		sections = make([][]byte, len(all))
		for i := 0; i < len(all) && err == nil; i++ {
			sections[i], err = all[i].wait(r.ctx)
		}
		return sections, err
	})
}

// Section returns a chain's section at a place that no page need list.
func (r *logReader) Section(chain ChainID, place Place) ([]byte, error) {
	return patiently(r.ctx, func() ([]byte, error) {
		read, isNew := r.cache.wantSection(sectionKey{chain, place}, proof.Batch{})
		if isNew {
			go r.cache.readSections([]*sectionRead{read})
		}
		return read.wait(r.ctx)
	})
}

// wantSection returns the read of a section, which the caller must start if it is new.
func (c *logCache) wantSection(key sectionKey, b proof.Batch) (_ *sectionRead, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if read := c.sections[key]; read != nil {
		return read, false
	}
	if len(c.sections) >= keptSections || c.bytes > keptSectionBytes {
		c.sections, c.bytes = map[sectionKey]*sectionRead{}, 0
	}
	c.sections[key] = &sectionRead{sectionKey: key, batch: b, done: make(chan struct{})}
	return c.sections[key], true
}

// readSections makes one call. What that leaves out is asked for one by one, so no gateway can make the rest wait in line.
func (c *logCache) readSections(reads []*sectionRead) {
	found, err := c.fetchSections(reads)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, read := range reads {
		switch {
		case err != nil:
			read.err = err
			delete(c.sections, read.sectionKey)
		case i < len(found):
			read.data, c.bytes = found[i], c.bytes+len(found[i])
		default:
			go c.readSections(reads[i : i+1])
			continue
		}
		read.batch = proof.Batch{}
		close(read.done)
	}
}

// fetchSections returns at least the first section.
func (c *logCache) fetchSections(reads []*sectionRead) ([][]byte, error) {
	defer c.turn()()
	first, chains := reads[0], []ChainID{reads[0].chain}
	show := func(p Place) *pb.Place { return &pb.Place{Slot: uint64(p.Slot), Batch: uint32(p.Batch)} }
	req := &pb.FetchRequest{Place: show(first.place), Chains: []string{c.network.Chain(first.chain).Name}}
	var more []proof.Batch // an attempt may still need these when the reads are done
	for _, read := range reads[1:] {
		req.More, more = append(req.More, show(read.place)), append(more, read.batch)
	}
	return askForLog(c, first.place.Slot, func(ctx context.Context, l *link) ([][]byte, error) {
		reply, err := l.unary.Fetch(ctx, req)
		if err != nil {
			return nil, err
		} else if len(reply.GetMore()) > len(more) {
			return nil, unverified(l, errors.New("it returned more sections than were asked for"))
		}
		valid, err := verifySections(c.network, first.place, chains, reply)
		found := [][]byte{valid[first.chain]}
		for i := 0; i < len(reply.GetMore()) && err == nil; i++ {
			b := more[i]
			valid, err = proveSections(&b.Header, chains, reply.GetMore()[i:i+1])
			found = append(found, valid.In(c.network, &b.Slice.Header)[first.chain])
		}
		if err != nil {
			return nil, unverified(l, err)
		}
		return found, nil
	})
}
