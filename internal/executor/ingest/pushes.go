package ingest

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxPushedBytes bounds one sender's pushes that wait for their slot. Further ones are dropped, since the older ones
// are needed first. Each counts pushOverhead besides its length.
const (
	maxPushedBytes = 32 << 20
	pushOverhead   = 512
)

// pushName includes the gateway, so one that lies spoils only its own sections. A storage node may name any gateway, but a
// gateway's own push goes before one that is fed.
type pushName struct {
	root    sig.Hash
	length  uint32
	coding  wire.Coding // under another, a root proves nothing
	gateway uint8
	fed     bool
}

type push struct {
	name    pushName
	from    wire.NodeID
	body    *body // nil once it has left the cache
	arrived time.Time
	// A resend can make two batches with the same section. Those of one name form a queue, oldest first.
	next, last *push // last is set in the oldest
}

// pushes is the cache of sections that wait for their slot.
type pushes struct {
	byName map[pushName]*push
	byAge  []*push // some have left
	early  []*push // to be checked ahead; some have left
	small  []*push // the others, until the next look; likewise
	bytes  map[wire.NodeID]int
	last   time.Time
	// allEarly is for a seat of a shared executor, whose small checks are batched with those of other chains.
	allEarly bool

	held    prometheus.Gauge
	dropped prometheus.Counter
}

func newPushes(family metric.Family) pushes {
	return pushes{
		byName:  map[pushName]*push{},
		bytes:   map[wire.NodeID]int{},
		held:    family.Gauge("hint_bytes", "Pushed sections that wait for their slot."),
		dropped: family.Counter("pushes_dropped", "Pushes that did not fit, were repeated or were never ordered."),
	}
}

func (c *pushes) add(from wire.NodeID, name pushName, m *wire.Push, now time.Time) {
	if len(m.Section) == 0 || c.bytes[from]+len(m.Section) > maxPushedBytes {
		c.dropped.Inc()
		return
	}
	b := &body{data: m.Section, digests: wire.SectionDigests{Root: m.Root}, pushed: true, coding: name.coding, guess: int(min(m.Entries, name.length))}
	p := &push{name: name, from: from, body: b, arrived: now}
	if oldest := c.byName[name]; oldest != nil {
		oldest.last.next = p
		oldest.last = p
	} else {
		c.byName[name], p.last = p, p
	}
	c.last = now
	c.byAge = append(c.byAge, p)
	if m.Large() || c.allEarly {
		c.early = append(c.early, p)
	} else {
		c.small, b.unawaited = append(c.small, p), true
	}
	c.bytes[from] += len(m.Section) + pushOverhead
	c.held.Add(float64(len(m.Section)))
}

// take removes a push that claims to be an ordered section, and returns its body or nil.
func (c *pushes) take(gateway uint8, coding wire.Coding, ref wire.SectionRef) *body {
	return c.remove(c.best(pushName{ref.Root, ref.Length, coding, gateway, false}))
}

// peek is take, but leaves the push for its final slot.
func (c *pushes) peek(name pushName) *body {
	if p := c.byName[c.best(name)]; p != nil {
		return p.body
	}
	return nil
}

// best turns the name of a direct push into that of a fed one, if there is no direct one.
func (c *pushes) best(direct pushName) pushName {
	direct.fed = c.byName[direct] == nil
	return direct
}

// remove takes out the oldest push of a name.
func (c *pushes) remove(name pushName) *body {
	p := c.byName[name]
	if p == nil {
		return nil
	}
	if p.next == nil {
		delete(c.byName, name)
	} else {
		c.byName[name], p.next.last = p.next, p.last
	}
	c.bytes[p.from] -= int(name.length) + pushOverhead
	c.held.Sub(float64(name.length))
	b := p.body
	p.body = nil
	return b
}

// nextGroup returns the oldest early pushes that nothing has been done with, as many as have some entries together. If all have
// fewer, it returns none.
func (c *pushes) nextGroup(entries int) []*push {
	c.early = slices.DeleteFunc(c.early, func(p *push) bool { return p.body == nil || p.body.started })
	for i, p := range c.early {
		if entries -= p.body.guess; entries <= 0 {
			return c.early[:i+1]
		}
	}
	return nil
}

// expire drops the pushes that a slot has left far behind.
func (c *pushes) expire(happened time.Time) {
	for c.byAge = withoutLeft(c.byAge); len(c.byAge) > 0 && happened.Sub(c.byAge[0].arrived) > wire.PushLife; c.byAge = withoutLeft(c.byAge) {
		c.remove(c.byAge[0].name)
		c.dropped.Inc()
	}
	c.early, c.small = withoutLeft(c.early), withoutLeft(c.small)
}

// withoutLeft drops the pushes at the front of a list that have left the cache.
func withoutLeft(list []*push) []*push {
	left := 0
	for left < len(list) && list[left].body == nil {
		left++
	}
	if left == len(list) { // as is usual, so the memory serves again
		return list[:0]
	}
	return list[left:]
}
