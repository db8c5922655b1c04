package proof

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// WantedListing is what a client asked, and so what a listing is held to.
type WantedListing struct {
	Waited time.Duration // since it was asked for
	Chain  wire.ChainID
	wire.Selection
	// AtLeast is the newest slot that the client knew to be final when it asked.
	AtLeast wire.Slot
}

// Listing checks an encoded wire.SignedListing and its data. The final header must be that of its newest slot, and
// recent, so that a gateway cannot hide the latest outcomes behind an old listing.
func (j *Judge) Listing(want WantedListing, encoded, data, finalHeader []byte) (*wire.Listing, []wire.Listed, error) {
	var signed wire.SignedListing
	var final wire.FinalHeader
	if err := errors.Join(codec.Decode(encoded, &signed), codec.Decode(finalHeader, &final)); err != nil {
		return nil, nil, err
	}
	got := &signed.Statement
	switch {
	case got.Chain != want.Chain || got.Selection != want.Selection:
		return nil, nil, errors.New("the page answers another question")
	case got.Newest < want.AtLeast || got.Newest != final.Header.Slot:
		return nil, nil, errors.New("the page is stale")
	case got.Outcomes != wire.ListingDigest(data):
		return nil, nil, errors.New("the outcomes are not those of the page")
	}
	if got.Newest < j.Slot { // then the judge has not gone by this header
		if err := errors.Join(final.Finality.Verify(j.Network, &final.Header), j.recent(final.Header.Time, want.Waited)); err != nil {
			return nil, nil, err
		}
	}
	if err := j.Check(&signed)[0]; err != nil {
		return nil, nil, err
	}
	outcomes, err := wire.SplitListing(data)
	return got, outcomes, err
}
