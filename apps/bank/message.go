package bank

import (
	"bytes"
	"encoding/hex"
	"strconv"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/quirk"
)

// Message is what a bundle's header must list for a payment between chains.
func Message(from, to app.ChainID, payment Payment) app.Message {
	return app.Message{From: from, To: to, Data: note{To: payment.To, Amount: payment.Amount}.encode(new(noteText))}
}

// OpenMessage is Message for a payment of the open amount with this name.
func OpenMessage(from, to app.ChainID, payee app.Account, name string) app.Message {
	return app.Message{From: from, To: to, Data: note{To: payee, Open: name}.encode(new(noteText))}
}

// note is the message of a payment. It has either an amount, or the name of an open one.
type note struct {
	To     app.Account `json:"to"`
	Amount uint64      `json:"amount"`
	Open   string      `json:"open"`
	asset  Asset
}

// assetMessageStart begins each message about an asset. No such message reads as a payment in the bank's own unit.
const assetMessageStart = `{"bank_asset":"`

func isAssetMessage(data []byte) bool { return bytes.HasPrefix(data, []byte(assetMessageStart)) }

// Message is the function of that name for a payment in the asset.
func (a Asset) Message(from, to app.ChainID, payment Payment) app.Message {
	return app.Message{From: from, To: to, Data: note{To: payment.To, Amount: payment.Amount, asset: a}.encode(new(noteText))}
}

// noteText holds the longest note without an asset, in JSON.
type noteText [120]byte

func (n note) encode(room *noteText) []byte {
	text := append(room[:0], `{"to":"`...)
	if n.asset != ownUnit {
		text = append(append(append(room[:0], assetMessageStart...), n.asset...), `","to":"`...)
	}
	text = hex.AppendEncode(text, n.To[:])
	if n.Open != "" { // a name has nothing to escape
		return append(append(append(text, `","open":"`...), n.Open...), `"}`...)
	}
	return append(strconv.AppendUint(append(text, `","amount":`...), n.Amount, 10), '}')
}

// Note returns the message of a payment in the asset.
func (a Asset) Note(p PaymentMessage) []byte {
	return note{p.To, p.Amount, p.Open, a}.encode(new(noteText))
}

// ReadPayment returns what a message pays in the asset, and whether it is such a payment.
func (a Asset) ReadPayment(data []byte) (PaymentMessage, bool) {
	n, ok := decodeNote(a, data)
	return PaymentMessage{n.To, n.Amount, n.Open}, ok
}

// decodeNote takes only the bytes that encode writes for the asset.
func decodeNote(asset Asset, data []byte) (n note, ok bool) {
	const digits = 2 * len(app.Account{})
	start := `{"to":"`
	if n.asset = asset; asset != ownUnit {
		start = assetMessageStart + string(asset) + `","to":"`
	}
	rest, ok := bytes.CutPrefix(data, []byte(start))
	if !ok || len(rest) < digits || n.To.UnmarshalText(rest[:digits]) != nil {
		return n, false
	}
	if name, open := bytes.CutPrefix(rest[digits:], []byte(`","open":"`)); open {
		n.Open = string(bytes.TrimSuffix(name, []byte(`"}`)))
	} else if number, fixed := bytes.CutPrefix(rest[digits:], []byte(`","amount":`)); fixed {
		n.Amount, _ = strconv.ParseUint(string(bytes.TrimSuffix(number, []byte("}"))), 10, 64) // or else the bytes differ
	}
	return n, bytes.Equal(data, n.encode(new(noteText)))
}

func isPayment(data []byte) bool {
	_, ok := decodeNote(ownUnit, data)
	return ok
}

func (n note) amount(ctx *app.Context) (app.Amount, error) {
	switch {
	case n.Open == "":
		return app.Fixed(n.Amount), nil
	case n.Amount != 0:
		return app.Amount{}, app.ErrBadArguments.Withf("a payment has an amount or an open one, and not both")
	}
	return ctx.Amount(n.Open)
}

// ReceivePayment takes the next payment that a chain with a bank has locked for this one. It is for an application
// that keeps books of its own, and credits nobody. Refuse an amount whose Max is over MaxClaim before you add it to a
// counter that others use.
func ReceivePayment(ctx *app.Context, from app.ChainID) (payee app.Account, _ app.Amount, _ error) {
	n, err := receiveNote(ctx, from)
	if err != nil {
		return payee, app.Amount{}, err
	}
	amount, err := n.amount(ctx)
	if earlier := ctx.Claim(amount.Max()); earlier > 0 && amount.Max() > MaxClaim-min(earlier, MaxClaim) {
		err = ErrClaimLimit.Withf("the calls of one leg may receive %d in all; use several bundles", MaxClaim)
	}
	return n.To, amount, err
}

func receiveNote(ctx *app.Context, from app.ChainID) (n note, _ error) {
	if quirk.Of(ctx).LoosePayments {
		err := ctx.ReceiveJSON(from, &n)
		return n, err
	}
	data, err := ctx.Receive(from)
	if err != nil {
		return n, err
	}
	n, ok := decodeNote(ownUnit, data)
	if !ok {
		return n, app.ErrMessages.Withf("the message from chain %d is not a payment", from)
	}
	return n, nil
}

// SendPayment has a chain with a bank issue an amount. Like ReceivePayment it changes no counter. A message cannot name
// a scaled amount, so for one of those it needs the value.
func SendPayment(ctx *app.Context, to app.ChainID, payee app.Account, amount app.Amount) error {
	return sendNote(ctx, to, note{To: payee}, amount)
}

func sendNote(ctx *app.Context, to app.ChainID, n note, amount app.Amount) (err error) {
	if n.Open = amount.Name(); n.Open == "" {
		if n.Amount, err = amount.Value(); err != nil {
			return err
		}
	}
	return ctx.SendReserved(to, n.encode(new(noteText)))
}

// PaymentMessage is how a payment reads, for app.Receives and app.Sends. It has either Amount or Open.
type PaymentMessage struct {
	To     app.Account `json:"to"`
	Amount uint64      `json:"amount,omitempty"`
	Open   string      `json:"open,omitempty"`
}
