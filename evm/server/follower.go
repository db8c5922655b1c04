package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/wire"
)

// idleBlockInterval gives an idle chain empty blocks, for tools that wait for confirmations or read the time from a block.
const idleBlockInterval = time.Second

// follower makes blocks of a chain's outcomes.
type follower struct {
	chain    *chain
	onBlock  func(*block)
	caughtUp chan struct{} // is closed once it has all that was final at its start

	blocks wire.EVMBlocks
	open   *block
	// nextTick fires when only an outcome is lacking to close a block.
	nextTick *time.Timer
}

func newFollower(c *chain, onBlock func(*block)) *follower {
	return &follower{chain: c, onBlock: onBlock, caughtUp: make(chan struct{}), nextTick: time.NewTimer(0)}
}

func (f *follower) run(ctx context.Context) error {
	c := f.chain
	newest, err := c.client.Refresh(ctx)
	if err != nil {
		return err
	}
	catchUp := sync.OnceFunc(func() { close(f.caughtUp) })
	for span, err := range c.client.Events(ctx, c.name, max(c.client.Network().Registered(c.id), 1)) {
		if err == nil {
			err = f.take(span.Outcomes)
		}
		if err != nil {
			return fmt.Errorf("following %s: %w", c.name, err)
		}
		if span.Until >= newest {
			catchUp()
		}
	}
	return nil
}

// take takes the outcomes of whole slots.
func (f *follower) take(outcomes []client.ChainOutcome) error {
	for len(outcomes) > 0 {
		slot, now := outcomes[0].Slot, outcomes[0].Time
		number := f.blocks.Add(wire.TimeOf(now), f.chain.options)
		if f.open != nil && f.open.number() < number {
			f.close()
		}
		if f.open == nil {
			f.open = f.chain.newBlock(number, uint64(now.Unix()))
		}
		for ; len(outcomes) > 0 && outcomes[0].Slot == slot; outcomes = outcomes[1:] {
			if err := f.open.add(&outcomes[0]); err != nil {
				return fmt.Errorf("the outcome of %s: %w", outcomes[0].ID, err)
			}
		}
		if f.blocks.Closed == number {
			f.nextTick.Reset(idleBlockInterval)
			f.close()
		} else {
			f.nextTick.Reset(f.blocks.DueAt(f.chain.options).Std().Sub(now))
		}
	}
	return nil
}

func (f *follower) close() {
	f.open.seal(f.chain.store.head().hash)
	f.chain.store.add(f.open)
	f.onBlock(f.open)
	f.open = nil
}

// tick gives the chain an outcome whenever a block is due. A chain's time moves only with the slots that have something for it.
func (f *follower) tick(ctx context.Context) {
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
