package idset

// laneIndex finds marks by their lane's hash. It is cut into shards, so that no slot has to rebuild more than a small part of it.
type laneIndex [256]laneShard

func (x *laneIndex) shard(hash uint64) *laneShard { return &x[uint8(hash)] }

// laneShard is a table with open addressing. The cell of a forgotten mark stays until it is reused or the shard is rebuilt, so
// forgetting costs nothing.
type laneShard struct {
	cells []laneCell
	used  int // the cells that are not empty
}

// laneCell points at a mark. It packs a part of the lane's hash, the bucket's second, and the mark's index plus one.
type laneCell [3]uint32

const tagBits, secondBits = 24, 40

func tagOf(hash uint64) uint32 { return uint32(hash >> (64 - tagBits)) }

func cellOf(hash, second uint64, index int) laneCell {
	return laneCell{tagOf(hash)<<8 | uint32(uint8(second>>32)), uint32(second), uint32(index + 1)}
}

func (c *laneCell) tag() uint32    { return c[0] >> 8 }
func (c *laneCell) second() uint64 { return uint64(uint8(c[0]))<<32 | uint64(c[1]) }
func (c *laneCell) index() int     { return int(c[2]) - 1 }
func (c *laneCell) isEmpty() bool  { return c[2] == 0 }

func (c *laneCell) isFree(oldest uint64) bool { return c.isEmpty() || c.second() < oldest }

func (s *laneShard) home(tag uint32) int { return int(uint64(tag) * uint64(len(s.cells)) >> tagBits) }

func (s *laneShard) next(i int) int {
	if i+1 == len(s.cells) {
		return 0
	}
	return i + 1
}

// insert adds a cell. Those of seconds before oldest are free.
func (s *laneShard) insert(cell laneCell, oldest uint64) {
	if s.used >= len(s.cells)/4*3 {
		s.rebuild(oldest)
	}
	i := s.home(cell.tag())
	for !s.cells[i].isFree(oldest) {
		i = s.next(i)
	}
	if s.cells[i].isEmpty() {
		s.used++
	}
	s.cells[i] = cell
}

// rebuild leaves the shard half full.
func (s *laneShard) rebuild(oldest uint64) {
	kept := s.cells[:0]
	for i := range s.cells {
		if !s.cells[i].isFree(oldest) {
			kept = append(kept, s.cells[i])
		}
	}
	*s = laneShard{cells: make([]laneCell, 2*len(kept)+8)}
	for _, cell := range kept {
		s.insert(cell, oldest)
	}
}
