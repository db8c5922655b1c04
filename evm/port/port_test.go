package port_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/books"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

const usdc, dailyCap = bank.Asset("usdc@1"), 1_000_000

var (
	token, contract = port.Address{0xaa}, port.Address{0xcc}
	wardens         = []port.Address{{1}, {2}, {3}, {4}, {5}, {6}, {7}}
	ann, bob        = port.Address{0xa1}, port.Address{0xb0}
)

// world is a port beside one other chain, with books that follow it.
type world struct {
	*apptest.Network
	t           *testing.T
	port, other *apptest.Chain
	books       *books.Books
	sheet       *books.Sheet
	next, ids   uint64
	now         time.Time
}

func newWorld(t *testing.T) *world { return newWorldUnder(t, wire.NewestRules) }

func newWorldUnder(t *testing.T, rules wire.Rules) *world {
	w := newEmptyWorld(t, rules)
	w.enter(port.Entry{Kind: port.Token, Token: token, Symbol: "usdc", Amount: dailyCap})
	w.state()
	return w
}

// newEmptyWorld has a port that has taken no entry.
func newEmptyWorld(t *testing.T, rules wire.Rules, heirs ...authority.Heirs) *world {
	w := &world{Network: apptest.New(t), t: t, books: books.New(), next: 1, now: apptest.Start}
	data, err := json.Marshal(map[string]any{"version": 1, "app": port.Setting{
		EthereumID: 1, Contract: contract, Wardens: wardens, Threshold: 5, PauseSeconds: 6 * 3600,
	}})
	require.NoError(t, err)
	w.port, w.other = w.Add("port", port.New().Under(rules), authority.WithHeirs(data, heirs)), w.Add("other", payments.New().Under(rules), fmt.Appendf(nil,
		`{"version":1,"assets":[{"symbol":"gold","issuer":%q}]}`, bob.Account()))
	return w
}

// submit takes the port's leg first.
func (w *world) submit(legs ...apptest.Leg) *apptest.Outcome {
	o := w.Run(w.Discover(apptest.Bundle{Legs: legs}))
	w.apply(o)
	return o
}

func (w *world) apply(o *apptest.Outcome) {
	if w.ids++; o.Err == nil {
		require.NoError(w.t, w.books.Apply(common.Hash{1, byte(w.ids >> 8), byte(w.ids)}, o.Legs[0].Events, func() (err error) {
			w.sheet, err = w.books.Sheet()
			return err
		}))
	}
}

func (w *world) witness(by []port.Address, from uint64, entries ...port.Entry) {
	for _, warden := range by {
		w.submit(w.port.Call(warden.Account(), port.CallWitness, port.Testimony{From: from, Entries: entries})).MustCommit()
	}
}

func (w *world) enter(entries ...port.Entry) {
	w.witness(wardens[:5], w.next, entries...)
	w.next += uint64(len(entries))
	require.Equal(w.t, w.next-1, w.books.Entries)
}

// state has a statement accepted, and returns the next.
func (w *world) state() *books.Sheet {
	w.enter(port.Entry{Kind: port.Accepted, Amount: w.books.Number, Time: uint64(w.now.Unix())})
	return w.sheet
}

func (w *world) wait(d time.Duration) {
	w.Advance(d)
	w.now = w.now.Add(d)
}

func deposit(to app.Account, amount uint64) port.Entry {
	return port.Entry{Kind: port.Deposit, Token: token, Who: bob, Account: to, Amount: amount}
}

func (w *world) balance(account app.Account) uint64 {
	return apptest.Query[bank.AssetBalance](w.port, bank.QueryAssetBalance, bank.AssetHolder{Asset: usdc, Account: account}).Balance
}

func (w *world) withdraw(from app.Account, amount, tip uint64) *apptest.Outcome {
	return w.submit(w.port.Call(from, port.CallWithdraw, port.Withdrawal{Asset: usdc, Amount: amount, Tip: tip, To: ann}))
}

