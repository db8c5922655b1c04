package bank

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/app"
)

// Refusals of an issuer's calls.
var (
	ErrAssetExists   = app.NewError("asset_exists", "this chain has an asset with that symbol")
	ErrNoSuchAsset   = app.NewError("no_such_asset", "that asset has not been created")
	ErrNotIssuer     = app.NewError("not_issuer", "only the asset's issuer may do this")
	ErrNotCreator    = app.NewError("not_creator", "only the first account of the chain's genesis, or an issuer that it lists, may create an asset")
	ErrNotFrozen     = app.NewError("not_frozen", "the issuer may burn another's holding only once it is frozen")
	ErrReferenceUsed = app.NewError("reference_used", "a call with this reference has already taken effect")
	ErrSupplyLimit   = app.NewError("supply_limit", "the asset's supply would be too large")
)

const (
	// MaxSupply is such that an asset's supply and all open claims to it fit one counter, as with MaxGenesisValue.
	MaxSupply = MaxGenesisValue
	// MaxReferenceBytes bounds the reference of a mint or a burn.
	MaxReferenceBytes = 128
)

// These are on an asset's home.
var (
	issuers      = app.NewTable[Asset, app.Account]("bank.issuer")
	firstIssuers = app.NewConstants[app.Account, app.None]("bank.first-issuer")
	// unminted is MaxSupply less the supply.
	unminted = app.NewCounters[Asset]("bank.unminted")
	mints    = app.NewTable[Reference, Receipt]("bank.mint")
	burns    = app.NewTable[Reference, Receipt]("bank.burn")
)

// Creation is the arguments of CallAssetCreate.
type Creation struct {
	Symbol string      `json:"symbol" doc:"up to 16 lower-case letters, digits and underscores"`
	Issuer app.Account `json:"issuer,omitzero" doc:"the signer if missing"`
}

// Created is the result of CallAssetCreate, and the data of its event.
type Created struct {
	Asset Asset `json:"asset"`
}

func create(ctx *app.Context, c Creation) (Created, error) {
	created := Created{NewAsset(c.Symbol, ctx.Chain())}
	if !mayCreate(ctx) {
		return created, ErrNotCreator
	}
	return created, created.Asset.Create(ctx, cmp.Or(c.Issuer, ctx.Signer()))
}

// mayCreate keeps strangers from making assets. Theirs would cost nothing, and so would the events that they put into anyone's history.
func mayCreate(ctx *app.Context) bool {
	if _, listed := firstIssuers.Get(ctx, ctx.Signer()); listed {
		return true
	}
	accounts, has := roster.Get(ctx, 0)
	return has && app.Account(accounts) == ctx.Signer()
}

// Create makes an asset on its home, with an EventAssetCreate. The caller must have checked that the signer may.
func (a Asset) Create(ctx *app.Context, issuer app.Account) error {
	ctx.Emit(EventAssetCreate, Created{a})
	return a.create(ctx, issuer)
}

func (a Asset) create(ctx *app.Context, issuer app.Account) error {
	if home, err := a.Home(); err != nil {
		return err
	} else if home != ctx.Chain() || issuer == (app.Account{}) {
		return app.ErrBadArguments.Withf("an asset needs an issuer, and is created on its home")
	}
	if _, exists := issuers.Get(ctx, a); exists {
		return ErrAssetExists.Withf("%s exists: the query %s names its issuer", a, QueryAssetSupply)
	}
	issuers.Set(ctx, a, issuer)
	return unminted.Add(ctx, a, MaxSupply)
}

func (a Asset) issuer(r app.Reader) (app.Account, error) {
	issuer, exists := issuers.Get(r, a)
	if !exists {
		return issuer, ErrNoSuchAsset.Withf("this chain is the home of no asset %s", a)
	}
	return issuer, nil
}

func (a Asset) checkIssuer(ctx *app.Context) error {
	issuer, err := a.issuer(ctx)
	if err == nil && issuer != ctx.Signer() {
		return ErrNotIssuer
	}
	return err
}

// Reference is an issuer's own name for a deposit or a withdrawal. One mint and one burn can use it, once each and for good.
type Reference struct {
	Asset     Asset  `json:"asset"`
	Reference string `json:"reference"`
}

// Receipt is what a mint or a burn did.
type Receipt struct {
	Account app.Account `json:"account"`
	Amount  uint64      `json:"amount"`
}

// Receipts answers QueryAssetReference.
type Receipts struct {
	Mint *Receipt `json:"mint,omitempty"`
	Burn *Receipt `json:"burn,omitempty"`
}

func (r Reference) check() error {
	if len(r.Reference) > MaxReferenceBytes {
		return app.ErrBadArguments.Withf("a reference has at most %d bytes", MaxReferenceBytes)
	}
	_, err := r.Asset.Home()
	return err
}

