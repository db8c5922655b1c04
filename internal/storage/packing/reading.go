package packing

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// rowsAtOnce make one read.
	rowsAtOnce    = 64
	strikesPerTry = 2
)

// retryPause lies between two tries of a reading.
var retryPause = timing.Backoff{Least: 50 * time.Millisecond, Most: 4 * time.Second}

// reading checks some of a stripe's file. It goes on where a refusal has stopped it, so an archive that refuses reads at random only slows it.
type reading struct {
	pack     *wire.Pack
	header   bool         // it has yet to read that
	prover   *pack.Prover // nil until it has read the tree
	row, end int          // the rows that are left
	brake    brake
	// sync ends it by making the file durable. A store that was cut short may have left one that only seems so.
	sync bool

	tries, strikes int // since the last answer about this file
	mostTries      int // or zero, to go on until there is a verdict
}

// sampleOf reads the tree and one row. The tree comes last in the file, so that also finds one that was cut short.
func sampleOf(p *wire.Pack, row int) *reading { return &reading{pack: p, row: row, end: row + 1} }

// wholeOf reads every byte.
func wholeOf(p *wire.Pack, brake brake) *reading {
	return &reading{pack: p, header: true, end: pack.Rows(p), brake: brake}
}

// read goes on with a reading up to its first failure.
func (s shelf) read(r *reading) error {
	p := r.pack
	for ; r.header || r.prover == nil || r.row < r.end; r.tries, r.strikes = 0, 0 {
		var err error
		switch rows := min(rowsAtOnce, r.end-r.row); {
		case r.header:
			var header []byte
			if header, err = s.get(nameOf(p), 0, headerBytes); err == nil && !slices.Equal(header, headerOf(p)) {
				err = fmt.Errorf("%w: it begins with another pack", errDamaged)
			}
			r.header = err != nil
		case r.prover == nil:
			if r.prover, err = s.prover(p); err == nil && r.prover.MadeByAnother(s.keys...) {
				r.prover, err = nil, errOfAnother
			}
		default:
			r.brake.wait(0, rows*pack.ChunkBytes)
			if _, err = s.chunks(p, r.prover, r.row, rows); err == nil {
				r.row += rows
			}
		}
		if err != nil {
			return err
		}
	}
	if r.sync {
		return s.sync(nameOf(p))
	}
	return nil
}

// try is read that counts strikes. The witness is a stripe that was read lately, or nil.
func (s shelf) try(r *reading, witness *wire.Pack) (err error) {
	for range strikesPerTry {
		if err = s.read(r); disklog.AnswerOf(err) != disklog.Unavailable || disklog.IsShortage(err) || !s.answersLike(r, witness) {
			break
		}
		r.strikes++
	}
	r.tries++
	return err
}

// answersLike reports whether the place that has just refused a reading answers a read of as many other bytes.
func (s shelf) answersLike(r *reading, witness *wire.Pack) bool {
	offset, length := int64(0), headerBytes
	if witness == nil || *witness == *r.pack { // so its other end must do
		if witness = r.pack; r.header {
			offset = leastFileBytes(witness) - 1
		}
	} else if r.prover != nil {
		length += min(rowsAtOnce, r.end-r.row) * pack.ChunkBytes
	}
	s.archiveOnly = s.isArchived(nameOf(r.pack))
	_, err := s.get(nameOf(witness), offset, length)
	return disklog.AnswerOf(err) != disklog.Unavailable
}

// read tries a reading until the file has answered, or has all its strikes, or the tries have run out.
func (c *Core) read(r *reading, done func(error)) {
	witness, work := c.watch.witness, c.cfg.Work
	if r.end-r.row > 1 {
		work = c.cfg.LongWork
	}
	var err error
	work(func() { err = c.shelf.try(r, witness) }, func() {
		if err == nil {
			c.watch.witness = new(*r.pack)
		}
		if disklog.AnswerOf(err) != disklog.Unavailable || r.strikes >= disklog.MaxStrikes || r.tries == r.mostTries {
			delete(c.watch.refused, r)
			done(err)
			return
		}
		if !disklog.IsShortage(err) {
			c.watch.noteRefused(r)
		}
		c.cfg.After(retryPause.Pause(r.tries-1), func() { c.read(r, done) })
	})
}
