// Package books follows who owns what on a port, by its events alone. So anyone who has the port's history gets the same statements.
package books

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
)

// ErrUnsound says that a history has made or lost money. No port's program can do that.
var ErrUnsound = errors.New("the port's history does not add up")

// place is an account on the port, or another chain.
type place struct {
	asset   bank.Asset
	account app.Account
	chain   app.ChainID
}

// Position is how far a port has come.
type Position struct {
	// Entries counts those that the port has taken. Hash is their running hash, and Block that of the last one.
	Entries, Block uint64
	Hash           common.Hash
	// Number is that of the statement which the port has last called for.
	Number uint64
	Closed bool
}

// Books are a port's, as far as its history has been applied. The zero value is not usable.
type Books struct {
	Position

	created     bank.Asset // by the entry that is being taken
	tokens      map[bank.Asset]port.Address
	held        map[place]uint64
	exits       map[app.Account]port.Address
	receivers   map[app.ChainID]port.Address
	withdrawals []ethereum.Leaf
	// inside is, for each token, its deposits less its withdrawals. It is counted apart from held, which must add up to it.
	inside map[port.Address]uint64
}

// New returns the books of a chain at its genesis.
func New() *Books {
	return &Books{
		tokens: map[bank.Asset]port.Address{}, held: map[place]uint64{}, exits: map[app.Account]port.Address{},
		receivers: map[app.ChainID]port.Address{}, inside: map[port.Address]uint64{},
	}
}

// move has the fields of all the bank's events for assets.
type move struct {
	Asset  bank.Asset  `json:"asset"`
	From   app.Account `json:"from"`
	To     app.Account `json:"to"`
	Chain  app.ChainID `json:"chain"`
	Amount uint64      `json:"amount"`
}

// Apply takes the events of a committed leg. It calls due at each point where a statement is due, which Sheet then gives.
func (b *Books) Apply(id common.Hash, events []app.Event, due func() error) error {
	var nth uint64
	var payer app.Account
	for _, event := range events {
		var err error
		switch event.Name {
		case bank.EventAssetMint, bank.EventAssetBurn, bank.EventAssetTransfer, bank.EventAssetSend, bank.EventAssetReceive:
			err = with(event, func(m move) error { return b.move(event.Name, payer, m) })
		case bank.EventAssetCreate:
			err = with(event, func(c bank.Created) error { b.created = c.Asset; return nil })
		case port.EventFlow:
			err = with(event, func(h bank.Holder) error { payer = h.Account; return nil })
		case port.EventWithdraw:
			nth++
			err = with(event, func(w port.Withdrawal) error {
				return b.withdraw(ethereum.Leaf{ID: id, Nth: nth, Token: b.tokens[w.Asset], To: w.To, Amount: w.Amount, Tip: w.Tip})
			})
		case port.EventExit:
			err = with(event, func(e port.Exit) error { b.exits[e.Account] = e.Address; return nil })
		case port.EventEntry:
			err = with(event, func(t port.Taken) error { return b.take(t, due) })
		}
		if err != nil {
			return fmt.Errorf("the event %s of %x: %w", event.Name, id[:], err)
		}
	}
	return nil
}

func with[T any](event app.Event, use func(T) error) error {
	var data T
	if err := json.Unmarshal(event.Data, &data); err != nil {
		return errors.Join(ErrUnsound, err)
	}
	return use(data)
}

// move passes over other chains' assets, which the port can hold like any bank.
func (b *Books) move(event string, payer app.Account, m move) error {
	if _, ours := b.tokens[m.Asset]; !ours {
		return nil
	}
	from, to := place{asset: m.Asset, account: m.From}, place{asset: m.Asset, account: m.To}
	switch abroad := (place{asset: m.Asset, chain: m.Chain}); event {
	case bank.EventAssetSend:
		from.account, to = payer, abroad
	case bank.EventAssetReceive:
		from = abroad
	}
	if event != bank.EventAssetMint {
		if b.held[from] < m.Amount {
			return fmt.Errorf("%w: it spends %d of %d", ErrUnsound, m.Amount, b.held[from])
		} else if b.held[from] -= m.Amount; b.held[from] == 0 {
			delete(b.held, from)
		}
	}
	if event != bank.EventAssetBurn && m.Amount > 0 {
		b.held[to] += m.Amount
	}
	return nil
}

