package packing

import (
	"cmp"
	"path"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Beside the slow round that reads all of the shelf (scrub.go), the routine has three parts:
//
//   - A probe of one byte shows an archive that is silent or emptied.
//   - A round of the folders' lists shows each file that is missing, short or locked.
//   - Samples show rot. If a hundredth of the chunks has it, the usual 512 a day find that within a day 99 times in 100.

const (
	probeTicks, silenceTicks = 5 * ticksPerSecond, 20 * ticksPerSecond
	// sampleBytes is about what a sample reads, together with a list.
	sampleBytes = 256 << 10
	// listedPacks are more than a folder has at twice the peak, so that one list serves for all.
	listedPacks = 1 << 14
	dayTicks    = 24 * 60 * 60 * ticksPerSecond
)

type watch struct {
	probing, listing bool
	unanswered       int        // ticks since a probe began, without an answer since
	witness          *wire.Pack // whose stripe was read last, or nil
	listFrom         wire.Slot  // the first of the next step, or zero to begin anywhere
	// moveAfter is the tick from which to look for a stripe on the disk that the archive could take.
	moveAfter int
	// unmoved are those that it has refused today, which must hold up no others.
	unmoved spans.Set[wire.Slot]
	// refused are the readings that wait for another try.
	refused map[*reading]bool
}

func (w *watch) silent() bool { return w.unanswered > silenceTicks }

func (w *watch) noteRefused(r *reading) {
	if w.refused == nil {
		w.refused = map[*reading]bool{}
	}
	w.refused[r] = true
}

func (c *Core) watchShelf() {
	w := &c.watch
	if w.unanswered > 0 {
		w.unanswered++
	}
	if (c.ticks%probeTicks == 0 || (w.unanswered > 0 && c.ticks%restTicks == 0)) && !w.probing {
		c.probe()
	}
	samples := cmp.Or(c.cfg.Archiving.ScrubBytes, disklog.DefaultScrubBytes) / sampleBytes
	if c.ticks%max(dayTicks/int(max(samples, 1)), 1) == 0 {
		c.anyPackOf(c.heldSlots(), func(p *wire.Pack) {
			if p != nil {
				c.sample(p, anyRow)
				c.listFolder(cmp.Or(w.listFrom, p.First))
			}
		})
	}
	if c.ticks%dayTicks == 0 {
		w.unmoved = nil
	}
	c.startMoving()
}

// anyPackOf finds that of one of some slots. Each is as likely as any other. done may get nil.
func (c *Core) anyPackOf(slots spans.Set[wire.Slot], done func(*wire.Pack)) {
	if len(slots) > 0 {
		c.find(c.anyOf(slots), done)
	} else {
		done(nil)
	}
}

func (c *Core) probe() {
	w := &c.watch
	w.probing = true
	c.anyPackOf(c.kept().Without(c.held.lacking()...), func(p *wire.Pack) {
		if p == nil {
			w.probing, w.unanswered = false, 0
			return
		}
		w.unanswered = max(w.unanswered, 1)
		var err error
		c.cfg.Work(func() { err = c.shelf.probe(p) }, func() {
			switch w.probing = false; disklog.AnswerOf(err) {
			case disklog.Sound:
				w.unanswered, w.witness = 0, p
			case disklog.Missing, disklog.Wrong:
				w.unanswered = 0
				c.doubt(p.First, anyRow)
			case disklog.Unavailable:
				if w.silent() {
					c.failed("check", p.First, err)
				}
				c.sample(p, anyRow)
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
	c.entries(from-1, listedPacks, func(packs []wire.CatalogEntry) {
		var files map[string]node.ArchivedFile
		var locked *wire.Pack
		pick := c.cfg.Rand().Int()
		var err error
		c.cfg.Work(func() {
			files, err = c.shelf.files(folder)
			locked = c.shelf.anyLocked(packs, files, pick)
		}, func() {
			if locked != nil {
				c.sample(locked, anyRow)
			}
			for i := 0; i < len(packs) && folderOf(packs[i].Pack.First) == folder; i++ {
				p := &packs[i].Pack
				if file := files[path.Base(nameOf(p))]; err == nil && c.hasStripe(p) && file.Size < leastFileBytes(p) {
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

// anyLocked picks a pack whose file is listed as locked, and returns it if a probe fails. A class may be listed so and answer all the same.
// One that does not has every stripe checked, which finds the others.
func (s shelf) anyLocked(packs []wire.CatalogEntry, files map[string]node.ArchivedFile, pick int) *wire.Pack {
	var locked []*wire.Pack
	for i := range packs {
		if p := &packs[i].Pack; files[path.Base(nameOf(p))].Locked {
			locked = append(locked, p)
		}
	}
	if len(locked) == 0 || s.probe(locked[pick%len(locked)]) == nil {
		return nil
	}
	return locked[pick%len(locked)]
}

// startMoving gives the archive a stripe that went to the disk while the node had none that would take it.
func (c *Core) startMoving() {
	w := &c.watch
	if c.shelf.archive == nil || c.ticks < w.moveAfter {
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
	unmoved := w.unmoved
	c.cfg.Work(func() { p, err = c.shelf.anyOnDisk(unmoved) }, func() {
		if p == nil {
			end(false, err)
			return
		}
		c.host.ClaimArchive(func(allowed bool, err error) {
			if !allowed || err != nil {
				end(false, err)
			} else if c.shelving[*p] { // which may be replacing that file
				w.moveAfter = 0
			} else {
				c.shelving[*p] = true
				c.cfg.LongWork(func() { err = c.shelf.move(p) }, func() {
					delete(c.shelving, *p)
					if c.turns.due = true; err != nil {
						w.unmoved = w.unmoved.With(p.Slots())
					}
					end(true, err)
				})
			}
		})
	})
}
