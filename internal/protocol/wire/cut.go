package wire

import (
	"encoding/binary"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// EncodedSlice is a Slice as sequencers keep it. They only hash and send it, and the collector need not look inside.
type EncodedSlice []byte

// Digest is that of the Slice.
func (e EncodedSlice) Digest() sig.Hash { return sig.DigestBytes(sliceTag, e) }

// Cut divides a body among the overview and so many chains, as Slice says. It returns in order the topics whose slices are not
// empty, and those slices. prev gives each one's Slice.Prev. The body's sections and reports must be of those chains.
// The reports that the ledger has cast come last. It also returns the overview's brief.
func (b *Body) Cut(chains int, prev func(ChainID) Slot, cast ...Report) ([]ChainID, []EncodedSlice, EncodedBrief) {
	c := cutters.Get().(*cutter)
	defer cutters.Put(c)
	c.parts = slices.Grow(c.parts[:0], chains+1)[:chains+1]
	for i := range b.Batches {
		c.addBatch(uint16(i), &b.Batches[i])
	}
	for i := range b.Reports {
		c.addReport(&b.Reports[i], false)
	}
	for i := range cast {
		c.addReport(&cast[i], true)
	}
	overview := Slice{Prev: prev(Overview), Batches: c.batches, Reports: b.Reports}
	c.head = codec.Append(c.head[:0], &brief{&overview, addUp(c.batches)})
	touched, cut := c.finish(prev)
	return touched, cut, slices.Clone(c.head)
}

var cutters = sync.Pool{New: func() any { return new(cutter) }}

// cutter encodes each verdict once, and copies the bytes to the slices that show it.
type cutter struct {
	parts   []part // by topic; all are empty between two cuts
	touched []ChainID
	batches []OrderedBatch // of the overview
	batch   OrderedBatch
	bare    Report
	head    []byte // what all slices show alike of the batch or report being cut
	verdict []byte
}

// part is the two lists of one slice, without their lengths.
type part struct {
	batches, reports        []byte
	batchCount, reportCount uint64
	verdicts                uint64 // that the report being cut has for it, until the first is added
}

func (c *cutter) touch(id ChainID) *part {
	p := &c.parts[id]
	if p.batchCount+p.reportCount == 0 {
		c.touched = append(c.touched, id)
	}
	return p
}

func (c *cutter) addBatch(index uint16, batch *CertifiedBatch) {
	c.batch = OrderedBatch{Index: index, Root: batch.Header.Root(), Header: batch.Header, Signers: batch.Signers}
	c.batches = append(c.batches, c.batch)
	p := c.touch(Overview)
	p.batches, p.batchCount = codec.Append(p.batches, &c.batch), p.batchCount+1

	c.batch.Header.Sections, c.batch.Signers = nil, nil
	c.head = codec.Append(c.head[:0], &c.batch)
	const oneSection, noSigners = 1, 0 // the lengths of the two lists with which a batch ends
	c.head = append(c.head[:len(c.head)-2], oneSection)
	for i := range batch.Header.Sections {
		section := &batch.Header.Sections[i]
		p := c.touch(section.Chain)
		p.batches, p.batchCount = append(codec.Append(append(p.batches, c.head...), section), noSigners), p.batchCount+1
	}
}

func (c *cutter) addReport(r *Report, cast bool) {
	c.bare = Report{Chain: r.Chain, Slot: r.Slot, Prev: r.Prev, Fingerprint: r.Fingerprint}
	c.head = codec.Append(c.head[:0], &c.bare)
	c.head = c.head[:len(c.head)-1]
	for i := range r.Verdicts {
		for at, id := range r.Verdicts[i].Chains {
			if c.shows(r.Verdicts[i].Chains, at) {
				c.parts[id].verdicts++
			}
		}
	}
	if !cast {
		c.beginReport(Overview)
	}
	c.beginReport(r.Chain)
	for i := range r.Verdicts {
		v := &r.Verdicts[i]
		c.verdict = codec.Append(c.verdict[:0], v)
		for at, id := range v.Chains {
			if !c.shows(v.Chains, at) {
				continue
			}
			if c.parts[id].verdicts > 0 {
				c.beginReport(id)
			}
			c.parts[id].reports = append(c.parts[id].reports, c.verdict...)
		}
	}
}

// shows reports whether a verdict goes to the chain at a place in its list. A bundle's header may name any number, so
// an honest report may too.
func (c *cutter) shows(chains []ChainID, at int) bool {
	return chains[at] != Overview && uint64(chains[at]) < uint64(len(c.parts)) && !slices.Contains(chains[:at], chains[at])
}

func (c *cutter) beginReport(id ChainID) {
	p := c.touch(id)
	p.reports = binary.AppendUvarint(append(p.reports, c.head...), p.verdicts)
	p.reportCount, p.verdicts = p.reportCount+1, 0
}

// finish puts all slices into one array, and empties the parts.
func (c *cutter) finish(prev func(ChainID) Slot) ([]ChainID, []EncodedSlice) {
	const numberBytes = binary.MaxVarintLen64 + 2*binary.MaxVarintLen16
	touched, size := slices.Clone(c.touched), 0
	slices.Sort(touched)
	for _, id := range touched {
		size += numberBytes + len(c.parts[id].batches) + len(c.parts[id].reports)
	}
	all, cut := make([]byte, 0, size), make([]EncodedSlice, len(touched))
	for i, id := range touched {
		p, start := &c.parts[id], len(all)
		all = binary.AppendUvarint(all, uint64(prev(id)))
		all = append(binary.AppendUvarint(all, p.batchCount), p.batches...)
		all = append(binary.AppendUvarint(all, p.reportCount), p.reports...)
		cut[i], *p = slices.Clip(all[start:]), part{batches: p.batches[:0], reports: p.reports[:0]}
	}
	clear(c.batches)
	c.touched, c.batches, c.batch = c.touched[:0], c.batches[:0], OrderedBatch{}
	return touched, cut
}
