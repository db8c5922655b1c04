package packing

import (
	"cmp"
	"errors"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// flightChunks of a transfer are fetched before they are written.
const flightChunks = 16

var errNoChunk = errors.New("a chunk could not be had in time")

// rows is a way to get some true chunks of any row of a pack. done gets them in the order of the stripes, or else nil.
type rows struct {
	width int
	get   func(row int, done func([]pack.Checked))
}

func dataStripes(p *wire.Pack) (stripes []uint8) {
	for stripe := range p.Coding.Needed {
		stripes = append(stripes, stripe)
	}
	return stripes
}

// rowsOfDraft gets stripes from one member. A liar may send them slowly, so each try has a limit, which grows.
func (c *Core) rowsOfDraft(o *offer, from uint8, stripes []uint8) rows {
	until := c.ticks + c.readPatience(o)
	return rows{len(stripes), func(row int, done func([]pack.Checked)) {
		got, open := make([]pack.Checked, len(stripes)), len(stripes)
		for i, stripe := range stripes {
			c.getChunk(&o.pack, pack.Address{Stripe: stripe, Row: row}, from, nil, func(chunk *pack.Checked, _ bool) {
				if open--; got == nil {
					return
				} else if chunk == nil || c.ticks > until {
					got = nil
					done(nil)
				} else if got[i] = *chunk; open == 0 {
					done(got)
				}
			})
		}
	}}
}

// rowsOfHolders gets the data stripes from those who keep them, or else from the others' parity.
func (c *Core) rowsOfHolders(p *wire.Pack) rows {
	stripes := dataStripes(p)
	return rows{len(stripes), func(row int, done func([]pack.Checked)) { c.gather(p, row, stripes, done) }}
}

// transfer hands every row to take, in order and in a Work. done runs once no Work does.
func (c *Core) transfer(p *wire.Pack, from rows, d *draft, take func(row int, chunks []pack.Checked) error, done func(error)) {
	arrived, asked, taken, working := map[int][]pack.Checked{}, 0, 0, false
	var failure error
	if pack.StripeBytes(p)*uint64(d.width) > c.host.Spare() {
		failure = errNoRoom
	}
	var step func()
	step = func() {
		if done == nil {
			return
		} else if failure != nil || taken == pack.Rows(p) {
			if end := done; !working {
				done = nil
				end(failure)
			}
			return
		}
		for ; asked < pack.Rows(p) && (asked-taken)*from.width < flightChunks; asked++ {
			row := asked
			from.get(row, func(chunks []pack.Checked) {
				if arrived[row] = chunks; chunks == nil {
					failure = cmp.Or(failure, errNoChunk)
				}
				step()
			})
		}
		var ready [][]pack.Checked
		for row := taken; !working && arrived[row] != nil; row++ {
			ready = append(ready, arrived[row])
			delete(arrived, row)
		}
		if len(ready) == 0 {
			return
		}
		working = true
		var err error
		c.cfg.LongWork(func() {
			err = d.write(func() (err error) {
				for i := 0; i < len(ready) && err == nil; i++ {
					err = take(taken+i, ready[i])
				}
				return err
			})
		}, func() {
			working, taken, failure = false, taken+len(ready), cmp.Or(failure, err)
			step()
		})
	}
	step()
}

// recode fills a draft from the rows of the data stripes. It fails with pack.ErrUnsound unless those give the pack's root.
func (c *Core) recode(p *wire.Pack, d *draft, from rows, done func(error)) {
	var copier *pack.Copier
	c.transfer(p, from, d, func(row int, chunks []pack.Checked) (err error) {
		if row == 0 {
			if copier, err = pack.NewCopier(*p, d.add); err != nil {
				return err
			}
		}
		if err := copier.AddRow(chunks); err != nil || row < pack.Rows(p)-1 {
			return err
		}
		built, err := copier.Finish()
		if err == nil {
			d.finish(built)
		}
		return err
	}, done)
}

// copyStripe fills a draft of one stripe from that stripe's own rows.
func (c *Core) copyStripe(p *wire.Pack, d *draft, from rows, done func(error)) {
	built, pace := &pack.Built{Pack: *p, Trees: make([]pack.Tree, p.Coding.Shards)}, c.paceOf(p)
	c.transfer(p, from, d, func(row int, chunks []pack.Checked) error {
		pace.wait(copyTime, int64(row)*pack.ChunkBytes, len(chunks[0].Data))
		if built.Trees[d.first].Add(chunks[0]); row == pack.Rows(p)-1 {
			d.finish(built)
		}
		return d.add(pack.Address{Stripe: d.first, Row: row}, chunks[0].Data)
	}, done)
}
