package packing

import (
	"cmp"
	"path"
	"slices"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// The routine does not read all of the shelf, which would cost more than keeping it in a cold class. It has three parts:
//
//   - A probe of one byte shows an archive that is silent or emptied.
//   - A round of the folders' lists shows each file that is missing, short or locked.
//   - Samples show rot. If a hundredth of the chunks has it, the usual 512 a day find that within a day 99 times in 100. A lone
//     rotten chunk may stay unfound until it is read, and costs only its own row one fault of the margin.

const (
	probeTicks, silenceTicks = 5 * ticksPerSecond, 20 * ticksPerSecond
	// sampleBytes is about what a sample reads, together with a list.
	sampleBytes = 256 << 10
	dayTicks    = 24 * 60 * 60 * ticksPerSecond
)

type watch struct {
	probing, listing bool
	unanswered       int       // ticks since a probe began, without an answer since
	listFrom         wire.Slot // a slot of the next folder, or zero to begin anywhere
	// moveAfter is the tick from which to look for a stripe on the disk that the archive could take.
	moveAfter int
}

func (w *watch) silent() bool { return w.unanswered > silenceTicks }

func (c *Core) watchShelf() {
	w := &c.watch
	if w.unanswered > 0 {
		w.unanswered++
	}
	if c.ticks%probeTicks == 0 && !w.probing {
		c.probe()
	}
	samples := cmp.Or(c.cfg.Archiving.ScrubBytes, disklog.DefaultScrubBytes) / sampleBytes
	if c.ticks%max(dayTicks/int(max(samples, 1)), 1) == 0 && c.held.checking < checksAtOnce {
		if p := c.anyHeld(); p != nil {
			c.check(p, c.anyRow(p), true, func() {})
			c.listFolder(cmp.Or(w.listFrom, p.First))
		}
	}
	c.startMoving()
}

// anyHeld returns a pack whose stripe counts as held, or nil. Each slot is as likely as any other.
func (c *Core) anyHeld() *wire.Pack {
	held := c.catalog.striped(c.position).Without(c.held.unheld...)
	if len(held) == 0 {
		return nil
	}
	at := wire.Slot(c.cfg.Rand().Uint64N(uint64(held.Count())))
	for ; at >= held[0].Until-held[0].After; held = held[1:] {
		at -= held[0].Until - held[0].After
	}
	return c.catalog.find(held[0].After + at + 1)
}

func (c *Core) probe() {
	w, p := &c.watch, c.anyHeld()
	if p == nil {
		w.unanswered = 0
		return
	}
	w.probing, w.unanswered = true, max(w.unanswered, 1)
	var err error
	c.cfg.Work(func() { err = c.shelf.probe(p) }, func() {
		if w.probing = false; err == nil || isDamage(err) {
			w.unanswered = 0
		}
		if isDamage(err) {
			c.suspect(p, 0)
		}
	})
}

// listFolder takes a step of the round.
func (c *Core) listFolder(slot wire.Slot) {
	w, first := &c.watch, (slot-1)/folderSlots*folderSlots+1
	if w.listing {
		return
	}
	packs := c.catalog.after(first - 1)
	if end := slices.IndexFunc(packs, func(o wire.CatalogEntry) bool { return o.Pack.First >= first+folderSlots }); end >= 0 {
		packs, w.listFrom = packs[:end], first+folderSlots
	} else {
		w.listFrom = 1
	}
	w.listing = true
	var files map[string]node.ArchivedFile
	var err error
	c.cfg.Work(func() { files, err = c.shelf.files(folderOf(first)) }, func() {
		w.listing = false
		for i := 0; i < len(packs) && err == nil; i++ {
			p := &packs[i].Pack
			if file := files[path.Base(nameOf(p))]; p.First >= first && (file.Size < leastFileBytes(p) || file.Locked) {
				c.suspect(p, pack.Rows(p)-1)
			}
		}
	})
}

// startMoving gives the archive a stripe that went to the disk while the node had none that it could use.
func (c *Core) startMoving() {
	w := &c.watch
	if c.shelf.archive == nil || c.shelving || c.ticks < w.moveAfter {
		return
	}
	w.moveAfter = c.ticks + dayTicks
	end := func(again bool, err error) {
		if w.moveAfter = c.ticks + 60*ticksPerSecond; err != nil {
			c.failed("move", 0, err)
		} else if again {
			w.moveAfter = 0
			c.startMoving()
		}
	}
	var p *wire.Pack
	var err error
	c.cfg.Work(func() { p, err = c.shelf.anyOnDisk() }, func() {
		if p == nil {
			end(false, err)
			return
		}
		c.host.ClaimArchive(func(allowed bool, err error) {
			if !allowed || err != nil {
				end(false, err)
			} else if c.shelving { // which may be replacing that file
				w.moveAfter = 0
			} else {
				c.shelving = true
				c.cfg.LongWork(func() { err = c.shelf.move(p) }, func() {
					c.shelving, c.turns.due = false, true
					c.startShelving() // new packs come first
					end(true, err)
				})
			}
		})
	})
}
