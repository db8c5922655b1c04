// Package bank is the money that the example applications share: balances, and value that moves between chains.
//
// Its own unit of value is never made or destroyed after genesis. For money that is, see Asset and Unit. A chain locks what it sends, and issues only what a chain that it
// trusts has locked in the same bundle. So a chain that is trusted must be honest. Any other chain can return no more
// than was sent to it, so it endangers only what it was given. Value can go back the way that it came, unless
// Genesis.ReceiveOnly forbids it, and QueryReturnable tells how much that is.
//
// Every call here but an issuer's touches only counters and constants, unless it sends a whole balance, so it may be a prepared leg even
// on a contended chain. It waits only if a balance, or what an untrusted chain may return, is too low for all the open
// legs that take from it.
package bank

import (
	"bytes"
	"fmt"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/quirk"
)

// Refusals. A balance that is too low gives app.ErrInsufficient.
var (
	ErrUntrusted    = app.NewError("untrusted_chain", "that chain may return only what was sent to it")
	ErrWrongPayment = app.NewError("wrong_payment", "the payment that arrived is not the one expected")
	ErrOneWay       = app.NewError("one_way", "this chain's value cannot be turned into that chain's")
	ErrClaimLimit   = app.NewError("claim_limit", "the leg receives too much at once")
)

// Balances holds what each account is free to spend.
var Balances = app.NewCounters[app.Account]("balance").Public()

// BalanceBytes is by how much a payment grows the state if its payee had nothing.
const BalanceBytes = uint16(len("balance/") + len(app.Account{}) + app.CounterBytes + app.StateBytesPerKey)

var (
	// reserve is reserveBase, plus all that the chain has locked, less all that it has issued.
	reserve = app.NewCounters[app.None]("reserve")
	trusted = app.NewConstants[app.ChainID, app.None]("trusted")
	// sources are trusted too, but are sent nothing.
	sources = app.NewConstants[app.ChainID, app.None]("bank.source")
	// escrow is what each chain that is not trusted has been sent, and has not returned.
	escrow = app.NewCounters[app.ChainID]("escrow")
)

// reserveBase lets a counter, which cannot be negative, show a chain that has received more than it sent.
const reserveBase = 1 << 62

// MaxClaim is the most that one leg may receive from trusted chains. A leg credits that before the sending leg has
// run, so a key without funds can claim it. The claims of all the legs that a chain keeps open stay under 2^61. They
// therefore cannot empty the reserve, nor fill a balance or any other counter that they are paid into. An open amount
// counts with its upper bound.
const MaxClaim = 100_000_000_000_000

// Payment is an amount for an account on the same chain.
type Payment struct {
	To     app.Account `json:"to"`
	Amount uint64      `json:"amount"`
}

// Remittance is one end of a payment between chains.
type Remittance struct {
	Chain  app.ChainID `json:"chain" doc:"the chain at the other end"`
	To     app.Account `json:"to,omitzero" doc:"who is credited on the receiving chain; the signer if missing"`
	Amount uint64      `json:"amount,omitempty"`
	Open   string      `json:"open,omitempty" legacy:"-" doc:"in place of amount: the name of one of the bundle's open amounts"`
	All    bool        `json:"all,omitempty" legacy:"-" doc:"in a send: sets that open amount to the signer's whole balance"`
}

// Flow is the value that a call takes in from other legs of its bundle, and hands on to them.
type Flow struct {
	Receive []Remittance `json:"receive,omitempty" doc:"credited before the call"`
	Send    []Remittance `json:"send,omitempty" doc:"taken from the signer's balance after the call"`
}

func (r Remittance) note(asset Asset, signer app.Account) note {
	if r.To == (app.Account{}) {
		r.To = signer
	}
	return note{To: r.To, Amount: r.Amount, Open: r.Open, asset: asset}
}

// Flowing is the arguments of a call that embed a Flow.
type Flowing interface{ flow() Flow }

func (f Flow) flow() Flow { return f }

// Call declares a call that may also receive and send value.
func Call[A Flowing, R any](a *app.Application, name, doc string, run func(*app.Context, A) (R, error)) {
	app.Call(a, name, doc, func(ctx *app.Context, args A) (result R, err error) {
		if err = receive(ctx, ownUnit, args.flow().Receive); err != nil {
			return result, err
		}
		if result, err = run(ctx, args); err != nil {
			return result, err
		}
		return result, send(ctx, ownUnit, args.flow().Send)
	})
}

// ownUnit stands for the bank's own unit where an asset could.
const ownUnit Asset = ""

