package watch

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/books"
	"harborline.example/harborline/evm/port/ethereum"
)

// Warden reports Ethereum's final entries to the port, and signs the port's statements.
type Warden struct {
	*Port
	Client *client.Client
	Key    *ecdsa.PrivateKey
	Record *Record

	reading  *history // that the fields below are for
	scan     ethereum.Scan
	unseen   []port.Entry // those before scan.Next that the port has not taken
	told     [2]uint64    // the first and the last entry of its latest testimony
	signed   uint64       // the number of the latest statement that it has signed
	reviewed uint64       // and of the latest after which it has looked at the wallets
}

// Run ends with ctx, or once the port's history has lost what was signed.
func (w *Warden) Run(ctx context.Context) error {
	if w.Client.Network().Genesis.Drill {
		return stop{errors.New("this is a drill's genesis, and a warden's signature would move real money")}
	}
	return w.act(ctx, "the warden's work", w.step)
}

func (w *Warden) step(ctx context.Context) error {
	view := w.Contract.Final(ctx)
	accepted, firstBlock := ethereum.Read[ethereum.Statement](view, "getAccepted"), view.Number("firstBlock")
	var h *history
	var now books.Books // only its numbers are read
	var newest mark
	var caughtUp bool
	var differs error
	if err := cmp.Or(view.Err, w.look(func(current *history) {
		h, now, newest = current, *current.books, current.marks[current.books.Number]
		caughtUp, differs = w.Record.judge(current, accepted)
	})); err != nil {
		return err
	} else if differs != nil {
		return differs
	} else if !caughtUp {
		return w.Record.judgeClock(ctx, h.observer)
	}
	if h != w.reading {
		w.reading, w.scan, w.told, w.signed = h, ethereum.Scan{}, [2]uint64{}, 0
	}
	if first := w.scan.Next - uint64(len(w.unseen)); now.Entries+1 < first || now.Entries >= w.scan.Next || w.scan.Next == 0 {
		w.scan, w.unseen = ethereum.Scan{Next: now.Entries + 1, Block: max(now.Block, firstBlock)}, nil
	} else {
		w.unseen = w.unseen[now.Entries+1-first:]
	}
	// A statement after the accepted one is signed only once that one has been compared with this history.
	maySign := newest.Statement.Number > max(accepted.Number, w.signed) && !now.Closed
	err := w.witness(ctx, view, &now)
	if err == nil && maySign {
		err = w.sign(ctx, view, newest)
	}
	if err == nil && w.reviewed < w.signed {
		err = w.review(ctx, h)
	}
	return err
}

func (w *Warden) witness(ctx context.Context, view *ethereum.View, now *books.Books) error {
	for more := true; more && len(w.unseen) < port.MaxEntries; {
		entries := w.scan.More(view)
		w.unseen, more = append(w.unseen, entries...), len(entries) > 0
	}
	entries := w.unseen[:min(len(w.unseen), port.MaxEntries)]
	span, hash := [2]uint64{now.Entries + 1, now.Entries + uint64(len(entries))}, now.Hash
	if view.Err != nil || len(entries) == 0 || span == w.told {
		return view.Err
	}
	for _, e := range entries {
		hash = ethereum.HashAfter(hash, e)
	}
	if err := checkHash(view, span[1], hash); err != nil {
		w.scan = ethereum.Scan{} // the logs may be what is wrong
		return err
	}
	err := w.submit(ctx, port.CallWitness, port.Testimony{From: span[0], Entries: entries})
	if err == nil {
		w.told = span
	}
	return err
}

func checkHash(view *ethereum.View, entries uint64, hash common.Hash) error {
	switch final := ethereum.Read[common.Hash](view, "hashAfter", entries); {
	case view.Err != nil:
		return view.Err
	case final == common.Hash{}:
		return fmt.Errorf("entry %d is not final yet at this warden's Ethereum node", entries)
	case final != hash:
		return fmt.Errorf("the port and this warden's Ethereum node differ on the first %d entries", entries)
	}
	return nil
}

func (w *Warden) sign(ctx context.Context, view *ethereum.View, m mark) error {
	if err := checkHash(view, m.Statement.Entries, m.Statement.Hash); err != nil {
		return err
	} else if err := w.Record.note(m); err != nil {
		return err
	}
	err := w.submit(ctx, port.CallSign, port.Signature{Number: m.Statement.Number, Signature: ethereum.Sign(w.Key, w.Domain.Digest(m.Statement))})
	if err == nil {
		w.signed = m.Statement.Number
	}
	return err
}

// queriesPerRead is within a read's limit.
const queriesPerRead = 16

// review tells the port of wallets that have lost their accounts, in time for the next statement.
func (w *Warden) review(ctx context.Context, h *history) error {
	var wallets []app.Account
	if err := w.look(func(h *history) { wallets = h.books.Wallets() }); err != nil {
		return err
	}
	for some := range slices.Chunk(wallets, queriesPerRead) {
		var queries []client.Query
		for _, account := range some {
			queries = append(queries, client.Query{Chain: w.Chain, Name: app.KeysQuery, Args: app.KeyHolder{Account: account}})
		}
		read, err := h.observer.Read(ctx, client.ReadOptions{}, queries...)
		for i := 0; err == nil && i < len(some); i++ {
			var grants []app.Grant
			err = read.Readings[i].Decode(&grants)
			if err == nil && !slices.ContainsFunc(grants, func(g app.Grant) bool { return g.Key == some[i] && g.Role == app.OwnerKey }) {
				err = w.submit(ctx, port.CallReview, bank.Holder{Account: some[i]})
			}
		}
		if err != nil {
			return err
		}
	}
	w.reviewed = w.signed
	return nil
}

func (w *Warden) submit(ctx context.Context, method string, args any) error {
	_, err := Submit(ctx, w.Client, w.Key, client.Leg{Chain: w.Chain, Method: method, Args: args})
	return err
}

// Submit makes a call as a wallet, and fails unless that commits.
func Submit(ctx context.Context, c *client.Client, key *ecdsa.PrivateKey, leg client.Leg) (*client.Outcome, error) {
	if _, known := c.Network().ChainNamed(leg.Chain); !known {
		if _, err := c.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	leg.Signer = ethereum.AddressOf(key).Account()
	s, err := client.Build(c.Network(), client.Draft{Legs: []client.Leg{leg}})
	if err != nil {
		return nil, err
	}
	text, err := s.TypedData(leg.Signer)
	var typed apitypes.TypedData
	if err == nil {
		err = json.Unmarshal(text, &typed)
	}
	if err != nil {
		return nil, err
	}
	digest, _, err := apitypes.TypedDataAndHash(typed)
	if err == nil {
		err = s.AddEthereumSignature(leg.Signer, ethereum.Sign(key, common.Hash(digest)))
	}
	if err != nil {
		return nil, err
	}
	outcome, err := c.Submit(ctx, s)
	if err == nil && !outcome.Committed() {
		err = fmt.Errorf("%s has aborted: %v", leg.Method, outcome.Reason)
	}
	return outcome, err
}
