// Package port is the application of a chain that mints assets for tokens in a contract on Ethereum, and burns them for withdrawals.
//
// It knows of Ethereum only the entries that a threshold of wardens has witnessed. Its events say all that happens to its assets, so
// anyone can compute its statements from its history.
package port

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// Name is the application's name in the registry.
const Name = "port"

// Names of the calls and queries.
const (
	CallWithdraw = "withdraw"    // Withdrawal
	CallSetExit  = "set_exit"    // ExitAddress
	CallReview   = "review_exit" // bank.Holder
	CallWitness  = "witness"     // Testimony
	CallSign     = "sign"        // Signature
	QueryPort    = "port"        // Status
	QueryReview  = "exit_review" // Review
)

// Names of the events, beside the bank's.
const (
	EventWithdraw = "withdraw" // Withdrawal
	EventFlow     = "flow"     // bank.Holder
	EventExit     = "exit"     // Exit
	EventEntry    = "entry"    // Taken
	EventSign     = "sign"     // Signature
)

// Refusals.
var (
	ErrPaused    = app.NewError("port_paused", "Ethereum has accepted none of the port's statements for too long, so its assets cannot move")
	ErrClosed    = app.NewError("port_closed", "the port's contract has been closed, and pays its exits on Ethereum")
	ErrNotWarden = app.NewError("not_warden", "only a warden may do this")
	ErrOverCap   = app.NewError("over_daily_cap", "a withdrawal may not be larger than its token's daily cap")
	ErrTooSmall  = app.NewError("withdrawal_too_small", "a withdrawal needs a millionth of its token's daily cap")
)

// Setting is "app" in the genesis data.
type Setting struct {
	EthereumID uint64  `json:"ethereum_id" doc:"the chain id of the Ethereum network"`
	Contract   Address `json:"contract"`
	FirstBlock uint64  `json:"first_block"`
	// Wardens are the first ones. They witness any later change.
	Wardens   []Address `json:"wardens"`
	Threshold uint64    `json:"threshold"`
	// PauseSeconds bounds the work that a closing can void.
	PauseSeconds uint32 `json:"pause_seconds" doc:"how long after the last accepted statement assets can move"`
}

// Listing is a token that the port has an asset for.
type Listing struct {
	Asset bank.Asset `json:"asset"`
	Token Address    `json:"token"`
	Cap   uint64     `json:"cap" doc:"of a day"`
}

// term is how long assets can move. It is apart from what every entry changes, since each payment reads it.
type term struct {
	Until  uint64 // in seconds since 1970
	Closed bool
}

var (
	setting  = app.NewTable[app.None, Setting]("setting")
	open     = app.NewTable[app.None, term]("term")
	listings = app.NewOrdered[bank.Asset, Listing]("listing")
)

// New returns the application.
func New() *app.Application {
	a := bank.New(Name, 1, bank.Extension{Genesis: load, AllowAssets: allowAssets})
	a.GuardInheritance(checkUnused)
	a.AfterKeysChanged(followKeys)
	app.Call(a, CallWithdraw, "Burns an asset, for its token to be paid on Ethereum.", withdraw)
	app.Call(a, CallSetExit, "Names the address that gets the signer's holdings if the port is closed.", setExit)
	app.Call(a, CallReview, "Removes an exit that a former key of the account may have left.", review)
	app.Call(a, CallWitness, "A warden reports the contract's next entries.", witness)
	app.Call(a, CallSign, "A warden publishes its signature of a statement.", sign)
	app.Query(a, QueryPort, "Returns the port's contract, wardens and assets, and how far it has come.", status)
	app.Query(a, QueryReview, "Tells a warden whether an account's exit needs a review.", needsReview)
	app.Emits[Withdrawal](a, EventWithdraw, "An asset was burnt, to be paid on Ethereum.")
	app.Emits[bank.Holder](a, EventFlow, "This account pays what the call sends to other chains.")
	app.Emits[Exit](a, EventExit, "An account has a new exit. Without an address, it is the governor's.")
	app.Emits[Taken](a, EventEntry, "The port has taken one of the contract's entries.")
	app.Emits[Signature](a, EventSign, "A warden has signed a statement.")
	return a
}

func load(ctx *app.Context, g *bank.Genesis) error {
	var s Setting
	switch err := g.DecodeApp(ctx, &s); {
	case err != nil:
		return err
	case len(g.Accounts)+len(g.Assets)+len(g.Trusted)+len(g.ReceiveOnly) > 0 || g.Keyless > 0 || g.Unit != "" || g.Operator != app.Account{}:
		return errors.New(`a port's data has only "version" and "app", so that nobody else can make money there`)
	case s.EthereumID == 0 || s.Contract == Address{} || s.PauseSeconds == 0 || !isQuorum(s.Wardens, s.Threshold):
		return errors.New(`"app" needs a contract, a pause, and distinct wardens with a majority as their threshold: "harborline-port deploy" writes it`)
	}
	setting.Set(ctx, app.None{}, s)
	return nil
}