func (b *Books) withdraw(leaf ethereum.Leaf) error {
	if inside := b.inside[leaf.Token]; leaf.Amount > inside || leaf.Tip > inside-leaf.Amount {
		return fmt.Errorf("%w: it withdraws more than was deposited", ErrUnsound)
	}
	b.inside[leaf.Token] -= leaf.Amount + leaf.Tip
	b.withdrawals = append(b.withdrawals, leaf)
	return nil
}

func (b *Books) take(t port.Taken, due func() error) error {
	e := t.Entry
	if t.Number != b.Entries+1 {
		return fmt.Errorf("%w: entry %d follows entry %d", ErrUnsound, t.Number, b.Entries)
	}
	b.Entries, b.Block, b.Hash = t.Number, e.BlockNumber, ethereum.HashAfter(b.Hash, e)
	switch e.Kind {
	case port.Deposit:
		if b.inside[e.Token] += e.Amount; t.Returned {
			return b.withdraw(ethereum.Leaf{ID: common.BigToHash(new(big.Int).SetUint64(t.Number)), Token: e.Token, To: e.Who, Amount: e.Amount})
		}
	case port.Token:
		if b.created != "" {
			b.tokens[b.created], b.created = e.Token, ""
		}
	case port.Receiver:
		b.receivers[app.ChainID(e.Amount)] = e.Who
	case port.Accepted, port.Dropped:
		b.Number = e.Amount + 1
		return due()
	case port.Closed:
		b.Closed = true
	}
	return nil
}

// payee is zero for the governor.
func (b *Books) payee(p place) port.Address {
	if p.chain != 0 {
		return b.receivers[p.chain]
	} else if exit, has := b.exits[p.account]; has {
		return exit
	} else if wallet, is := port.WalletOf(p.account); is {
		return wallet
	}
	return port.Address{}
}

// HasExit reports whether the port has given any word on an account's exit.
func (b *Books) HasExit(account app.Account) bool {
	_, has := b.exits[account]
	return has
}

// Sheet returns the statement that is due, with its leaves.
func (b *Books) Sheet() (*Sheet, error) {
	owed, left := map[ethereum.Leaf]uint64{}, maps.Clone(b.inside)
	for p, amount := range b.held {
		token := b.tokens[p.asset]
		if amount > left[token] {
			return nil, fmt.Errorf("%w: more of %s is held than was deposited", ErrUnsound, p.asset)
		}
		left[token] -= amount
		owed[ethereum.Leaf{Token: token, To: b.payee(p)}] += amount
	}
	for token, amount := range left {
		if amount != 0 {
			return nil, fmt.Errorf("%w: nobody holds %d of the token %s", ErrUnsound, amount, token)
		}
	}
	s := &Sheet{Withdrawals: slices.Clip(b.withdrawals)}
	for leaf, amount := range owed {
		leaf.Amount = amount
		s.Exits = append(s.Exits, leaf)
	}
	slices.SortFunc(s.Exits, func(x, y ethereum.Leaf) int {
		return cmp.Or(bytes.Compare(x.Token[:], y.Token[:]), bytes.Compare(x.To[:], y.To[:]))
	})
	s.Statement = ethereum.Statement{
		Number: b.Number, Entries: b.Entries, Hash: b.Hash,
		Withdrawals: ethereum.NewTree(s.Withdrawals, false).Root(), Exits: ethereum.NewTree(s.Exits, true).Root(),
	}
	return s, nil
}

// Sheet is a statement with all that it takes to be paid by it.
type Sheet struct {
	Statement   ethereum.Statement `json:"statement"`
	Withdrawals []ethereum.Leaf    `json:"withdrawals"`
	Exits       []ethereum.Leaf    `json:"exits"`
}

// Withdrawals lists all so far, in order. The caller must not change the list.
func (b *Books) Withdrawals() []ethereum.Leaf { return slices.Clip(b.withdrawals) }
