package watch

import (
	"context"
	"encoding/json"
	"sync"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/internal/protocol/authority"
)

// queriesPerRead is within a read's limit.
const queriesPerRead = 16

// doubts are the accounts whose exits may have outlasted a change of keys: by inheritance, or under version 6 of the rules.
// Whether such an account has money does not matter, since it may get some just before a statement.
type doubts struct {
	sync.Mutex
	accounts map[app.Account]bool
}

func (d *doubts) add(accounts ...app.Account) {
	d.Lock()
	defer d.Unlock()
	if d.accounts == nil {
		d.accounts = map[app.Account]bool{}
	}
	for _, account := range accounts {
		d.accounts[account] = true
	}
}

func (d *doubts) remove(account app.Account) {
	d.Lock()
	defer d.Unlock()
	delete(d.accounts, account)
}

// take returns some, which the caller must add again unless it settles them.
func (d *doubts) take() (some []app.Account) {
	d.Lock()
	defer d.Unlock()
	for account := range d.accounts {
		delete(d.accounts, account)
		if some = append(some, account); len(some) == queriesPerRead {
			break
		}
	}
	return some
}

func (f *follower) doubt(accounts ...app.Account) {
	if len(f.Records) == 0 { // only wardens settle doubts
		return
	}
	for _, account := range accounts {
		if _, isWallet := port.WalletOf(account); f.books.HasExit(account) {
			f.next.exits.add(account)
		} else if isWallet {
			f.next.wallets.add(account)
		}
	}
}

func (f *follower) noteKeys(o *client.ChainOutcome) {
	if o.Method == app.SetKeysCall {
		f.doubt(o.Signer)
	}
	for _, event := range o.Events {
		var heirs []app.Account
		var exit port.Exit
		if event.Name == authority.EventInherited && json.Unmarshal(event.Data, &heirs) == nil {
			f.doubt(heirs...)
		} else if event.Name == port.EventExit && json.Unmarshal(event.Data, &exit) == nil {
			f.next.wallets.remove(exit.Account)
			f.next.exits.remove(exit.Account)
		}
	}
}

// review settles the doubts. Those on named exits are kept until the chain's rules can act on them.
func (w *Warden) review(ctx context.Context) error {
	h, err := w.known()
	if err != nil {
		return err
	} else if err := w.settle(ctx, h.observer, &h.wallets); err != nil {
		return err
	} else if now, err := w.askReviews(ctx, h.observer, app.Account{}); err != nil || now[0].WalletsOnly {
		return err
	}
	return w.settle(ctx, h.observer, &h.exits)
}

func (w *Warden) settle(ctx context.Context, observer *client.Observer, d *doubts) error {
	for some := d.take(); len(some) > 0; some = d.take() {
		reviews, err := w.askReviews(ctx, observer, some...)
		for i := 0; err == nil && i < len(some); i++ {
			if reviews[i].Due {
				err = w.submit(ctx, port.CallReview, bank.Holder{Account: some[i]})
			}
		}
		if err != nil {
			d.add(some...)
			return err
		}
	}
	return nil
}

func (w *Warden) askReviews(ctx context.Context, observer *client.Observer, accounts ...app.Account) ([]port.Review, error) {
	var queries []client.Query
	for _, account := range accounts {
		queries = append(queries, client.Query{Chain: w.Chain, Name: port.QueryReview, Args: bank.Holder{Account: account}})
	}
	read, err := observer.Read(ctx, client.ReadOptions{}, queries...)
	reviews := make([]port.Review, len(accounts))
	for i := 0; err == nil && i < len(accounts); i++ {
		err = read.Readings[i].Decode(&reviews[i])
	}
	return reviews, err
}