func isQuorum(wardens []Address, threshold uint64) bool {
	for i, warden := range wardens {
		if slices.Contains(wardens[:i], warden) {
			return false
		}
	}
	return len(wardens) <= maxWardens && threshold <= uint64(len(wardens)) && 2*threshold > uint64(len(wardens))
}

// checkUnused keeps the chain's owner from naming itself as the key of an account that has money. No watcher would object to that.
func checkUnused(view *app.View) error {
	if count, _ := taken.Get(view, app.None{}); count > 0 {
		return app.ErrNotAuthorized.Withf("a port inherits keys only before it takes its first entry")
	}
	return nil
}

// allowAssets also names the payer of a flow. The bank's events leave that out, and an outcome's signer may be a further key or a courier.
func allowAssets(ctx *app.Context, call string, asset bank.Asset) error {
	if ctx.Signer() == issuer { // it may have inherited a key
		return bank.ErrNotIssuer
	} else if call == bank.CallAssetSend || call == bank.CallAssetReceive {
		ctx.Emit(EventFlow, bank.Holder{Account: ctx.Signer()})
	}
	if home, _ := asset.Home(); home != ctx.Chain() && !quirk.Of(ctx).ForeignPauses { // the contract has no exit for it
		return nil
	}
	return checkOpen(&ctx.View)
}

func checkOpen(view *app.View) error {
	if t, _ := open.Get(view, app.None{}); t.Closed {
		return ErrClosed
	} else if uint64(view.Time().Unix()) > t.Until {
		return ErrPaused
	}
	return nil
}

// Withdrawal is the arguments of CallWithdraw, and the data of its event.
type Withdrawal struct {
	Asset  bank.Asset `json:"asset" doc:"such as usdc@5"`
	Amount uint64     `json:"amount"`
	To     Address    `json:"to" doc:"an address on Ethereum"`
	Tip    uint64     `json:"tip,omitempty" doc:"is taken too, for whoever pays the gas there"`
}

// withdrawalsPerCap bounds how many withdrawals a day's cap can be cut into. Calls are free, and each watcher keeps every withdrawal
// for good, so dust for a few dollars would otherwise end the statements.
const withdrawalsPerCap = 1_000_000

func withdraw(ctx *app.Context, w Withdrawal) (app.None, error) {
	s, _ := setting.Get(ctx, app.None{})
	listing, listed := listingOf(&ctx.View, w.Asset)
	switch err := checkOpen(&ctx.View); {
	case err != nil:
		return app.None{}, err
	case !listed:
		return app.None{}, bank.ErrNoSuchAsset.Withf("this port has no asset %+.30q", w.Asset)
	case w.Amount == 0 || w.To == Address{} || w.To == s.Contract || w.To == listing.Token:
		return app.None{}, app.ErrBadArguments.Withf("a withdrawal needs an amount, and an address that is neither the port's nor the token's")
	case w.Amount > listing.Cap || w.Tip > listing.Cap-w.Amount:
		return app.None{}, ErrOverCap.Withf("a withdrawal of %s may have at most %d, with its tip", w.Asset, listing.Cap)
	case w.Amount+w.Tip < listing.Cap/withdrawalsPerCap:
		return app.None{}, ErrTooSmall.Withf("a withdrawal of %s needs at least %d, with its tip", w.Asset, listing.Cap/withdrawalsPerCap)
	}
	ctx.Emit(EventWithdraw, w)
	return app.None{}, w.Asset.Redeem(ctx, w.Amount+w.Tip)
}

// Status answers QueryPort.
type Status struct {
	Setting
	Assets  []Listing `json:"assets"`
	Raises  []Raise   `json:"raises,omitempty" doc:"the higher caps that do not count yet"`
	Entries uint64    `json:"entries" doc:"how many of the contract's it has taken"`
	// OpenUntil is zero before the first entries, and after a closing.
	OpenUntil time.Time `json:"open_until,omitzero" doc:"when it pauses, unless another statement is accepted"`
	Closed    bool      `json:"closed,omitempty"`
}

func status(view *app.View, _ app.None) (s Status, _ error) {
	s.Setting, _ = setting.Get(view, app.None{})
	s.Entries, _ = taken.Get(view, app.None{})
	for asset := range listings.Scan(view, app.Range[bank.Asset]{}) {
		listing, _ := listingOf(view, asset)
		if r, has := raises.Get(view, asset); has && r.Cap > listing.Cap {
			s.Raises = append(s.Raises, Raise{asset, r.Cap, time.Unix(int64(r.From), 0).UTC()})
		}
		s.Assets = append(s.Assets, listing)
	}
	t, _ := open.Get(view, app.None{})
	if s.Closed = t.Closed; t.Until != 0 {
		s.OpenUntil = time.Unix(int64(t.Until), 0).UTC()
	}
	return s, nil
}
