package query

import (
	"container/list"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// searchesAtOnce are asked of a chain for one caller. Its executors search for bare ids in the order of their arrival, maybe in the archive.
const searchesAtOnce = 256

type lineKey struct {
	caller string
	chain  wire.ChainID
}

// lookupLine has the lookups of bare ids that one caller has begun.
type lookupLine struct {
	lineKey
	asked    int
	waiting  list.List // of *lookup
	answered time.Time // when one of them last was
}

// line has a new lookup count for its caller, and wait if that has too many.
func (s *lookups) line(l *lookup, caller string) {
	key := lineKey{caller, l.chain}
	if s.lines[key] == nil {
		s.lines[key] = &lookupLine{lineKey: key}
	}
	if l.line = s.lines[key]; l.line.asked < searchesAtOnce {
		l.line.asked++
	} else {
		l.place, l.waited = l.line.waiting.PushBack(l), true
	}
}

// release ends a lookup's wait in its line.
func (s *lookups) release(l *lookup) {
	l.line.waiting.Remove(l.place)
	l.place, l.line.asked = nil, l.line.asked+1
	s.asked.Restart(l.lookupKey, s.cfg.Now())
}

// leaveLine follows a lookup's end.
func (s *lookups) leaveLine(l *lookup) {
	line := l.line
	if line == nil {
		return
	}
	if l.line = nil; l.place != nil {
		line.waiting.Remove(l.place)
	} else {
		line.asked--
	}
	for line.asked < searchesAtOnce && line.waiting.Len() > 0 {
		s.release(line.waiting.Front().Value.(*lookup))
	}
	if line.asked == 0 {
		delete(s.lines, line.lineKey)
	}
}
