package port_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/testing/knownbug"
)

const week = 7 * 24 * time.Hour

const gold = bank.Asset("gold@2")

// moveGold is of bob's, and of the other chain.
func (w *world) moveGold(toPort bool, amount uint64) *apptest.Outcome {
	flow := func(end *apptest.Chain, sends bool) (string, bank.AssetFlow) {
		if sends {
			return bank.CallAssetSend, bank.AssetFlow{Asset: gold, Send: []bank.Remittance{{Chain: end.ID, Amount: amount}}}
		}
		return bank.CallAssetReceive, bank.AssetFlow{Asset: gold, Receive: []bank.Remittance{{Chain: end.ID, Amount: amount}}}
	}
	here, hereArgs := flow(w.other, !toPort)
	there, thereArgs := flow(w.port, toPort)
	return w.submit(w.port.Call(bob.Account(), here, hereArgs), w.other.Call(bob.Account(), there, thereArgs))
}

func (w *world) bringGold(amount uint64) {
	w.Submit(w.other.Call(bob.Account(), bank.CallAssetMint, bank.Mint{Asset: gold, To: bob.Account(), Amount: amount})).MustCommit()
	w.moveGold(true, amount).MustCommit()
}

func (w *world) changeKeys(account, key app.Account, change app.KeyChange) {
	w.submit(w.port.Call(key, app.SetKeysCall, change).For(account)).MustCommit()
}

func only(key app.Account) app.KeyChange {
	return app.KeyChange{RemoveAll: true, Add: []app.Grant{{Key: key, Role: app.OwnerKey}}}
}

func capOf(token port.Address, symbol string, amount uint64) port.Entry {
	return port.Entry{Kind: port.Token, Token: token, Symbol: symbol, Amount: amount}
}

func TestAHigherCapWaitsForAWeek(t *testing.T) {
	w, dai := newWorld(t), port.Address{0xab}
	supplies := func() (all []uint64) {
		w.enter(deposit(ann.Account(), 3*dailyCap), port.Entry{Kind: port.Deposit, Token: dai, Who: bob, Account: ann.Account(), Amount: 5})
		for _, asset := range []bank.Asset{usdc, "dai@1"} {
			all = append(all, apptest.Query[bank.Supply](w.port, bank.QueryAssetSupply, bank.SupplyQuestion{Asset: asset}).Supply)
		}
		return all
	}
	w.enter(capOf(token, "usdc", 4*dailyCap), capOf(dai, "dai", 50))
	w.wait(week - time.Minute)
	require.Equal(t, []uint64{0, 0}, supplies())
	status := apptest.Query[port.Status](w.port, port.QueryPort, nil)
	require.Len(t, status.Raises, 2)
	require.WithinDuration(t, apptest.Start.Add(week), status.Raises[0].From, time.Minute)
	w.wait(2 * time.Minute)
	require.Equal(t, []uint64{3 * dailyCap, 5}, supplies())
	require.Empty(t, apptest.Query[port.Status](w.port, port.QueryPort, nil).Raises)

	// A lower cap counts at once and ends a raise. Neither it nor a closing opens a short way back up.
	w.enter(capOf(token, "usdc", 9*dailyCap), capOf(token, "usdc", dailyCap), port.Entry{Kind: port.Closed}, capOf(dai, "dai", 1), capOf(dai, "dai", 50))
	w.wait(week - time.Minute)
	require.Equal(t, []uint64{3 * dailyCap, 5}, supplies())
	w.wait(2 * time.Minute)
	require.Equal(t, []uint64{3 * dailyCap, 10}, supplies())
	require.Len(t, w.state().Withdrawals, 5, "each deposit that was not credited goes back")
}

func TestOtherChainsAssetsLeaveAPausedOrClosedPort(t *testing.T) {
	w := newWorld(t)
	w.bringGold(10)
	w.wait(7 * time.Hour)
	w.moveGold(false, 1).MustCommit()
	w.enter(port.Entry{Kind: port.Closed})
	w.moveGold(false, 9).MustCommit()
}

func TestADepositToAPaddedAddressGoesBack(t *testing.T) {
	w := newWorld(t)
	w.enter(deposit(app.Account(append(make([]byte, 12), ann[:]...)), 1), deposit(app.Account(append(ann[:], make([]byte, 12)...)), 2))
	sheet := w.state()
	require.Empty(t, sheet.Exits)
	require.Len(t, sheet.Withdrawals, 2)
}