func TestADepositIsMintedOnceWhenFiveWardensAgree(t *testing.T) {
	w, honest := newWorld(t), deposit(ann.Account(), 100)
	w.witness(wardens[5:], w.next, deposit(bob.Account(), 100))
	for range 2 {
		w.witness(wardens[:4], w.next, honest)
	}
	w.witness(wardens[4:5], w.next+1, honest)
	w.submit(w.port.Call(ann.Account(), port.CallWitness, port.Testimony{From: w.next, Entries: []port.Entry{honest}})).MustFail(port.ErrNotWarden)
	lookalike := app.Account{5}
	w.submit(w.port.Call(lookalike, port.CallWitness, port.Testimony{From: w.next, Entries: []port.Entry{honest}})).MustFail(port.ErrNotWarden)
	require.Zero(t, w.balance(ann.Account()))

	for range 2 {
		w.witness(wardens, w.next, honest)
	}
	require.Equal(t, []uint64{100, 0}, []uint64{w.balance(ann.Account()), w.balance(bob.Account())})
}

func TestOnlyEntriesMakeMoney(t *testing.T) {
	w := newWorld(t)
	for _, signer := range []app.Account{wardens[0].Account(), ann.Account()} {
		w.submit(w.port.Call(signer, bank.CallAssetMint, bank.Mint{Asset: usdc, To: signer, Amount: 1})).MustFail(bank.ErrNotIssuer)
		w.submit(w.port.Call(signer, bank.CallAssetCreate, bank.Creation{Symbol: "usdt"})).MustFail(bank.ErrNotCreator)
	}
	_, err := apptest.NewSerial(port.New(), 1, []byte(`{"version":1,"assets":[{"symbol":"usdc","issuer":"`+ann.Account().String()+`"}]}`))
	require.ErrorContains(t, err, "nobody else can make money")
}

func TestEntriesAfterAChangeOfWardensNeedTheNewOnes(t *testing.T) {
	w, successors := newWorld(t), []port.Address{{8}, {9}, {10}}
	entries := []port.Entry{{Kind: port.Wardens, Wardens: successors, Amount: 2}, deposit(ann.Account(), 100)}
	w.witness(wardens[:5], w.next, entries...)
	require.Zero(t, w.balance(ann.Account()))
	w.witness(successors[:2], w.next+1, entries[1])
	require.EqualValues(t, 100, w.balance(ann.Account()))
}

func TestTheLargestTestimoniesFitACall(t *testing.T) {
	w := newWorld(t)
	var many []port.Address
	var deposits, changes []port.Entry
	for i := range byte(16) {
		many = append(many, port.Address{i + 1})
	}
	for i := range byte(port.MaxEntries) {
		deposits = append(deposits, deposit(port.Address{1, i}.Account(), 1))
		changes = append(changes, port.Entry{Kind: port.Wardens, Wardens: many, Amount: 9, BlockNumber: 1 << 63, Time: 1 << 63})
	}
	w.enter(deposits...)
	w.enter(changes[0])
	w.witness(many[:9], w.next, changes...)
	require.Equal(t, w.next-1+port.MaxEntries, w.books.Entries)
}

func TestADepositPastTheDailyCapGoesBackToItsSender(t *testing.T) {
	w := newWorld(t)
	w.enter(deposit(ann.Account(), dailyCap), deposit(ann.Account(), 1000))
	returned := ethereum.Leaf{ID: common.Hash{31: byte(w.next - 1)}, Token: token, To: bob, Amount: 1000}
	w.wait(6 * time.Hour)
	w.enter(deposit(ann.Account(), dailyCap/4))
	require.Equal(t, []ethereum.Leaf{returned}, w.state().Withdrawals)
	require.EqualValues(t, dailyCap+dailyCap/4, w.balance(ann.Account()))
	w.withdraw(ann.Account(), dailyCap, 1).MustFail(port.ErrOverCap)
	w.withdraw(ann.Account(), 2, 1<<64-1).MustFail(port.ErrOverCap)
	w.withdraw(ann.Account(), dailyCap-1, 1).MustCommit()
}

func TestAssetsStandStillWithoutStatements(t *testing.T) {
	w := newWorld(t)
	w.enter(deposit(ann.Account(), 100))
	pay := func() *apptest.Outcome {
		return w.submit(w.port.Call(ann.Account(), bank.CallAssetTransfer, bank.AssetPayment{Asset: usdc, To: bob.Account(), Amount: 1}))
	}
	w.wait(6*time.Hour + time.Minute)
	w.enter(port.Entry{Kind: port.Dropped, Amount: 1, Time: uint64(w.now.Unix())}, port.Entry{Kind: port.Accepted, Amount: 2, Time: uint64(apptest.Start.Unix())})
	pay().MustFail(port.ErrPaused)
	w.withdraw(ann.Account(), 1, 0).MustFail(port.ErrPaused)
	w.state()
	pay().MustCommit()
	w.enter(port.Entry{Kind: port.Closed})
	pay().MustFail(port.ErrClosed)
}

