package bank

import (
	"errors"
	"strconv"
	"strings"

	"harborline.example/harborline/app"
)

// Asset names a kind of value besides the bank's own unit, as "usd@2": a symbol, and the number of its home chain.
//
// Only the home knows the issuer and makes the asset. Any other chain exchanges it with the home alone, which takes back no more
// than it sent there. So assets need no trust: a dishonest chain endangers only its own assets, and what was sent to it.
//
// All of an asset is in accounts. An application that holds some gives it to an account without a key, and uses Move. The
// exceptions are a chain whose Unit it is, and an application without a bank, which uses ReceivePayment.
type Asset string

// MaxSymbolBytes bounds a symbol, which has lower-case letters, digits and underscores.
const MaxSymbolBytes = 16

// Refusals that concern assets.
var (
	ErrFrozen       = app.NewError("frozen", "the issuer has frozen the account's holding of this asset")
	ErrNotFromHome  = app.NewError("not_via_home", "an asset moves only to and from its home chain")
	errAssetUnnamed = app.ErrBadArguments.Withf(
		"an asset is named as usd@2: up to %d lower-case letters, digits and underscores, and its home chain's number", MaxSymbolBytes)
)

type holding struct {
	Asset   Asset
	Account app.Account
}

type assetOn struct {
	Asset Asset
	Chain app.ChainID
}

// These names have a prefix, so that they take none from a program that is older than they are.
var (
	holdings = app.NewCounters[holding]("bank.holding")
	// present is the sum of the chain's holdings.
	present = app.NewCounters[Asset]("bank.present")
	// abroad is, on the home, what each other chain has.
	abroad = app.NewCounters[assetOn]("bank.abroad")
	// frozen is full for a frozen holding, and otherwise zero. A payment tests that by adding to it, since a read is more than a
	// contended chain allows a prepared leg.
	frozen = app.NewCounters[holding]("bank.frozen")
)

// NewAsset returns the name of the asset that has a symbol on its home chain.
func NewAsset(symbol string, home app.ChainID) Asset {
	return Asset(symbol + "@" + strconv.FormatUint(uint64(home), 10))
}

// Home is the chain that makes the asset. It fails with app.ErrBadArguments unless the name is well formed.
func (a Asset) Home() (app.ChainID, error) {
	symbol, number, _ := strings.Cut(string(a), "@")
	home, err := strconv.ParseUint(number, 10, 32)
	if err != nil || number[0] == '0' || symbol == "" || len(symbol) > MaxSymbolBytes ||
		strings.Trim(symbol, "abcdefghijklmnopqrstuvwxyz0123456789_") != "" {
		return 0, errAssetUnnamed
	}
	return app.ChainID(home), nil
}

// Balance reads what an account has on this chain, frozen or not.
func (a Asset) Balance(r app.Reader, account app.Account) uint64 {
	if a.isUnit(r) {
		return Balances.Get(r, account)
	}
	return holdings.Get(r, holding{a, account})
}

// Pay moves some of the signer's holding to another account.
func (a Asset) Pay(ctx *app.Context, to app.Account, amount uint64) error {
	return a.Move(ctx, ctx.Signer(), to, app.Fixed(amount))
}

// Move is Pay from any account, with an EventAssetTransfer. The caller must have checked that the signer may spend from it.
func (a Asset) Move(ctx *app.Context, from, to app.Account, amount app.Amount) error {
	if _, err := a.Home(); err != nil {
		return err
	}
	if err := CheckRecipient(to); err != nil {
		return err
	}
	if a.isUnit(ctx) {
		if ctx.PayTo(ctx.Chain(), to, func() error { return Balances.TakeAmount(ctx, from, amount) }) != nil {
			return a.tooLittle(amount)
		}
		ctx.EmitUnlessZero(amount, EventAssetTransfer, assetTransfer{a, from, to, amount})
		return Balances.AddAmount(ctx, to, amount)
	}
	if err := ctx.PayTo(ctx.Chain(), to, func() error { return a.spend(ctx, from, amount) }); err != nil {
		return err
	}
	ctx.EmitUnlessZero(amount, EventAssetTransfer, assetTransfer{a, from, to, amount})
	return holdings.AddAmount(ctx, holding{a, to}, amount)
}