func (r Reference) use(ctx *app.Context, in app.Table[Reference, Receipt], receipt Receipt) error {
	if r.Reference == "" {
		return nil
	}
	if first, used := in.Get(ctx, r); used {
		return ErrReferenceUsed.Withf("it has already taken effect, for %d and the account %s", first.Amount, first.Account)
	}
	in.Set(ctx, r, receipt)
	return nil
}

func lookUpReference(view *app.View, r Reference) (found Receipts, err error) {
	if err := r.check(); err != nil {
		return found, err
	}
	if mint, ok := mints.Get(view, r); ok {
		found.Mint = &mint
	}
	if burn, ok := burns.Get(view, r); ok {
		found.Burn = &burn
	}
	_, err = r.Asset.issuer(view) // or another chain would seem to say that the reference is unused
	return found, err
}

var errNoAmount = app.ErrBadArguments.Withf("the amount must be at least 1")

// Mint is the arguments of CallAssetMint, and the data of its event.
type Mint struct {
	Asset     Asset       `json:"asset" doc:"such as usd@2"`
	To        app.Account `json:"to"`
	Amount    uint64      `json:"amount"`
	Reference string      `json:"reference,omitempty" doc:"such as a deposit's id: no later mint of the asset can have it"`
}

func (m Mint) run(ctx *app.Context) error {
	reference, amount := Reference{m.Asset, m.Reference}, app.Fixed(m.Amount)
	if err := cmp.Or(reference.check(), CheckRecipient(m.To)); err != nil {
		return err
	} else if m.Amount == 0 {
		return errNoAmount
	}
	if err := m.Asset.checkIssuer(ctx); err != nil {
		return err
	}
	if err := reference.use(ctx, mints, Receipt{m.To, m.Amount}); err != nil {
		return err
	}
	return m.mint(ctx, func() { ctx.CountSpendingOf(string(m.Asset), amount) })
}

func (m Mint) mint(ctx *app.Context, count func()) error {
	if unminted.Take(ctx, m.Asset, m.Amount) != nil {
		return ErrSupplyLimit.Withf("an asset's supply is at most %d", uint64(MaxSupply))
	}
	count()
	ctx.Emit(EventAssetMint, m)
	return m.Asset.credit(ctx, m.To, app.Fixed(m.Amount))
}

// Issue mints on the asset's home, with an EventAssetMint. It is for a program that is itself the issuer, and checks no signer.
func (a Asset) Issue(ctx *app.Context, to app.Account, amount uint64) error {
	if err := CheckRecipient(to); err != nil {
		return err
	}
	return Mint{Asset: a, To: to, Amount: amount}.mint(ctx, func() {})
}

// Redeem burns some of the signer's holding, with an EventAssetBurn. It uses only counters. The caller must have checked that this
// chain is the asset's home.
func (a Asset) Redeem(ctx *app.Context, amount uint64) error {
	if err := a.spend(ctx, ctx.Signer(), app.Fixed(amount)); err != nil {
		return err
	}
	ctx.Emit(EventAssetBurn, Burn{Asset: a, Amount: amount, From: ctx.Signer(), Chain: ctx.Chain()})
	return errors.Join(present.Take(ctx, a, amount), unminted.Add(ctx, a, amount))
}

// Burn is the arguments of CallAssetBurn, and the data of its event. With Chain it is a bundle: a leg on the home and one on that
// chain make the same call.
type Burn struct {
	Asset     Asset       `json:"asset" doc:"such as usd@2"`
	Amount    uint64      `json:"amount"`
	From      app.Account `json:"from,omitzero" doc:"an account that is frozen; the issuer's own if missing"`
	Chain     app.ChainID `json:"chain,omitempty" doc:"where that frozen holding is, if not on the home. It needs a leg with the same call"`
	Reference string      `json:"reference,omitempty" doc:"such as a withdrawal's id: no later burn of the asset can have it"`
}

func (b Burn) run(ctx *app.Context) error {
	home, _ := b.Asset.Home()
	reference := Reference{b.Asset, b.Reference}
	b.Chain = cmp.Or(b.Chain, home)
	switch err := reference.check(); {
	case err != nil:
		return err
	case b.Amount == 0:
		return errNoAmount
	case b.Chain != home && b.From == (app.Account{}):
		return app.ErrBadArguments.Withf("a burn on another chain names the frozen account. Send the issuer's own holding home first")
	case ctx.Chain() != home && ctx.Chain() != b.Chain:
		return ErrNotFromHome.Withf("a burn needs a leg on chain %d, and names any other chain", home)
	}
	b.From = cmp.Or(b.From, ctx.Signer())
	ctx.Emit(EventAssetBurn, b)
	order := b.Asset.order("burn", b.From, b.Amount)
	if ctx.Chain() != home {
		if err := obey(ctx, home, order); err != nil {
			return err
		}
		return b.destroy(ctx, false)
	}
	if err := b.Asset.checkIssuer(ctx); err != nil {
		return err
	}
	if err := reference.use(ctx, burns, Receipt{b.From, b.Amount}); err != nil {
		return err
	}
	var err error
	if b.Chain == home {
		err = b.destroy(ctx, b.From == ctx.Signer())
	} else if err = b.Asset.recall(ctx, b.Chain, app.Fixed(b.Amount)); err == nil {
		err = ctx.SendReserved(b.Chain, order)
	}
	if err != nil {
		return err
	}
	ctx.CountSpendingOf(string(b.Asset), app.Fixed(b.Amount))
	return unminted.Add(ctx, b.Asset, b.Amount)
}

