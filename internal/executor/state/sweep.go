package state

// Free space serves only records of its own class, so a chain whose values change size, or go, would leave more and more
// of it. A sweep moves the records of all pages into new ones, a few with each write, and drops the old pages.
const (
	// A sweep begins once the free space is over a quarter of the space in use, and leastWaste more.
	usedPerWaste, leastWaste = 4, 4 << 20
	// sweepPace is how many bytes are swept for each that is written. So pages grow by at most an eighth meanwhile.
	sweepPace = 8
)

func (a *arena) sweeping() bool { return a.first < a.swept }

// condemned reports whether a record lies in a page that is being swept.
func (a *arena) condemned(r ref) bool {
	return (r.page()+ringPages-a.first%ringPages)%ringPages < a.swept-a.first
}

func (a *arena) wasteful() bool { return a.held-a.used > a.used/usedPerWaste+leastWaste }

// sweep follows a write of so many bytes. A record moves only to the end of the newest page, so that a walk
// still meets it.
func (t *Table) sweep(written int) {
	a := &t.records
	if !a.sweeping() {
		a.swept, a.free = a.end, [maxClasses]ref{}
	}
	for budget := sweepPace * written; budget > 0 && a.sweeping(); {
		page := a.page(a.first)
		if a.sweptBytes == len(*page) {
			a.dropFirstPage()
			continue
		}
		old := record((*page)[a.sweptBytes:])
		size := classBytes[old.class()]
		a.sweptBytes, budget = a.sweptBytes+size, budget-size
		if old.valueLen() > 0 {
			hash, moved := t.hash(old.key()), a.extend(size)
			at, _ := t.find(hash, old.key())
			copy(a.at(moved), old[:size])
			t.shardOf(hash).cells[at].ref = moved
			old.vacate(0)
		}
	}
}

func (a *arena) dropFirstPage() {
	page := a.page(a.first)
	a.held -= len(*page)
	*page, a.owners[a.first%ringPages] = nil, nil
	a.first, a.sweptBytes = a.first+1, 0
}
