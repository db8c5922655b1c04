package watch

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"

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
	// Record must be among the Port's.
	Record *Record

	reading *reading // that the fields below are for
	scan    ethereum.Scan
	unseen  []port.Entry // those before scan.Next that the port has not taken
	told    [2]uint64    // the first and the last entry of its latest testimony
	signed  uint64       // the number of the latest statement that it has signed
}

// Run ends with ctx, or once the port's history has lost what was signed.
func (w *Warden) Run(ctx context.Context) error {
	return Together(ctx, w.every(w.Pause, "the warden's work", w.step), w.every(w.Pause, "reviewing the accounts' exits", w.review))
}

func (w *Warden) step(ctx context.Context) error {
	view := w.Contract.Final(ctx)
	final, err := view.State()
	if err != nil {
		return err
	}
	h, err := w.known()
	if err != nil {
		return err
	} else if caughtUp, err := w.Record.judge(h, final.Accepted); err != nil {
		return err
	} else if !caughtUp {
		return w.Record.judgeClock(ctx, h.observer)
	}
	if h.reading != w.reading {
		w.reading, w.scan, w.told, w.signed = h.reading, ethereum.Scan{}, [2]uint64{}, 0
	}
	if err := w.witness(ctx, view, final, h.Position); err != nil {
		return err
	}
	// A statement after the accepted one is signed only once that one has been compared with this history.
	if newest := h.marks[h.Number]; newest.Statement.Number > max(final.Accepted.Number, w.signed) && !h.Closed {
		return w.sign(ctx, view, newest)
	}
	return nil
}

func (w *Warden) witness(ctx context.Context, view *ethereum.View, final *ethereum.State, now books.Position) error {
	if first := w.scan.Next - uint64(len(w.unseen)); now.Entries+1 < first || now.Entries >= w.scan.Next || w.scan.Next == 0 {
		w.scan, w.unseen = ethereum.Scan{Next: now.Entries + 1, Block: max(now.Block, final.FirstBlock)}, nil
	} else {
		w.unseen = w.unseen[now.Entries+1-first:]
	}
	for len(w.unseen) < port.MaxEntries && w.scan.Next <= final.Entries {
		entries, err := w.scan.More(view, final.Entries)
		if err != nil {
			return err
		}
		w.unseen = append(w.unseen, entries...)
	}
	entries := w.unseen[:min(len(w.unseen), port.MaxEntries)]
	span, hash := [2]uint64{now.Entries + 1, now.Entries + uint64(len(entries))}, now.Hash
	if len(entries) == 0 || span == w.told {
		return nil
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

func (w *Warden) sign(ctx context.Context, view *ethereum.View, m mark) error {
	if !w.isPublished(m.Statement.Number) {
		return fmt.Errorf("statement %d is signed once its leaves have been written", m.Statement.Number)
	} else if err := checkHash(view, m.Statement.Entries, m.Statement.Hash); err != nil {
		return err
	} else if err := w.Record.note(m, w.Port, w.reading); err != nil {
		return err
	}
	err := w.submit(ctx, port.CallSign, port.Signature{Number: m.Statement.Number, Signature: ethereum.Sign(w.Key, w.Domain.Digest(m.Statement))})
	if err == nil {
		w.signed = m.Statement.Number
	}
	return err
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