func send(ctx *app.Context, asset Asset, list []Remittance) error {
	for _, r := range list {
		if r.All {
			if _, err := ctx.SetAmount(r.Open, balanceIn(ctx, asset)); err != nil {
				return err
			}
		}
		n := r.note(asset, ctx.Signer())
		amount, err := n.amount(ctx)
		switch {
		case err != nil:
		case asset == ownUnit:
			err = lock(ctx, r.Chain, &n, amount)
		default:
			err = asset.depart(ctx, r.Chain, n, amount)
		}
		if err != nil {
			return err
		}
		if err := ctx.SendReserved(r.Chain, n.encode(new(noteText))); err != nil {
			return err
		}
	}
	return nil
}

func balanceIn(ctx *app.Context, asset Asset) uint64 {
	if asset == ownUnit {
		return Balances.Get(ctx, ctx.Signer())
	}
	return asset.Balance(ctx, ctx.Signer())
}

// lock names the asset in the note, if the chain's unit is one.
func lock(ctx *app.Context, to app.ChainID, n *note, amount app.Amount) error {
	if err := ctx.PayTo(to, n.To, func() error { return SpendAmount(ctx, amount) }); err != nil {
		return err
	}
	if err := reserve.AddAmount(ctx, app.None{}, amount); err != nil {
		return err
	}
	if _, ok := trusted.Get(ctx, to); !ok {
		var err error
		if n.asset = Unit(ctx); n.asset != ownUnit {
			_, err = n.asset.route(ctx, to)
		} else if isSource(&ctx.View, to) {
			err = ErrOneWay.Withf("this chain takes value from chain %d, and sends it none", to)
		} else {
			err = escrow.AddAmount(ctx, to, amount)
		}
		if err != nil {
			return err
		}
	}
	announceMove(ctx, EventSend, to, *n, amount)
	return nil
}

func isSource(view *app.View, chain app.ChainID) (is bool) {
	if !quirk.Of(view).NoSources {
		_, is = sources.Get(view, chain)
	}
	return is
}

