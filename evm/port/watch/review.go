package watch

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/internal/protocol/authority"
)

// queriesPerRead is within a read's limit.
const queriesPerRead = 16

// doubts are the wallets that may have lost their accounts without the books' knowledge: by inheritance, or under version 6 of the rules.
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
	for _, account := range accounts {
		if len(f.Records) > 0 && f.books.GoesToWallet(account) { // only wardens settle doubts
			f.next.doubted.add(account)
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
			f.next.doubted.remove(exit.Account)
		}
	}
}

// review tells the port of wallets that have lost their accounts.
func (w *Warden) review(ctx context.Context) error {
	h, err := w.known()
	for err == nil {
		some := h.doubted.take()
		if len(some) == 0 {
			return nil
		} else if err = w.reviewSome(ctx, h.observer, some); err != nil {
			h.doubted.add(some...)
		}
	}
	return err
}

func (w *Warden) reviewSome(ctx context.Context, observer *client.Observer, accounts []app.Account) error {
	var queries []client.Query
	for _, account := range accounts {
		queries = append(queries, client.Query{Chain: w.Chain, Name: app.KeysQuery, Args: app.KeyHolder{Account: account}})
	}
	read, err := observer.Read(ctx, client.ReadOptions{}, queries...)
	for i := 0; err == nil && i < len(accounts); i++ {
		var grants []app.Grant
		err = read.Readings[i].Decode(&grants)
		if err == nil && !slices.ContainsFunc(grants, func(g app.Grant) bool { return g.Key == accounts[i] && g.Role == app.OwnerKey }) {
			err = w.submit(ctx, port.CallReview, bank.Holder{Account: accounts[i]})
		}
	}
	return err
}