func (a Asset) spend(ctx *app.Context, from app.Account, amount app.Amount) error {
	h := holding{a, from}
	if frozen.Add(ctx, h, 1) != nil || frozen.TakeUncapped(ctx, h, 1) != nil {
		return ErrFrozen
	}
	if err := a.take(ctx, from, amount); err != nil {
		return err
	}
	if from == ctx.Signer() {
		ctx.CountSpendingOf(string(a), amount)
	}
	return nil
}

func (a Asset) take(ctx *app.Context, from app.Account, amount app.Amount) error {
	if holdings.TakeAmountUncapped(ctx, holding{a, from}, amount) != nil {
		return a.tooLittle(amount)
	}
	return nil
}

func (a Asset) tooLittle(amount app.Amount) error {
	return app.ErrInsufficient.Withf("the account has too little of %s%s", a, boundNote(amount))
}

// credit adds what is new to this chain.
func (a Asset) credit(ctx *app.Context, to app.Account, amount app.Amount) error {
	return errors.Join(holdings.AddAmount(ctx, holding{a, to}, amount), present.AddAmount(ctx, a, amount))
}

// route checks that the asset may move between this chain and another.
func (a Asset) route(ctx *app.Context, other app.ChainID) (atHome bool, _ error) {
	home, err := a.Home()
	if err == nil && home != ctx.Chain() && home != other {
		err = ErrNotFromHome.Withf("%s moves only to and from chain %d: add a leg there that receives it and sends it on", a, home)
	}
	return home == ctx.Chain(), err
}

// depart is the sending end of a payment between chains.
func (a Asset) depart(ctx *app.Context, to app.ChainID, n note, amount app.Amount) error {
	atHome, err := a.route(ctx, to)
	if err != nil {
		return err
	}
	if err := ctx.PayTo(to, n.To, func() error { return a.spend(ctx, ctx.Signer(), amount) }); err != nil {
		return err
	}
	ctx.EmitUnlessZero(amount, EventAssetSend, assetMove{a, to, n.To, amount})
	if err := present.TakeAmount(ctx, a, amount); err != nil || !atHome {
		return err
	}
	return abroad.AddAmount(ctx, assetOn{a, to}, amount)
}

// arrive is the receiving end. claimed is as for claim.
func (a Asset) arrive(ctx *app.Context, from app.ChainID, n note, amount app.Amount, claimed *uint64) error {
	atHome, err := a.route(ctx, from)
	switch {
	case err != nil:
	case atHome:
		err = a.recall(ctx, from, amount)
	default:
		err = claim(ctx, amount, claimed)
	}
	if err != nil {
		return err
	}
	ctx.EmitUnlessZero(amount, EventAssetReceive, assetMove{a, from, n.To, amount})
	return a.credit(ctx, n.To, amount)
}

func (a Asset) recall(ctx *app.Context, from app.ChainID, amount app.Amount) error {
	if abroad.TakeAmount(ctx, assetOn{a, from}, amount) != nil {
		return ErrUntrusted.Withf("chain %d may return only as much of %s as was sent to it%s", from, a, boundNote(amount))
	}
	return nil
}

// AssetPayment is the arguments of CallAssetTransfer.
type AssetPayment struct {
	Asset  Asset       `json:"asset" doc:"such as usd@2"`
	To     app.Account `json:"to"`
	Amount uint64      `json:"amount"`
}

// AssetFlow is a Flow of one asset. No application's own call takes one, so none can mistake it for the bank's own unit.
type AssetFlow struct {
	Asset   Asset        `json:"asset" doc:"such as usd@2"`
	Receive []Remittance `json:"receive,omitempty" doc:"credited first"`
	Send    []Remittance `json:"send,omitempty" doc:"then taken from the signer's holding"`
}

