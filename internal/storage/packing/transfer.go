package packing

import (
	"cmp"
	"errors"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// flightChunks of a transfer are fetched before they are written.
const flightChunks = 16

var (
	errNoChunk  = errors.New("a chunk could not be had in time")
	errNeedless = errors.New("the job is no longer needed")
)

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

// rowsOfDraft gets stripes from those who serve an offer. A row fails only once as many tries have as there are such members.
func (c *Core) rowsOfDraft(o *offer, stripes []uint8) rows {
	var try func(row, left int, done func([]pack.Checked))
	try = func(row, left int, done func([]pack.Checked)) {
		from, found := c.source(o)
		if !found || left == 0 {
			c.cfg.After(0, func() { done(nil) })
			return
		}
		got, open := make([]pack.Checked, len(stripes)), len(stripes)
		for i, stripe := range stripes {
			c.getChunk(&o.pack, pack.Address{Stripe: stripe, Row: row}, from, nil, func(chunk *pack.Checked, _ bool) {
				if open--; got == nil {
					return
				} else if chunk == nil {
					if now, _ := c.source(o); now == from {
						o.switches++
					}
					got = nil
					try(row, left-1, done)
				} else if got[i] = *chunk; open == 0 {
					done(got)
				}
			})
		}
	}
	return rows{len(stripes), func(row int, done func([]pack.Checked)) { try(row, len(c.sources(o)), done) }}
}

// rowsOfHolders gets the data stripes from those who keep them, or else from the others' parity.
func (c *Core) rowsOfHolders(p *wire.Pack) rows {
	stripes := dataStripes(p)
	return rows{len(stripes), func(row int, done func([]pack.Checked)) { c.gather(p, row, stripes, done) }}
}

// transfer hands every row of a pack to take, in order and in a Work. It goes on for as long as rows come and it is needed.
type transfer struct {
	pack   *wire.Pack
	from   rows
	into   *draft // that take adds to, or nil
	take   func(row int, chunks []pack.Checked) error
	share  int         // of a step's time, in percent
	needed func() bool // or nil

	arrived      map[int][]pack.Checked
	asked, taken int
	working      bool // or resting
	failure      error
	done         func(error)
}

// transfer runs done once no Work does.
func (c *Core) transfer(t *transfer, done func(error)) {
	t.arrived, t.into, t.done = map[int][]pack.Checked{}, cmp.Or(t.into, new(draft)), done
	c.stepTransfer(t)
}

func (c *Core) stepTransfer(t *transfer) {
	rows := pack.Rows(t.pack)
	if t.taken < rows && t.needed != nil && !t.needed() {
		t.failure = errNeedless
	}
	if done := t.done; done == nil || t.failure != nil || t.taken == rows {
		if done != nil && !t.working {
			t.done = nil
			done(t.failure)
		}
		return
	}
	for ; t.asked < rows && (t.asked-t.taken)*t.from.width < flightChunks; t.asked++ {
		row := t.asked
		t.from.get(row, func(chunks []pack.Checked) {
			if t.arrived[row] = chunks; chunks == nil {
				t.failure = cmp.Or(t.failure, errNoChunk)
			}
			c.stepTransfer(t)
		})
	}
	var ready [][]pack.Checked
	for row := t.taken; !t.working && t.arrived[row] != nil; row++ {
		ready = append(ready, t.arrived[row])
		delete(t.arrived, row)
	}
	if len(ready) > 0 {
		c.takeRows(t, ready)
	}
}

func (c *Core) takeRows(t *transfer, ready [][]pack.Checked) {
	spare, began := c.host.Spare(), c.cfg.Now()
	var err error
	t.working = true
	c.cfg.LongWork(func() {
		err = t.into.write(spare, func() (err error) {
			for i := 0; i < len(ready) && err == nil; i++ {
				err = t.take(t.taken+i, ready[i])
			}
			return err
		})
	}, func() {
		t.taken, t.failure = t.taken+len(ready), cmp.Or(t.failure, err)
		c.stepTransfer(t)
		c.cfg.After(c.rest(c.pace().ofStripe(t.pack.Coding.Needed, t.share), len(ready)*len(ready[0][0].Data), began), func() {
			t.working = false
			c.stepTransfer(t)
		})
	})
}

// recode fills a draft from the rows of the holders, flat out. It fails with pack.ErrUnsound unless those give the pack's root.
func (c *Core) recode(p *wire.Pack, d *draft, needed func() bool, done func(error)) {
	var copier *pack.Copier
	c.transfer(&transfer{pack: p, from: c.rowsOfHolders(p), into: d, needed: needed, take: func(row int, chunks []pack.Checked) (err error) {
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
	}}, done)
}

// copyStripe fills a draft of one stripe from the drafts of an offer.
func (c *Core) copyStripe(o *offer, d *draft, needed func() bool, done func(error)) {
	p := &o.pack
	built := &pack.Built{Pack: *p, Trees: make([]pack.Tree, p.Coding.Shards)}
	c.transfer(&transfer{pack: p, from: c.rowsOfDraft(o, []uint8{d.first}), into: d, share: copyShare, needed: needed, take: func(row int, chunks []pack.Checked) error {
		if built.Trees[d.first].Add(chunks[0]); row == pack.Rows(p)-1 {
			d.finish(built)
		}
		return d.add(pack.Address{Stripe: d.first, Row: row}, chunks[0].Data)
	}}, done)
}
