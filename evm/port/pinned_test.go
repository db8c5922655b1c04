package port_test

import (
	"testing"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

func TestAPortsStoryReplays(t *testing.T) {
	for _, rules := range pinned.Versions[wire.Rules]() {
		if rules < 6 { // there was no port
			continue
		}
		w, sum, other := newWorldUnder(t, rules), pinned.Sum(t, rules), apptest.Account("other")
		w.bringGold(10)
		w.enter(deposit(ann.Account(), 1000), deposit(app.Account{31: 1}, 5), capOf(token, "usdc", 3*dailyCap), deposit(bob.Account(), 2*dailyCap))
		w.enter(capOf(port.Address{0xab}, "dai", 50), port.Entry{Kind: port.Deposit, Token: port.Address{0xab}, Who: bob, Account: other, Amount: 1})
		w.withdraw(ann.Account(), 2, 0)
		w.submit(w.port.Call(ann.Account(), port.CallSetExit, port.ExitAddress{Address: port.Address{0xe1}})).MustCommit()
		for _, account := range []app.Account{ann.Account(), port.Address{0xdd}.Account()} {
			w.changeKeys(account, account, only(other))
			w.submit(w.port.Call(other, port.CallReview, bank.Holder{Account: account})).MustCommit()
		}
		w.wait(8 * 24 * time.Hour)
		w.moveGold(false, 1)
		w.state()
		w.enter(deposit(bob.Account(), 2*dailyCap), capOf(token, "usdc", 10))
		w.withdraw(bob.Account(), 11, 0).MustFail(port.ErrOverCap)
		w.enter(port.Entry{Kind: port.Closed})
		w.moveGold(false, 1)
		digest := w.port.Digest()
		sum.Write(digest[:])
	}
}
