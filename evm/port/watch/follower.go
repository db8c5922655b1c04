package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/books"
	"harborline.example/harborline/evm/port/ethereum"
)

// history is what a reading had found by some slot. It never changes, so roles use it without a lock.
type history struct {
	*reading
	until client.Slot
	books.Position
	withdrawals []ethereum.Leaf
	marks       map[uint64]mark // by number
	// signatures are what each warden has last given for the newest statement. They have not been checked.
	signatures map[port.Address][]byte
}

// mark is a statement, with the point at which it was due.
type mark struct {
	Statement   ethereum.Statement `json:"statement"`
	Slot        client.Slot        `json:"slot"`
	Time        time.Time          `json:"time"`
	withdrawals int
}

// reading is one pass over a port's history. A recovery starts a new one.
type reading struct {
	observer *client.Observer
	// wallets have no exit but their first key, and exits have another. The keys of both have changed since.
	wallets, exits doubts
}

// follower makes a reading.
type follower struct {
	*Port
	next  history
	books *books.Books
	// oldest is the first statement that it computes, since each costs time for every account.
	oldest uint64
}

// Follow reads the port's history until ctx ends or it proves unsound. heirs are the accounts whose keys are in the chain's genesis data.
func (p *Port) Follow(ctx context.Context, observer *client.Observer, heirs []app.Account) error {
	reader := &task{Port: p, what: "reading the port"}
	return Together(ctx, p.every(p.Pause, "keeping the statements' leaves", p.keepLeaves), func(ctx context.Context) error {
		return reader.repeat(ctx, p.Pause, func(ctx context.Context) error {
			f := &follower{Port: p, next: history{reading: &reading{observer: observer}, marks: map[uint64]mark{}}, books: books.New()}
			f.doubt(heirs...)
			err := f.read(ctx, func() { reader.note(nil) })
			if errors.Is(err, books.ErrUnsound) {
				return stop{err}
			}
			return err
		})
	})
}

func (f *follower) read(ctx context.Context, caughtUp func()) error {
	defer f.history.Store(nil)
	now, err := f.checkObserver(ctx)
	if err != nil {
		return err
	}
	final, err := f.Contract.Final(ctx).State()
	if err != nil {
		return err
	}
	f.oldest = final.Accepted.Number
	for _, record := range f.Records {
		f.oldest = min(f.oldest, record.oldest())
	}
	for span, err := range f.next.observer.Follow(ctx, f.Chain, "1") {
		if err == nil {
			err = f.apply(ctx, span)
		}
		if err != nil {
			return err
		} else if span.Until >= now {
			f.history.Store(new(f.next))
			caughtUp()
		}
	}
	return nil
}

// checkObserver returns its newest slot.
func (f *follower) checkObserver(ctx context.Context) (client.Slot, error) {
	var status port.Status
	read, err := f.next.observer.Read(ctx, client.ReadOptions{}, client.Query{Chain: f.Chain, Name: port.QueryPort})
	if err == nil {
		err = read.Readings[0].Decode(&status)
	}
	if err != nil {
		return 0, err
	} else if status.Contract != f.Domain.Contract || status.EthereumID != f.Domain.EthereumID {
		return 0, stop{fmt.Errorf("%s is the port of the contract %s on Ethereum's chain %d, and not of %s on %d",
			f.Chain, status.Contract, status.EthereumID, f.Domain.Contract, f.Domain.EthereumID)}
	}
	return read.Slot, nil
}

func (f *follower) apply(ctx context.Context, span *client.Span) error {
	for i := range span.Outcomes {
		o := &span.Outcomes[i]
		if o.Reason != (client.Reason{}) {
			continue
		} else if err := f.books.Apply(common.Hash(o.ID), o.Events, func() error { return f.state(ctx, o, span.Next) }); err != nil {
			return err
		}
		f.collectSignatures(o)
		f.noteKeys(o)
	}
	f.next.until, f.next.Position, f.next.withdrawals = span.Until, f.books.Position, f.books.Withdrawals()
	return nil
}

// state computes the statement that is due.
func (f *follower) state(ctx context.Context, o *client.ChainOutcome, cursor string) error {
	if f.next.signatures = nil; f.books.Number < f.oldest {
		return nil
	} else if err := f.awaitEthereum(ctx, cursor); err != nil {
		return err
	}
	sheet, err := f.books.Sheet()
	if err != nil {
		return err
	}
	f.publish(sheet)
	f.next.marks = maps.Clone(f.next.marks)
	f.next.marks[f.books.Number] = mark{sheet.Statement, o.Slot, o.Time, len(sheet.Withdrawals)}
	return nil
}

// awaitEthereum waits until the node has the entries that the port has taken. Stolen keys can report any number of entries that call
// for statements. The contract would take none of those, so no time, memory or disk is spent on them.
func (f *follower) awaitEthereum(ctx context.Context, cursor string) error {
	check := func(ctx context.Context) error {
		return checkHash(f.Contract.Latest(ctx), f.books.Entries, f.books.Hash)
	}
	if check(ctx) == nil {
		return nil
	}
	waiting, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() { // a recovery may take the entries back
		for _, err := range f.next.observer.Follow(waiting, f.Chain, cursor) {
			if err != nil {
				end(err)
			}
		}
	}()
	t := &task{Port: f.Port, what: "finding the port's entries on Ethereum"}
	defer t.end()
	for {
		select {
		case <-waiting.Done():
			return context.Cause(waiting)
		case <-time.After(f.Pause):
		}
		err := check(ctx)
		if t.note(err); err == nil {
			return nil
		}
	}
}

func checkHash(view *ethereum.View, entries uint64, hash common.Hash) error {
	switch shown, err := view.HashAfter(entries); {
	case err != nil:
		return err
	case shown == common.Hash{}:
		return fmt.Errorf("the Ethereum node lacks entry %d: the node is behind, or wardens have lied", entries)
	case shown != hash:
		return fmt.Errorf("the port and the Ethereum node differ on the first %d entries: the node is wrong, or wardens have lied", entries)
	}
	return nil
}

func (f *follower) collectSignatures(o *client.ChainOutcome) {
	for _, event := range o.Events {
		var s port.Signature
		if event.Name == port.EventSign && json.Unmarshal(event.Data, &s) == nil && s.Number == f.books.Number {
			warden, _ := port.WalletOf(o.Signer) // the port takes that call from no other key
			signatures := map[port.Address][]byte{}
			maps.Copy(signatures, f.next.signatures)
			signatures[warden], f.next.signatures = s.Signature, signatures
		}
	}
}
