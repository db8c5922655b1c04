package bank

import "harborline.example/harborline/app"

// The events of every application with a bank, with the types of their data. Who paid is the outcome's signer.
const (
	EventTransfer = "transfer" // Payment
	EventSend     = "send"     // Remittance, whose Chain is the receiving one
	EventReceive  = "receive"  // Remittance, whose Chain is the sending one
)

// Announce emits an event that release 0.1.0 did not, unless the call is being replayed from one of its slots.
func Announce(ctx *app.Context, name string, value any) {
	if !ctx.Legacy() {
		ctx.Emit(name, value)
	}
}