func TestEachHoldingHasOneExit(t *testing.T) {
	w, plain, robbed, chosen, receiver := newWorld(t), apptest.Account("plain"), port.Address{0xdd}, port.Address{0xe1}, port.Address{0xe2}
	w.enter(deposit(ann.Account(), 1000), deposit(bob.Account(), 20), deposit(plain, 3), deposit(robbed.Account(), 4))
	w.submit(w.port.Call(bob.Account(), port.CallSetExit, port.ExitAddress{Address: chosen})).MustCommit()
	w.ChangeKeys(robbed.Account(), robbed.Account(), app.KeyChange{RemoveAll: true, Add: []app.Grant{{Key: plain, Role: app.OwnerKey}}}, w.port).MustCommit()
	for _, account := range []app.Account{ann.Account(), bob.Account(), robbed.Account()} {
		w.submit(w.port.Call(plain, port.CallReview, bank.Holder{Account: account})).MustCommit()
	}
	// A further key pays from ann's account, and not from its own.
	w.ChangeKeys(ann.Account(), ann.Account(), app.KeyChange{Add: []app.Grant{{Key: plain, Role: app.OwnerKey}}}, w.port).MustCommit()
	w.submit(
		w.port.Call(plain, bank.CallAssetSend, bank.AssetFlow{Asset: usdc, Send: []bank.Remittance{{Chain: w.other.ID, Amount: 100}}}).For(ann.Account()),
		w.other.Call(ann.Account(), bank.CallAssetReceive, bank.AssetFlow{Asset: usdc, Receive: []bank.Remittance{{Chain: w.port.ID, Amount: 100}}}),
	).MustCommit()
	exit := func(to port.Address, amount uint64) ethereum.Leaf {
		return ethereum.Leaf{Token: token, To: to, Amount: amount}
	}
	require.Equal(t, []ethereum.Leaf{exit(port.Address{}, 107), exit(ann, 900), exit(chosen, 20)}, w.state().Exits)
	w.enter(port.Entry{Kind: port.Receiver, Who: receiver, Amount: uint64(w.other.ID)})
	require.Equal(t, []ethereum.Leaf{exit(port.Address{}, 7), exit(ann, 900), exit(chosen, 20), exit(receiver, 100)}, w.state().Exits)
}

func TestTheBooksMatchTheChainAfterAnyCalls(t *testing.T) {
	w, random, users := newWorld(t), rand.New(rand.NewPCG(1, 2)), []port.Address{ann, bob, {0xc1}}
	var deposited, withdrawn uint64
	for range 400 {
		from, to, amount := users[random.IntN(3)].Account(), users[random.IntN(3)].Account(), random.Uint64N(300)
		out := bank.AssetFlow{Asset: usdc, Send: []bank.Remittance{{Chain: w.other.ID, To: to, Amount: amount}}}
		in := bank.AssetFlow{Asset: usdc, Receive: []bank.Remittance{{Chain: w.port.ID, To: to, Amount: amount}}}
		switch random.IntN(5) {
		case 0:
			deposited += amount + 1
			w.enter(deposit(to, amount+1))
		case 1:
			w.submit(w.port.Call(from, bank.CallAssetTransfer, bank.AssetPayment{Asset: usdc, To: to, Amount: amount}))
		case 2:
			w.submit(w.port.Call(from, bank.CallAssetSend, out), w.other.Call(from, bank.CallAssetReceive, in))
		case 3:
			out.Send[0].Chain, in.Receive[0].Chain = w.port.ID, w.other.ID
			half := port.Withdrawal{Asset: usdc, Amount: amount/2 + 1, To: ann}
			leg := w.port.Call(from, bank.CallAssetReceive, in).Then(port.CallWithdraw, half).Then(port.CallWithdraw, half)
			if w.submit(leg, w.other.Call(from, bank.CallAssetSend, out)).Err == nil {
				withdrawn += 2 * half.Amount
			}
		case 4:
			if w.withdraw(from, amount, 2).Err == nil {
				withdrawn += amount + 2
			}
		}
	}
	sheet, exits, hashes := w.state(), map[port.Address]uint64{}, map[common.Hash]bool{}
	for _, leaf := range sheet.Exits {
		exits[leaf.To] = leaf.Amount
	}
	for _, user := range users {
		require.Equal(t, w.balance(user.Account()), exits[user])
	}
	supply := apptest.Query[bank.Supply](w.port, bank.QueryAssetSupply, bank.SupplyQuestion{Asset: usdc, Chains: []app.ChainID{w.other.ID}})
	require.Equal(t, []uint64{deposited - withdrawn, exits[port.Address{}]}, []uint64{supply.Supply, supply.Abroad[0]})
	for _, leaf := range sheet.Withdrawals {
		withdrawn, hashes[leaf.Hash(false)] = withdrawn-leaf.Amount-leaf.Tip, true
	}
	require.Zero(t, withdrawn)
	require.Greater(t, len(hashes), 50)
	require.Len(t, hashes, len(sheet.Withdrawals), "the contract pays equal leaves only once")
}

