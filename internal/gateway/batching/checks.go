package batching

import (
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// checker checks the signatures of a lane's submissions. They wait for the seal, as their submissions would anyway, so
// that all clients' signatures share a few large checks.
type checker struct {
	env        node.Env
	waiting    []*Submission
	signatures int      // of those, by weight
	bytes      int      // of those
	running    []*check // oldest first
}

// check is a group of submissions whose signatures are being checked.
type check struct {
	list  []*Submission
	valid []bool // for each leg
	done  bool
}

func (c *checker) add(s *Submission) {
	c.waiting = append(c.waiting, s)
	c.signatures += s.weight
	c.bytes += s.Size
}

// startDue starts the checks of full groups. With the time that is left until the seal, it also starts one that should
// end just before, so that the batch waits only for the few signatures that come meanwhile.
func (c *checker) startDue(left time.Duration) {
	for len(c.running) < maxChecks && len(c.waiting) > 0 {
		full := c.signatures >= fullGroup || c.bytes >= fullBatchBytes
		early := c.signatures >= earlyGroup && left <= 2*time.Duration(c.signatures)*signatureCost
		if !full && !early && left > 0 {
			return
		}
		c.start()
	}
}

func (c *checker) start() {
	count, signatures := 0, 0
	for ; count < len(c.waiting) && signatures < fullGroup; count++ {
		signatures += c.waiting[count].weight
		c.bytes -= c.waiting[count].Size
	}
	group := &check{list: c.waiting[:count:count]}
	c.signatures -= signatures
	c.waiting, c.running = c.waiting[count:], append(c.running, group)
	if len(c.waiting) == 0 {
		c.waiting = make([]*Submission, 0, count)
	}
	c.env.Compute(time.Duration(signatures)*signatureCost, func() {
		var batch wire.Signatures
		batch.Grow(signatures)
		for _, s := range group.list {
			batch.AddRaw(&s.RawSubmission)
		}
		group.valid = batch.Verify()
	}, func() { group.done = true })
}

// finished takes the oldest check if it is done, so submissions keep the order in which they came.
func (c *checker) finished() *check {
	if len(c.running) == 0 || !c.running[0].done {
		return nil
	}
	first := c.running[0]
	c.running[0], c.running = nil, c.running[1:]
	return first
}
