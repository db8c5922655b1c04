package packing

import (
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// readsAtOnce chunks are read from the shelf. That is half of the calls that an archive takes, so readers never crowd out the
// node's checks and stores.
const readsAtOnce = 128

// queue has the chunks that readers want from the shelf. The members take turns, so one that floods the node delays only itself.
// All who want a chunk meanwhile share one read.
type queue struct {
	byChunk map[rowOf]*chunkRead
	waiting [wire.MaxMembers][]*chunkRead // a read may wait for several members, and starts at the first one's turn
	turn    int
	running int
}

type rowOf struct {
	pack wire.Pack
	row  int
}

type chunkRead struct {
	rowOf
	started bool
	users   []chunkUser
}

func (c *Core) queueRead(key rowOf, member uint8, done chunkUser) {
	q := &c.queue
	r := q.byChunk[key]
	if r == nil {
		r = &chunkRead{rowOf: key}
		q.byChunk[key] = r
	}
	if r.users = append(r.users, done); !r.started {
		q.waiting[member] = append(q.waiting[member], r)
		c.startReads()
	}
}

func (c *Core) startReads() {
	q, members := &c.queue, c.members().Size()
	for idle := 0; idle < members && q.running < readsAtOnce; idle++ {
		q.turn = (q.turn + 1) % members
		for waiting := &q.waiting[q.turn]; len(*waiting) > 0; {
			r := (*waiting)[0]
			if (*waiting)[0], *waiting = nil, (*waiting)[1:]; !r.started {
				c.startRead(r)
				idle = -1
				break
			}
		}
	}
}

func (c *Core) startRead(r *chunkRead) {
	q, k, p := &c.queue, &c.chunks, &r.pack
	r.started, q.running = true, q.running+1
	prover := k.provers[*p]
	var chunks []pack.Checked
	var err error
	c.cfg.Work(func() {
		if prover == nil {
			prover, err = c.shelf.prover(p)
		}
		if err == nil {
			chunks, err = c.shelf.chunks(p, prover, r.row, 1)
		}
	}, func() {
		q.running--
		delete(q.byChunk, r.rowOf)
		if prover != nil {
			if len(k.provers) == keptProvers {
				clear(k.provers)
			}
			k.provers[*p] = prover
		}
		var chunk *pack.Checked
		answer := disklog.AnswerOf(err)
		if err == nil {
			chunk = &chunks[0]
		} else {
			c.suspect(p, r.row, answer)
		}
		users := r.users
		r.users = nil
		for _, use := range users {
			use(chunk, answer.IsLoss())
		}
		c.startReads()
	})
}
