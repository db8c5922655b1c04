package packing

import (
	"cmp"
	"path"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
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
	listFrom         wire.Slot // the first of the next step, or zero to begin anywhere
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
		c.anyHeld(func(p *wire.Pack) {
			if p != nil {
				c.check(p, anyRow, true, func() {})
				c.listFolder(cmp.Or(w.listFrom, p.First))
			}
		})
	}
	c.startMoving()
}

// anyHeld finds a pack whose stripe counts as held. Each slot is as likely as any other. done may get nil.
func (c *Core) anyHeld(done func(*wire.Pack)) {
	if held := c.catalog.striped(c.position).Without(c.held.unheld...); len(held) > 0 {
		c.find(c.anyOf(held), done)
	} else {
		done(nil)
	}
}

func (c *Core) probe() {
	w := &c.watch
	w.probing = true
	c.anyHeld(func(p *wire.Pack) {
		if p == nil {
			w.probing, w.unanswered = false, 0
			return
		}
		w.unanswered = max(w.unanswered, 1)
		var err error
		c.cfg.Work(func() { err = c.shelf.probe(p) }, func() {
			if w.probing = false; err == nil || isDamage(err) {
				w.unanswered = 0
			}
			if isDamage(err) {
				c.doubt(p.First, anyRow)
			}
		})
	})
}

// listFolder takes a step of the round: the packs from a slot on, as far as they are in its folder.
func (c *Core) listFolder(from wire.Slot) {
	w, folder := &c.watch, folderOf(from)
	if w.listing {
		return
	}
	w.listing = true
	c.entries(from-1, wire.MaxCatalogEntries, func(packs []wire.CatalogEntry) {
		var files map[string]node.ArchivedFile
		var err error
		c.cfg.Work(func() { files, err = c.shelf.files(folder) }, func() {
			for i := 0; i < len(packs) && folderOf(packs[i].Pack.First) == folder; i++ {
				p := &packs[i].Pack
				if file := files[path.Base(nameOf(p))]; err == nil && c.hasStripe(p) && (file.Size < leastFileBytes(p) || file.Locked) {
					c.doubt(p.First, anyRow)
				}
				from = p.Last + 1
			}
			if w.listing, w.listFrom = false, from; from+recentPacks*c.rangeSlots > c.catalog.packed() { // or it would only follow the newest
				w.listFrom = 1
			}
		})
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