func (b Burn) destroy(ctx *app.Context, issuersOwn bool) error {
	if !issuersOwn && frozen.Get(ctx, holding{b.Asset, b.From}) == 0 {
		return ErrNotFrozen
	}
	if err := b.Asset.take(ctx, b.From, app.Fixed(b.Amount)); err != nil {
		return err
	}
	return present.Take(ctx, b.Asset, b.Amount)
}

// Freeze is the arguments of CallAssetFreeze, and the data of its event. It acts on the home, and on each of Chains, where a leg
// of the bundle makes the same call. A frozen account can still be paid, so that no refund to it fails.
type Freeze struct {
	Asset   Asset         `json:"asset" doc:"such as usd@2"`
	Account app.Account   `json:"account"`
	Lift    bool          `json:"lift,omitempty" doc:"lets the account spend again"`
	Chains  []app.ChainID `json:"chains,omitempty" doc:"besides the home. Each needs a leg with the same call"`
}

func (f Freeze) run(ctx *app.Context) error {
	home, err := f.Asset.Home()
	if err != nil {
		return err
	} else if f.Account == (app.Account{}) {
		return app.ErrBadArguments.Withf("the account is missing")
	} else if f.Asset.isUnit(ctx) {
		return ErrIsUnit
	}
	var want uint64
	if !f.Lift {
		want = app.MaxCounter
	}
	order := f.Asset.order("freeze", f.Account, min(want, 1))
	switch {
	case ctx.Chain() == home:
		err = f.Asset.checkIssuer(ctx)
		for i := 0; err == nil && i < len(f.Chains); i++ {
			err = ctx.SendReserved(f.Chains[i], order)
		}
	case slices.Contains(f.Chains, ctx.Chain()):
		err = obey(ctx, home, order)
	default:
		err = ErrNotFromHome.Withf("a freeze needs a leg on chain %d, and lists any other chain", home)
	}
	if err != nil {
		return err
	}
	h := holding{f.Asset, f.Account}
	ctx.Emit(EventAssetFreeze, Freeze{Asset: f.Asset, Account: f.Account, Lift: f.Lift})
	return errors.Join(frozen.TakeUncapped(ctx, h, frozen.Get(ctx, h)), frozen.Add(ctx, h, want))
}

// order is the message by which an asset's home passes its issuer's word on. No other chain knows the issuer, so a key that the
// issuer has replaced on the home is of no use anywhere.
func (a Asset) order(action string, account app.Account, value uint64) []byte {
	return fmt.Appendf(nil, `%s%s","account":"%s","%s":%d}`, assetMessageStart, a, account, action, value)
}

func obey(ctx *app.Context, home app.ChainID, order []byte) error {
	data, err := ctx.Receive(home)
	if err == nil && !bytes.Equal(data, order) {
		return app.ErrMessages.Withf("the leg on chain %d must make the same call as this one", home)
	}
	return err
}

// SupplyQuestion is the arguments of QueryAssetSupply.
type SupplyQuestion struct {
	Asset  Asset         `json:"asset" doc:"such as usd@2"`
	Chains []app.ChainID `json:"chains,omitempty" doc:"on the home: the chains to give abroad for"`
}

// Supply answers it. Only Here is set on a chain that is not the home.
type Supply struct {
	Here   uint64      `json:"here" doc:"on this chain"`
	Supply uint64      `json:"supply,omitempty" doc:"minted, less burnt"`
	Issuer app.Account `json:"issuer,omitzero"`
	Abroad []uint64    `json:"abroad,omitempty" doc:"what each of chains was sent, and has not returned"`
}

func supplyOf(view *app.View, q SupplyQuestion) (s Supply, _ error) {
	home, err := q.Asset.Home()
	if err != nil {
		return s, err
	}
	if q.Asset.isUnit(view) {
		return Supply{Here: uint64(-locked(view))}, nil
	} else if s.Here = present.Get(view, q.Asset); home != view.Chain() {
		return s, nil
	}
	s.Issuer, err = q.Asset.issuer(view)
	s.Supply = MaxSupply - unminted.Get(view, q.Asset)
	for _, chain := range q.Chains {
		s.Abroad = append(s.Abroad, abroad.Get(view, assetOn{q.Asset, chain}))
	}
	return s, err
}
