package proof

import (
	"errors"
	"iter"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Page is all that the log has shown one chain in a range of slots, verified. It never changes.
type Page struct {
	Found *wire.FoundSlices // newest first
	votes map[wire.ID][]vote
	n     *wire.Network
}

// vote is a verdict in the log.
type vote struct {
	*wire.Verdict
	chain wire.ChainID
	slot  wire.Slot
	order int // among the page's votes of that slot
}

// VerifyPage checks that slices are a chain's, are final, leave none out, and cover a slot.
func VerifyPage(n *wire.Network, chain wire.ChainID, slot wire.Slot, found *wire.FoundSlices) (*Page, error) {
	page := &Page{Found: found, votes: map[wire.ID][]vote{}, n: n}
	if len(found.Slices) == 0 || !page.Covers(chain, slot) {
		return nil, errors.New("the slices are of another chain, or of other slots")
	}
	for i := range found.Slices {
		p := &found.Slices[i]
		var later *wire.ProvenSlice
		if i > 0 {
			later = &found.Slices[i-1]
		}
		if later != nil && (p.Topic != chain || p.Header.Slot != later.Slice.Prev) {
			return nil, errors.New("a slice is left out")
		}
		// The parent of a final block is final, which saves checking most of a busy chain's signatures.
		if later == nil || later.Header.Parent != p.Header.Hash() || !p.InHeader() {
			if err := p.Verify(n); err != nil {
				return nil, err
			}
		}
		page.index(p)
	}
	return page, nil
}

func (page *Page) index(p *wire.ProvenSlice) {
	order := 0
	for _, report := range p.Slice.Reports {
		for i := range report.Verdicts {
			v := &report.Verdicts[i]
			page.votes[v.ID] = append(page.votes[v.ID], vote{v, report.Chain, p.Header.Slot, order})
			order++
		}
	}
}

// Batch is one in which a chain has a section. It points into a page.
type Batch struct {
	*wire.OrderedBatch
	Slice *wire.ProvenSlice
}

// Place is the batch's in the log.
func (b Batch) Place() wire.Place { return wire.Place{Slot: b.Slice.Header.Slot, Batch: b.Index} }

// GivenUp reports whether the admins have given the batch up. No proof then reads it, whether or not anybody still has it.
func (b Batch) GivenUp(n *wire.Network) bool {
	return n.GivenUp(b.Slice.Header.Slot, b.Header.Coding.Group, b.Root) != 0
}

// Bytes is the length of the chain's section.
func (b Batch) Bytes() (bytes int) {
	for _, ref := range b.Header.Sections {
		bytes += int(ref.Length)
	}
	return bytes
}

// Batches yields those from a submission's period of validity, newest first. It leaves out those that the chain takes as empty.
func (page *Page) Batches(s Subject) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		for i := range page.Found.Slices {
			p := &page.Found.Slices[i]
			for j := range slices.Backward(p.Slice.Batches) {
				b := &p.Slice.Batches[j]
				counts := p.Header.Time >= s.From && p.Header.Time <= s.Expiry && !page.n.TakesAsEmpty(p.Topic, p.Header.Slot, b)
				if counts && !yield(Batch{b, p}) {
					return
				}
			}
		}
	}
}

// BatchAt returns the batch at a place, if the page has it.
func (page *Page) BatchAt(place wire.Place) (Batch, bool) {
	for i := range page.Found.Slices {
		if p := &page.Found.Slices[i]; p.Header.Slot == place.Slot {
			if j := slices.IndexFunc(p.Slice.Batches, func(b wire.OrderedBatch) bool { return b.Index == place.Batch }); j >= 0 {
				return Batch{&p.Slice.Batches[j], p}, true
			}
		}
	}
	return Batch{}, false
}

func (page *Page) newest() *wire.ProvenSlice { return &page.Found.Slices[0] }
func (page *Page) oldest() *wire.ProvenSlice { return &page.Found.Slices[len(page.Found.Slices)-1] }

// Covers reports whether the page has all that a slot showed a chain.
func (page *Page) Covers(chain wire.ChainID, slot wire.Slot) bool {
	return page.newest().Topic == chain && page.oldest().Slice.Prev < slot && slot <= page.newest().Header.Slot
}

// keptPages hold several deadlines of a few chains.
const keptPages = 48

// Pages keeps those that were used last, since all the bundles that one outage catches need the same ones. The zero
// value is empty.
type Pages struct{ kept []*Page }

// Find returns a page that covers a chain's slot, or nil.
func (c *Pages) Find(chain wire.ChainID, slot wire.Slot) *Page {
	for i, page := range slices.Backward(c.kept) {
		if page.Covers(chain, slot) {
			c.kept = append(slices.Delete(c.kept, i, i+1), page)
			return page
		}
	}
	return nil
}

// Add keeps a page, in place of the one that was used least lately.
func (c *Pages) Add(page *Page) {
	if len(c.kept) == keptPages {
		c.kept = slices.Delete(c.kept, 0, 1)
	}
	c.kept = append(c.kept, page)
}