func TestBooksRefuseAHistoryThatMakesMoney(t *testing.T) {
	for name, data := range map[string]any{
		bank.EventAssetTransfer: map[string]any{"asset": usdc, "from": bob.Account(), "to": ann.Account(), "amount": 1},
		bank.EventAssetMint:     bank.Mint{Asset: usdc, To: bob.Account(), Amount: 1},
		bank.EventAssetReceive:  map[string]any{"asset": usdc, "chain": 2, "to": bob.Account(), "amount": 1},
		port.EventWithdraw:      port.Withdrawal{Asset: usdc, To: bob, Amount: 1},
		port.EventEntry:         port.Taken{Number: 3, Entry: deposit(bob.Account(), 1)},
	} {
		w := newWorld(t)
		w.enter(deposit(ann.Account(), 100))
		text, err := json.Marshal(data)
		require.NoError(t, err)
		if err = w.books.Apply(common.Hash{}, []app.Event{{Name: name, Data: text}}, nil); err == nil {
			_, err = w.books.Sheet()
		}
		require.ErrorIs(t, err, books.ErrUnsound, name)
	}
}

func TestAMistypedAddressIsRefused(t *testing.T) {
	var a port.Address
	require.NoError(t, a.UnmarshalText([]byte("0x70997970C51812dc3A010C7d01b50e0d17dc79C8")))
	require.NoError(t, a.UnmarshalText([]byte("0x70997970c51812dc3a010c7d01b50e0d17dc79c8")))
	require.ErrorContains(t, a.UnmarshalText([]byte("0x70997970C51812dc3A010C7d01b50e0d17dc79C9")), "checksum")
	require.ErrorContains(t, a.UnmarshalText([]byte("70997970c51812dc3a010c7d01b50e0d17dc79c8")), "0x and 40")
}

func (w *world) inherit(account, key app.Account) *apptest.Outcome {
	bequest := authority.Bequest{Total: 1, Heirs: []authority.Heirs{{Account: account, Owners: []app.Account{key}}}}
	return w.submit(w.port.Call(app.Account{}, authority.Inherit, bequest)) // in tests that is the chain's owner
}

func TestTheChainsOwnerCannotNameTheKeysOfAPortThatIsInUse(t *testing.T) {
	w, thief := newWorld(t), apptest.Account("thief")
	w.enter(deposit(ann.Account(), 100))
	refused := w.inherit(ann.Account(), thief)
	refused.MustFail(app.ErrNotAuthorized)
	require.ErrorContains(t, refused.Err, "before it takes its first entry")
	w.submit(w.port.Call(thief, port.CallWithdraw, port.Withdrawal{Asset: usdc, Amount: 100, To: bob}).For(ann.Account())).MustFail(app.ErrNotAuthorized)
}

func TestInheritedKeysActNeitherAsWardensNorAsTheIssuer(t *testing.T) {
	thief, issuer := apptest.Account("thief"), app.Account(sha256.Sum256([]byte("harborline/port/issuer/1")))
	var heirs []authority.Heirs
	for _, account := range []app.Account{wardens[6].Account(), issuer, ann.Account()} {
		heirs = append(heirs, authority.Heirs{Account: account, Owners: []app.Account{thief}})
	}
	w := newEmptyWorld(t, wire.NewestRules, heirs...)
	w.enter(port.Entry{Kind: port.Token, Token: token, Symbol: "usdc", Amount: dailyCap})
	w.state()
	require.Equal(t, issuer, apptest.Query[bank.Supply](w.port, bank.QueryAssetSupply, bank.SupplyQuestion{Asset: usdc}).Issuer)
	testimony := port.Testimony{From: w.next, Entries: []port.Entry{deposit(thief, 1)}}
	w.submit(w.port.Call(thief, port.CallWitness, testimony).For(wardens[6].Account())).MustFail(port.ErrNotWarden)
	w.submit(w.port.Call(thief, bank.CallAssetMint, bank.Mint{Asset: usdc, To: thief, Amount: 1}).For(issuer)).MustFail(bank.ErrNotIssuer)
	w.submit(w.port.Call(thief, bank.CallAssetFreeze, bank.Freeze{Asset: usdc, Account: bob.Account()}).For(issuer)).MustFail(bank.ErrNotIssuer)
}

