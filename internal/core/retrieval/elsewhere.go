package retrieval

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// groupsElsewhere are asked for at once.
const groupsElsewhere = 8

// Section names one of a certified batch.
type Section struct {
	Batch  sig.Hash
	Coding wire.Coding
	Ref    wire.SectionRef
}

// Elsewhere stands in for the storage nodes, for a core that has no links to them. It runs done as a later event, with
// nothing if it is to be asked again. Otherwise each section has passed the recoding check, or is nil and proven invalid.
type Elsewhere func(sections []Section, done func([][]byte))

// Use has the fetcher ask no storage node. Only Fetch may be called from then on.
func (f *Fetcher) Use(elsewhere Elsewhere) { f.elsewhere = elsewhere }

func (f *Fetcher) stepElsewhere() {
	f.stepDue = false
	for len(f.waiting) > 0 && f.flight < groupsElsewhere && !f.paused {
		var wants []*Want
		var sections []Section
		count := groupOf(f.waiting)
		for _, w := range f.waiting[:count] {
			if w.done != nil {
				wants, sections = append(wants, w), append(sections, Section{w.batch, w.coding, w.ref})
			}
		}
		clear(f.waiting[:count])
		if f.waiting = f.waiting[count:]; len(wants) == 0 {
			continue
		}
		f.flight++
		f.elsewhere(sections, func(found [][]byte) {
			f.flight--
			for i, w := range slices.Backward(wants) {
				if done := w.done; done != nil && found == nil {
					f.waiting = slices.Insert(f.waiting, 0, w)
				} else if done != nil {
					w.done, f.fetched = nil, f.fetched+uint64(len(found[i]))
					done(found[i], nil)
				}
			}
			f.stepSoon()
		})
	}
}
