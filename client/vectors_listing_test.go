package client_test

import (
	"encoding/hex"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// listing is Bob's newest outcome on chain 2 before the cursor 350.2, as of the final header's slot.
func (v vectors) listing(s *wire.Submission) object {
	at := wire.Position{Slot: 300, Index: 14}
	data := codec.Encode(&wire.Listed{
		Position: at, Time: wire.TimeOf(vectorTime), Call: wire.Call{Signer: bob.Public(), Method: "tüür"}, Outcome: committed(s),
	})
	selection := wire.Selection{Account: bob.Public(), Cursor: wire.Position{Slot: 350, Index: 2}, Limit: 1}
	listing := wire.Listing{
		Chain: 2, AskListing: wire.AskListing{Selection: selection, Newest: 400}, Next: at, More: true,
		Outcomes: wire.ListingDigest(data),
	}
	return object{"signed_listing": v.signed(&listing), "data": hex.EncodeToString(data)}
}