// Calls are free, and every statement has every withdrawal so far.
func TestDustCannotFillTheStatements(t *testing.T) {
	w := newWorld(t)
	w.enter(port.Entry{Kind: port.Token, Token: token, Symbol: "usdc", Amount: 500_000_000_000}, deposit(ann.Account(), 1_000_000))
	w.wait(week)
	w.state()
	w.withdraw(ann.Account(), 1, 0).MustFail(port.ErrTooSmall)
	w.withdraw(ann.Account(), 499_998, 1).MustFail(port.ErrTooSmall)
	w.withdraw(ann.Account(), 499_999, 1).MustCommit()
}

func TestTheBooksFollowOpenAmountsAndErrands(t *testing.T) {
	w := newWorld(t)
	home := bank.New("home", 1, bank.Extension{})
	party := app.PartyAccount(3, "fund")
	out := bank.AssetFlow{Asset: usdc, Send: []bank.Remittance{{Chain: w.other.ID, Amount: 30}}}
	in := bank.AssetFlow{Asset: usdc, Receive: []bank.Remittance{{Chain: w.port.ID, Amount: 30}}}
	app.Call(home, "pay", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		leg := app.On(w.port.ID, bank.CallAssetSend, out).Then(port.CallWithdraw, port.Withdrawal{Asset: usdc, Amount: 20, To: bob})
		return app.None{}, ctx.PlaceErrand(app.Errand{Party: "fund", Within: time.Minute, Legs: []app.ErrandLeg{leg, app.On(w.other.ID, bank.CallAssetReceive, in)}})
	})
	fund := w.Add("home", home, []byte(`{"version":1}`))
	w.enter(deposit(party, 100), deposit(ann.Account(), 7))
	w.Submit(fund.Call(bob.Account(), "pay", app.None{})).MustCommit()
	for _, o := range w.Carry() {
		o.MustCommit()
		o.Legs = slices.DeleteFunc(o.Legs, func(leg apptest.LegOutcome) bool { // only the port's leg withdraws
			return !slices.ContainsFunc(leg.Events, func(e app.Event) bool { return e.Name == port.EventWithdraw })
		})
		w.apply(o)
	}
	for range 2 { // the second sends nothing
		o := w.Run(w.Discover(apptest.Bundle{Amounts: []app.OpenAmount{{Name: "all", Setter: w.port.ID, Max: 50}}, Legs: []apptest.Leg{
			w.port.Call(ann.Account(), bank.CallAssetSend, bank.AssetFlow{Asset: usdc, Send: []bank.Remittance{{Chain: w.other.ID, Open: "all", All: true}}}),
			w.other.Call(ann.Account(), bank.CallAssetReceive, bank.AssetFlow{Asset: usdc, Receive: []bank.Remittance{{Chain: w.port.ID, Open: "all"}}}),
		}}))
		o.MustCommit()
		w.apply(o)
	}
	o := w.Run(w.Discover(apptest.Bundle{Amounts: []app.OpenAmount{{Name: "all", Setter: w.other.ID, Max: 20}}, Legs: []apptest.Leg{
		w.port.Call(ann.Account(), bank.CallAssetReceive, bank.AssetFlow{Asset: usdc, Receive: []bank.Remittance{{Chain: w.other.ID, Open: "all"}}}),
		w.other.Call(ann.Account(), bank.CallAssetSend, bank.AssetFlow{Asset: usdc, Send: []bank.Remittance{{Chain: w.port.ID, Open: "all", All: true}}}),
	}}))
	o.MustCommit()
	w.apply(o)
	sheet := w.state()
	require.Equal(t, []ethereum.Leaf{{Token: token, Amount: 80}, {Token: token, To: ann, Amount: 7}}, sheet.Exits)
	require.Len(t, sheet.Withdrawals, 1)
}