func (f AssetFlow) run(ctx *app.Context) error {
	if _, err := f.Asset.Home(); err != nil {
		return err
	} else if f.Asset.isUnit(ctx) {
		f.Asset = ownUnit
	}
	if err := receive(ctx, f.Asset, f.Receive); err != nil {
		return err
	}
	return send(ctx, f.Asset, f.Send)
}

// AssetHolder asks about one account's holding.
type AssetHolder struct {
	Asset   Asset       `json:"asset" doc:"such as usd@2"`
	Account app.Account `json:"account"`
}

// AssetBalance answers QueryAssetBalance.
type AssetBalance struct {
	Balance uint64 `json:"balance"`
	Frozen  bool   `json:"frozen,omitempty"`
}

func assetBalance(view *app.View, h AssetHolder) (AssetBalance, error) {
	if _, err := h.Asset.Home(); err != nil {
		return AssetBalance{}, err
	}
	return AssetBalance{h.Asset.Balance(view, h.Account), frozen.Get(view, holding(h)) > 0}, nil
}

// Names of the calls and queries for assets. Each call has an event of the same name.
const (
	CallAssetCreate     = "asset_create"    // Creation
	CallAssetMint       = "asset_mint"      // Mint
	CallAssetBurn       = "asset_burn"      // Burn
	CallAssetFreeze     = "asset_freeze"    // Freeze
	CallAssetTransfer   = "asset_transfer"  // AssetPayment
	CallAssetSend       = "asset_send"      // AssetFlow
	CallAssetReceive    = "asset_receive"   // AssetFlow
	QueryAssetBalance   = "asset_balance"   // AssetHolder
	QueryAssetSupply    = "asset_supply"    // SupplyQuestion
	QueryAssetReference = "asset_reference" // Reference
)

func (e Extension) declareAssets(a *app.Application) {
	a.ReserveMessages(isAssetMessage)
	app.Call(a, CallAssetCreate, "Makes a new asset, whose home is this chain. Only the genesis' first account and its issuers may.", create)
	declareAction[Mint](a, e, CallAssetMint, "Makes more of an asset. Only its issuer may, on its home chain.")
	declareAction[Burn](a, e, CallAssetBurn, "Destroys some of the issuer's own holding, or of a frozen one.")
	declareAction[Freeze](a, e, CallAssetFreeze, "Keeps an account from spending an asset, or lifts that. Only the issuer may.")
	declareAction[AssetPayment](a, e, CallAssetTransfer, "Pays an account on this chain in an asset.")
	declareAction[AssetFlow](a, e, CallAssetSend, "Sends an asset to other legs of the bundle.")
	declareAction[AssetFlow](a, e, CallAssetReceive, "Receives an asset from other legs of the bundle.")
	app.SteadyQuery(a, QueryAssetBalance, "Returns what an account has of an asset.", assetBalance)
	app.Query(a, QueryAssetSupply, "Returns an asset's issuer, and how much of it there is.", supplyOf)
	app.Query(a, QueryAssetReference, "Returns the mint and the burn that have used a reference.", lookUpReference)
}

func (p AssetPayment) run(ctx *app.Context) error { return p.Asset.Pay(ctx, p.To, p.Amount) }

// action is the arguments of a call on one asset.
type action interface {
	run(*app.Context) error
	asset() Asset
}

func (m Mint) asset() Asset         { return m.Asset }
func (b Burn) asset() Asset         { return b.Asset }
func (f Freeze) asset() Asset       { return f.Asset }
func (p AssetPayment) asset() Asset { return p.Asset }
func (f AssetFlow) asset() Asset    { return f.Asset }

// declareAction declares a call without a result.
func declareAction[A action](a *app.Application, e Extension, name, doc string) {
	app.Call(a, name, doc, func(ctx *app.Context, args A) (app.None, error) {
		if e.AllowAssets != nil {
			if err := e.AllowAssets(ctx, name, args.asset()); err != nil {
				return app.None{}, err
			}
		}
		return app.None{}, args.run(ctx)
	})
}
