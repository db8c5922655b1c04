// Package watch has those who watch both sides of a port: wardens, the guardian and relays. Each computes the statements itself.
package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/books"
	"harborline.example/harborline/evm/port/ethereum"
)

// Port is both sides of one.
type Port struct {
	Chain    string
	Contract *ethereum.Contract
	Domain   ethereum.Domain
	// Folder gets the statements' leaves.
	Folder string
	// Pause is the time between two looks at Ethereum.
	Pause time.Duration
	Log   *slog.Logger

	mu      sync.Mutex
	history *history // nil until it has caught up
}

// history is what one reading of a port's history has found. A recovery starts a new one.
type history struct {
	observer *client.Observer
	books    *books.Books
	marks    map[uint64]mark // by number
	newest   *books.Sheet
	// signers have signed the newest.
	signers map[port.Address][]byte
	until   client.Slot
}

// mark is a statement, with the point at which it was due.
type mark struct {
	Statement   ethereum.Statement `json:"statement"`
	Slot        client.Slot        `json:"slot"`
	Time        time.Time          `json:"time"`
	withdrawals int
}

// errBehind says that the port's history has not been read to its end.
var errBehind = errors.New("the port's observer has not caught up")

// look runs a function on the history, which does not change meanwhile.
func (p *Port) look(use func(*history)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.history == nil {
		return errBehind
	}
	use(p.history)
	return nil
}

// Follow reads the port's history until ctx ends or it proves unsound. Statements cost time for each account, so it leaves out those
// before both the number oldest and the accepted one.
func (p *Port) Follow(ctx context.Context, observer *client.Observer, oldest uint64) error {
	return p.repeat(ctx, "reading the port", func() error {
		err := p.followOnce(ctx, observer, oldest)
		if errors.Is(err, books.ErrUnsound) {
			return stop{err}
		}
		return err
	})
}

func (p *Port) followOnce(ctx context.Context, observer *client.Observer, oldest uint64) error {
	defer func() { p.mu.Lock(); p.history = nil; p.mu.Unlock() }()
	now, err := p.checkObserver(ctx, observer)
	if err != nil {
		return err
	}
	view := p.Contract.Final(ctx)
	oldest = min(oldest, ethereum.Read[ethereum.Statement](view, "getAccepted").Number) // a failure only costs time
	h := &history{observer: observer, books: books.New(), marks: map[uint64]mark{}}
	for span, err := range observer.Follow(ctx, p.Chain, "1") {
		if err == nil {
			p.mu.Lock()
			if err = p.apply(h, span, oldest); err == nil && h.until >= now {
				p.history = h
			}
			p.mu.Unlock()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkObserver returns its newest slot.
func (p *Port) checkObserver(ctx context.Context, observer *client.Observer) (client.Slot, error) {
	var status port.Status
	read, err := observer.Read(ctx, client.ReadOptions{}, client.Query{Chain: p.Chain, Name: port.QueryPort})
	if err == nil {
		err = read.Readings[0].Decode(&status)
	}
	if err != nil {
		return 0, err
	} else if status.Contract != p.Domain.Contract || status.EthereumID != p.Domain.EthereumID {
		return 0, stop{fmt.Errorf("%s is the port of the contract %s on Ethereum's chain %d, and not of %s on %d",
			p.Chain, status.Contract, status.EthereumID, p.Domain.Contract, p.Domain.EthereumID)}
	}
	return read.Slot, nil
}

func (p *Port) apply(h *history, span *client.Span, oldest uint64) error {
	for _, o := range span.Outcomes {
		if o.Reason != (client.Reason{}) {
			continue
		}
		err := h.books.Apply(common.Hash(o.ID), o.Events, func() (err error) {
			if h.newest, h.signers = nil, map[port.Address][]byte{}; h.books.Number < oldest {
				return nil
			} else if h.newest, err = h.books.Sheet(); err != nil {
				return err
			}
			h.marks[h.books.Number] = mark{h.newest.Statement, o.Slot, o.Time, len(h.newest.Withdrawals)}
			return publish(p.Folder, h.newest)
		})
		if err != nil {
			return err
		}
		p.collectSignatures(h, o.Events)
	}
	h.until = span.Until
	return nil
}

func (p *Port) collectSignatures(h *history, events []app.Event) {
	for _, event := range events {
		var s port.Signature
		if event.Name != port.EventSign || json.Unmarshal(event.Data, &s) != nil || h.newest == nil || s.Number != h.newest.Statement.Number {
			continue
		}
		if signer, ok := ethereum.Signer(p.Domain.Digest(h.newest.Statement), s.Signature); ok {
			h.signers[signer] = s.Signature
		}
	}
}

// stop is a failure that no repetition mends.
type stop struct{ error }

func (s stop) Unwrap() error { return s.error }

// IsForGood reports whether an error of this package needs an operator.
func IsForGood(err error) bool {
	_, is := errors.AsType[stop](err)
	return is
}

// repeat takes a step until ctx ends or it returns a stop. It logs each new failure once.
func (p *Port) repeat(ctx context.Context, what string, step func() error) error {
	for last := ""; ; {
		switch err := step(); {
		case ctx.Err() != nil:
			return nil
		case IsForGood(err):
			return err
		case err == nil && last != "":
			last = ""
			p.Log.Info(what + " works again")
		case err != nil && err.Error() != last && !errors.Is(err, errBehind):
			last = err.Error()
			p.Log.Warn(what+" has failed, and will be tried again", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(p.Pause):
		}
	}
}

// stepPatience bounds a step, so that a node which never answers does not end a role.
const stepPatience = 10 * time.Minute

// act is repeat for a role.
func (p *Port) act(ctx context.Context, what string, step func(context.Context) error) error {
	return p.repeat(ctx, what, func() error {
		ctx, cancel := context.WithTimeout(ctx, stepPatience)
		defer cancel()
		if err := step(ctx); err != nil {
			return err
		}
		return p.tidy(ctx)
	})
}
