package bank

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/quirk"
)

// The events of every application with a bank, with the types of their data. Who paid is the outcome's signer.
// A payment of 0 emits none.
const (
	EventTransfer = "transfer" // Payment
	EventSend     = "send"     // Remittance, whose Chain is the receiving one
	EventReceive  = "receive"  // Remittance, whose Chain is the sending one
)

// The events of assets.
const (
	EventAssetCreate   = CallAssetCreate   // Created
	EventAssetMint     = CallAssetMint     // Mint
	EventAssetBurn     = CallAssetBurn     // Burn, on the home and on any other chain that had the holding
	EventAssetFreeze   = CallAssetFreeze   // Freeze
	EventAssetTransfer = CallAssetTransfer // AssetPayment, with "from"
	EventAssetSend     = CallAssetSend     // Remittance, with "asset"
	EventAssetReceive  = CallAssetReceive  // the same
)

type assetTransfer struct {
	Asset  Asset       `json:"asset"`
	From   app.Account `json:"from"`
	To     app.Account `json:"to"`
	Amount app.Amount  `json:"amount"`
}

type assetMove struct {
	Asset  Asset       `json:"asset"`
	Chain  app.ChainID `json:"chain"`
	To     app.Account `json:"to"`
	Amount app.Amount  `json:"amount"`
}

// Announce is Context.Emit for the events that the bundled applications lack in the oldest slots. New code needs only Emit.
func Announce(ctx *app.Context, name string, value any) {
	if !quirk.Of(ctx).Unannounced {
		ctx.Emit(name, value)
	}
}

func announcePayment(ctx *app.Context, amount app.Amount, name string, value any) {
	if quirk.Of(ctx).ZeroEvents {
		Announce(ctx, name, value)
	} else {
		ctx.EmitUnlessZero(amount, name, value)
	}
}

// move is the data of an EventSend or an EventReceive. It reads as a Remittance of a plain amount.
type move[A uint64 | app.Amount] struct {
	Chain  app.ChainID `json:"chain"`
	To     app.Account `json:"to"`
	Amount A           `json:"amount"`
}

func announceMove(ctx *app.Context, name string, other app.ChainID, n note, amount app.Amount) {
	if n.Open == "" { // a number is quicker to write
		announcePayment(ctx, amount, name, move[uint64]{other, n.To, n.Amount})
	} else {
		announcePayment(ctx, amount, name, move[app.Amount]{other, n.To, amount})
	}
}

func describeEvents(a *app.Application) {
	app.Emits[Payment](a, EventTransfer, "The signer paid an account on this chain.")
	app.Emits[move[uint64]](a, EventSend, "A payment left for another chain.")
	app.Emits[move[uint64]](a, EventReceive, "A payment arrived from another chain.")
	app.Emits[Created](a, EventAssetCreate, "The signer created an asset.")
	app.Emits[Mint](a, EventAssetMint, "The issuer made more of an asset.")
	app.Emits[Burn](a, EventAssetBurn, "The issuer destroyed some of an asset, which was on that chain.")
	app.Emits[Freeze](a, EventAssetFreeze, "The issuer froze a holding, or lifted that.")
	app.Emits[assetTransfer](a, EventAssetTransfer, "An asset moved between accounts on this chain.")
	app.Emits[assetMove](a, EventAssetSend, "An asset left for another chain.")
	app.Emits[assetMove](a, EventAssetReceive, "An asset arrived from another chain.")
}