func TestTheRemovalOfAnOwnerReachesTheExitAtOnce(t *testing.T) {
	w, next, plain, thief := newWorld(t), apptest.Account("next"), apptest.Account("plain"), port.Address{0x66}
	setExit := func(account, key app.Account, to port.Address) {
		w.submit(w.port.Call(key, port.CallSetExit, port.ExitAddress{Address: to}).For(account)).MustCommit()
	}
	exit := func(to port.Address, amount uint64) ethereum.Leaf {
		return ethereum.Leaf{Token: token, To: to, Amount: amount}
	}

	// A wallet is replaced while its account is empty, a thief names an exit with a first key, and another with a further one.
	w.changeKeys(ann.Account(), ann.Account(), only(next))
	setExit(plain, plain, thief)
	w.changeKeys(plain, plain, only(next))
	w.changeKeys(bob.Account(), bob.Account(), app.KeyChange{Add: []app.Grant{{Key: next, Role: app.OwnerKey}}})
	setExit(bob.Account(), next, thief)
	w.changeKeys(bob.Account(), bob.Account(), app.KeyChange{Remove: []app.Account{next}})
	w.enter(deposit(ann.Account(), 1), deposit(plain, 20), deposit(bob.Account(), 300))
	require.Equal(t, []ethereum.Leaf{exit(port.Address{}, 21), exit(bob, 300)}, w.state().Exits)

	// A change that removes no owner keeps the exit.
	setExit(ann.Account(), next, ann)
	w.changeKeys(ann.Account(), next, app.KeyChange{Add: []app.Grant{{Key: plain, Role: app.RecoveryKey}}})
	w.changeKeys(bob.Account(), bob.Account(), only(next))
	require.Equal(t, []ethereum.Leaf{exit(port.Address{}, 320), exit(ann, 1)}, w.state().Exits)
}

// meter notes how far a call grows the state beyond what a full one would let it.
type meter struct {
	app.Host
	excess int
}

func (m *meter) AllowGrowth(bytes uint16, _ bool) { m.excess -= int(bytes) }

func (m *meter) Set(key string, value []byte) {
	size := func(value []byte) int { return min(len(value), 1)*(len(key)+app.StateBytesPerKey) + len(value) }
	m.excess += size(value) - size(m.Get(key))
	m.Host.Set(key, value)
}

func TestAFullStateKeepsNoExitInPlace(t *testing.T) {
	a, state, next := port.New(), resolve.Map{}, apptest.Account("next")
	run := func(signer app.Account, method string, args any) (excess int, _ []app.Event) {
		text, err := json.Marshal(args)
		require.NoError(t, err)
		overlay := resolve.NewOverlay(state)
		host := &meter{Host: overlay}
		result := a.DecodeCall(method, text).Run(host, app.Invocation{Chain: 1, Signer: signer, Inherits: true})
		require.Nil(t, result.Err)
		state.Apply(overlay.Writes())
		return host.excess, result.Events
	}
	run(app.Account{}, authority.Inherit, authority.Bequest{Total: 1, Heirs: []authority.Heirs{{Account: bob.Account(), Owners: []app.Account{next}}}})
	for method, args := range map[string]any{app.SetKeysCall: only(next), port.CallReview: bank.Holder{Account: bob.Account()}} {
		excess, events := run(ann.Account(), method, args)
		require.LessOrEqual(t, excess, 0, method)
		require.Len(t, events, 1, method)
	}
}

func TestOneUsersRoundTripLeavesTheCapToOthers(t *testing.T) {
	w := newWorld(t)
	w.enter(deposit(bob.Account(), dailyCap))
	w.withdraw(bob.Account(), dailyCap, 0).MustCommit()
	w.enter(deposit(ann.Account(), 1000))
	var broken error
	if w.balance(ann.Account()) == 0 {
		broken = errors.New("the deposit has gone back, though the port holds nothing")
	}
	knownbug.Shows(t, broken)
}

func TestOneUsersRoundTripsLeaveOthersRoomInTheCap(t *testing.T) {
	w := newWorld(t)
	w.enter(deposit(bob.Account(), dailyCap))
	w.withdraw(bob.Account(), dailyCap, 0).MustCommit()
	w.enter(deposit(ann.Account(), dailyCap/100))
	var broken error
	if w.balance(ann.Account()) == 0 {
		broken = errors.New("a deposit went back, though the port holds no more than before")
	}
	knownbug.Shows(t, broken)
}

func TestStolenKeysStayWithinTheCapThoughTheOtherWardensReportTheTruth(t *testing.T) {
	w := newWorld(t)
	w.enter(capOf(token, "usdc", 100*dailyCap))
	w.witness(wardens, w.next-1, deposit(bob.Account(), 1)) // which Ethereum has in that place
	w.wait(week + time.Minute)
	w.enter(deposit(ann.Account(), 100*dailyCap))
	var broken error
	if w.balance(ann.Account()) > dailyCap {
		broken = errors.New("a false raise of the cap has come to count")
	}
	knownbug.Shows(t, broken)
}
