package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// idleBlockInterval gives an idle chain empty blocks, for tools that wait for confirmations or read the time from a block.
const idleBlockInterval = time.Second

// follower makes blocks of a chain's outcomes.
type follower struct {
	chain    *chain
	onSlot   func([]*minedTx) // is told once the store has them
	onBlock  func(*block)
	presence *presence

	blocks wire.EVMBlocks
	cursor wire.Cursor // after the span that it is taking
	open   *openBlock
	// nextTick fires when only an outcome is lacking to close a block.
	nextTick *time.Timer
}

func newFollower(c *chain, onSlot func([]*minedTx), onBlock func(*block)) *follower {
	return &follower{
		chain: c, onSlot: onSlot, onBlock: onBlock, presence: newPresence(c.newestSlot),
		blocks: c.store.head().next.blocks, nextTick: time.NewTimer(0),
	}
}

// run goes on after the store's newest block. It ends with an error.
func (f *follower) run(ctx context.Context) (err error) {
	defer catchReadFailure(&err)
	c := f.chain
	c.newestSlot(ctx) // which brings the registry up to date
	n := c.client.Network()
	cursor := cmp.Or(c.store.head().next.cursor, n.CursorAt(max(n.Registered(c.id), 1)))
	for span, err := range c.client.Follow(ctx, c.name, cursor) {
		if err == nil {
			err = f.take(ctx, span)
		}
		if err != nil {
			return fmt.Errorf("following %s: %w", c.name, err)
		}
		f.presence.note(span)
	}
	return nil
}

// newestSlot outlasts an outage, as following does.
func (c *chain) newestSlot(ctx context.Context) client.Slot {
	for tries := 0; ; tries++ {
		slot, err := c.client.Refresh(ctx)
		if err == nil || ctx.Err() != nil {
			return slot
		} else if tries%30 == 0 {
			slog.Warn("the server is waiting for the network", "error", err)
		}
		time.Sleep(time.Second)
	}
}

func (f *follower) take(ctx context.Context, span *client.Span) (err error) {
	if err := f.chain.checkFormat(); err != nil {
		return err
	}
	f.cursor, err = wire.ParseCursor(span.Next)
	for rest := span.Outcomes; len(rest) > 0 && err == nil; {
		count := sort.Search(len(rest), func(i int) bool { return rest[i].Slot > rest[0].Slot })
		err, rest = f.takeSlot(ctx, rest[:count]), rest[count:]
	}
	if err == nil {
		f.chain.catchUp.reach(span.Until)
	}
	return err
}

// checkFormat has the blocks taken back that release 0.4.0 made of later rules' slots, since other servers give them other hashes.
// The client knows the rules of the store's slots once it has given a span.
func (c *chain) checkFormat() error {
	differs := func(slot int) bool { return !quirk.Of(quirk.Under(c.rulesAt(client.Slot(slot)))).LowLegNonces }
	head := c.store.head()
	if head.format == diskFormat || !differs(int(head.closedBy)) {
		return nil
	}
	first := client.Slot(sort.Search(int(head.closedBy), differs))
	return &client.Error{Code: client.CodeRolledBack, Rollback: &client.Rollback{Kept: first - 1}}
}

func (f *follower) takeSlot(ctx context.Context, outcomes []client.ChainOutcome) error {
	slot, now, before := outcomes[0].Slot, outcomes[0].Time, f.blocks
	number := f.blocks.Add(wire.TimeOf(now), f.chain.options)
	if f.open != nil && f.open.block.number() < number {
		if err := f.close(ctx, slot, slot, before); err != nil {
			return err
		}
	}
	if head := f.chain.store.head(); head.number() == number { // a recovery has lost just the slot that closed it
		return &client.Error{Code: client.CodeRolledBack, Rollback: &client.Rollback{Kept: head.closedBy - 1}}
	}
	lastSecond := uint64(now.Unix()) // a block has one second
	if f.open == nil {
		lastSecond = f.chain.store.head().header.Time
		f.open = f.chain.store.openNext(f.chain.newBlock(number, uint64(now.Unix())))
	}
	mined, err := decodeSlot(outcomes, f.chain.rulesAt(slot))
	if err != nil {
		return err
	}
	f.open.block.header.Nonce = types.EncodeNonce(uint64(slot))
	f.open.add(append(mined, f.chain.noteErrands(f.open.state.get, lastSecond, outcomes)...))
	f.onSlot(mined)
	if f.blocks.Closed < number {
		f.nextTick.Reset(f.blocks.DueAt(f.chain.options).Std().Sub(now))
		return nil
	}
	f.nextTick.Reset(idleBlockInterval)
	return f.close(ctx, slot, slot+1, f.blocks)
}

// close takes the slot that closes the open block, the one with which to go on, and the count of blocks before that one.
func (f *follower) close(ctx context.Context, by, next client.Slot, blocks wire.EVMBlocks) error {
	b, changes, cursor := f.open.block, f.open.state.changes, f.cursor
	cursor.Position = wire.Position{Slot: next}
	f.open, b.closedBy, b.next, b.body.changes = nil, by, position{cursor.String(), blocks}, changes
	b.seal(f.chain.store.head().hash)
	defer f.onBlock(b)
	return f.chain.store.add(ctx, b)
}

// tick gives the chain an outcome whenever a block is due. A chain's time moves only with the slots that have something for it.
func (f *follower) tick(ctx context.Context, begin <-chan struct{}) {
	select {
	case <-ctx.Done():
		return
	case <-begin:
	}
	key := client.GenerateKey()
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.nextTick.C:
			f.nextTick.Reset(idleBlockInterval)
			_ = f.chain.send(record.MethodTick, nil, key, nil) // the next tick makes up for one that fails
		}
	}
}

// send starts one call on the chain, under a new id.
func (c *chain) send(method string, args any, key *client.Key, final func(*client.Outcome, error)) error {
	passes, err := c.passesOf(key.Public())
	if err != nil {
		return err
	}
	s, err := client.Build(c.client.Network(), client.Draft{Legs: []client.Leg{{Chain: c.name, Method: method, Args: args}}, Passes: passes}, key)
	if err != nil {
		return err
	}
	return c.client.Send(s, client.Watch{Final: final})
}