func receive(ctx *app.Context, asset Asset, list []Remittance) error {
	claimed := min(ctx.Claim(0), MaxClaim)
	for _, r := range list {
		if r.All {
			return app.ErrBadArguments.Withf("all is only for what a leg sends")
		}
		n := r.note(asset, ctx.Signer())
		data, err := ctx.Receive(r.Chain)
		if err != nil {
			return err
		}
		amount, err := n.amount(ctx)
		switch expected := bytes.Equal(data, n.encode(new(noteText))); {
		case err != nil:
		case !expected && asset == ownUnit:
			err = acceptUnit(ctx, r.Chain, data, n, amount, &claimed)
		case !expected:
			err = ErrWrongPayment
		case asset == ownUnit:
			err = accept(ctx, r.Chain, n, amount, &claimed)
		default:
			err = asset.arrive(ctx, r.Chain, n, amount, &claimed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func accept(ctx *app.Context, from app.ChainID, n note, amount app.Amount, claimed *uint64) error {
	if _, trusts := trusted.Get(ctx, from); trusts || isSource(&ctx.View, from) {
		if err := claim(ctx, amount, claimed); err != nil {
			return err
		}
	} else if asset := Unit(ctx); asset != ownUnit {
		return ErrWrongPayment.Withf("this chain's unit is %s, which its home pays with %s", asset, CallAssetSend)
	} else if escrow.TakeAmount(ctx, from, amount) != nil {
		return untrusted(ctx, from, amount)
	}
	return issue(ctx, from, n, amount)
}

// claim takes an amount on another chain's word. claimed is how much the leg has taken so far.
func claim(ctx *app.Context, amount app.Amount, claimed *uint64) error {
	if amount.Max() > MaxClaim-*claimed && !quirk.Of(ctx).UnboundedClaims {
		return ErrClaimLimit.Withf("a leg may receive %d from trusted chains; use several bundles", MaxClaim)
	}
	*claimed += amount.Max()
	ctx.Claim(amount.Max())
	return nil
}

func untrusted(ctx *app.Context, chain app.ChainID, amount app.Amount) error {
	if quirk.Of(ctx).TerseUntrusted {
		return ErrUntrusted.Withf("chain %d may return only what was sent to it", chain)
	}
	return ErrUntrusted.Withf("chain %d may return only what was sent to it: see the query %s%s", chain, QueryReturnable, boundNote(amount))
}

// boundNote ends a refusal for lack of funds, which an open amount's upper bound may have caused.
func boundNote(amount app.Amount) string {
	if amount.Min() == amount.Max() {
		return ""
	}
	return fmt.Sprintf(". A leg that does not know an open amount needs its max, %d", amount.Max())
}

func issue(ctx *app.Context, from app.ChainID, n note, amount app.Amount) error {
	if err := reserve.TakeAmount(ctx, app.None{}, amount); err != nil {
		return err
	}
	if err := Balances.AddAmount(ctx, n.To, amount); err != nil {
		return err
	}
	announceMove(ctx, EventReceive, from, n, amount)
	return nil
}

// locked is what the chain has sent, less what it has received.
func locked(view *app.View) int64 { return int64(reserve.Get(view, app.None{})) - reserveBase }

// Spend takes from the signer's balance.
func Spend(ctx *app.Context, amount uint64) error { return SpendAmount(ctx, app.Fixed(amount)) }

// SpendAmount is Spend for an amount that may be open.
func SpendAmount(ctx *app.Context, amount app.Amount) error {
	if Balances.TakeAmount(ctx, ctx.Signer(), amount) != nil {
		return app.ErrInsufficient.Withf("the signer's balance is too low%s", boundNote(amount))
	}
	return nil
}

// CheckRecipient refuses the zero account. It is what a forgotten field leaves, and anyone can sign for it.
func CheckRecipient(to app.Account) error {
	if to == (app.Account{}) {
		return app.ErrBadArguments.Withf("the recipient is missing")
	}
	return nil
}

// Pay moves value from the signer's balance to another, with an EventTransfer.
func Pay(ctx *app.Context, p Payment) error {
	if err := CheckRecipient(p.To); err != nil {
		return err
	}
	if err := ctx.PayTo(ctx.Chain(), p.To, func() error { return Spend(ctx, p.Amount) }); err != nil {
		return err
	}
	announcePayment(ctx, app.Fixed(p.Amount), EventTransfer, p)
	return Balances.Add(ctx, p.To, p.Amount)
}

// Names of what every application with a bank has.
const (
	CallTransfer       = "transfer"
	CallSend           = "send"
	CallReceive        = "receive"
	QueryBalance       = "balance"
	QueryAudit         = "audit"
	QueryReturnable    = "returnable"
	QueryAuditAccounts = "audit_accounts"
)

// Holder asks about one account.
type Holder struct {
	Account app.Account `json:"account"`
}

// Balance answers QueryBalance.
type Balance struct {
	Balance uint64 `json:"balance"`
}

// Counterpart asks about another chain.
type Counterpart struct {
	Chain app.ChainID `json:"chain"`
}

// Returnable answers QueryReturnable.
type Returnable struct {
	Amount  uint64 `json:"amount" doc:"the most that one leg can receive from that chain now"`
	Trusted bool   `json:"trusted" doc:"if so, receiving does not use the amount up"`
}

func returnable(view *app.View, c Counterpart) (Returnable, error) {
	home, err := Unit(view).Home()
	if _, ok := trusted.Get(view, c.Chain); ok || isSource(view, c.Chain) || (err == nil && home == c.Chain) {
		return Returnable{Amount: MaxClaim, Trusted: true}, nil
	}
	return Returnable{Amount: escrow.Get(view, c.Chain)}, nil
}

// Extension is what an application adds to its bank. Every part is optional.
type Extension struct {
	// Genesis runs after the accounts are funded. Genesis.DecodeApp gives it the application's own data.
	Genesis func(*app.Context, *Genesis) error
	// Places is the number of places that hold value and belong to no account. AuditPlace counts one of them.
	Places     uint64
	AuditPlace func(view *app.View, place uint64, into *Tally)
	// AuditAccount counts what an account holds besides its balance.
	AuditAccount func(view *app.View, account app.Account, into *Tally)
	// AllowAssets comes before each of the bank's calls that moves, mints, burns or freezes an asset, and can refuse it.
	AllowAssets func(ctx *app.Context, call string, asset Asset) error
}

// New starts an application that has a bank.
func New(name string, version uint32, extension Extension) *app.Application {
	a := app.New(name, version)
	a.Genesis(extension.load)
	a.ReserveMessages(isPayment)
	a.NameUnit(func(view *app.View) string { return string(Unit(view)) })
	app.Call(a, CallTransfer, "Pays an account on this chain.", func(ctx *app.Context, p Payment) (app.None, error) {
		return app.None{}, Pay(ctx, p)
	})
	nothing := func(*app.Context, Flow) (app.None, error) { return app.None{}, nil }
	Call(a, CallSend, "Locks value here, for other legs of the bundle to receive.", nothing)
	Call(a, CallReceive, "Issues value that other legs of the bundle have locked.", nothing)
	app.SteadyQuery(a, QueryBalance, "Returns what an account can spend.", func(view *app.View, h Holder) (Balance, error) {
		return Balance{Balances.Get(view, h.Account)}, nil
	})
	app.Query(a, QueryReturnable, "Returns how much another chain can send to this one.", returnable)
	app.Query(a, QueryAudit, "Adds up one page of the value on this chain.", extension.audit)
	app.Query(a, QueryAuditAccounts, "Adds up what some accounts hold.", extension.auditAccounts)
	a.ReplayWithout(3, extension.declareAssets)
	describeEvents(a)
	return a
}
