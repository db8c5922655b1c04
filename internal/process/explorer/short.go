package explorer

import (
	"bytes"
	"context"
	"encoding/hex"
	"regexp"
	"slices"
	"sync"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// At least the last keptIDs that pages have listed can be found by their first digits.
	keptIDs = 8192
	// mostListed are taken from one answer, so that a memo full of digits cannot push out all others.
	mostListed = 1024
	// searchedOutcomes of each chain, the newest, are searched too, since they may have come through another gateway.
	searchedOutcomes = 100
	maxCompletions   = 20
)

var (
	shortID = regexp.MustCompile(`^[0-9a-f]{8,63}$`)
	wholeID = regexp.MustCompile(`"[0-9a-f]{64}\\?"`) // as a JSON string, also inside another
)

// rememberListed notes the ids and accounts in a page's JSON, which look alike.
func (e *explorer) rememberListed(body []byte) {
	for _, quoted := range wholeID.FindAll(body, mostListed) {
		var id wire.ID
		_, _ = hex.Decode(id[:], quoted[1:1+2*len(id)]) // they are hex digits
		e.listed.put(id, true, keptIDs)
	}
}

// complete returns the ids and accounts that begin with some hex digits, of those that are recent or were lately listed.
func (e *explorer) complete(ctx context.Context, digits string) []string {
	prefix, found := []byte(digits), []string{}
	matches := func(id *wire.ID) bool {
		var text [2 * len(id)]byte
		hex.Encode(text[:], id[:(len(prefix)+1)/2])
		return bytes.HasPrefix(text[:], prefix)
	}
	ids := slices.Concat(e.listed.keys(), e.newestIDs(ctx))
	for _, f := range e.source.Recent(maxCompletions, func(f *gateway.Finished) bool { return matches(&f.ID) }) {
		ids = append(ids, f.ID)
	}
	for i := range ids {
		if matches(&ids[i]) {
			found = append(found, ids[i].String())
		}
	}
	slices.Sort(found)
	found = slices.Compact(found)
	return found[:min(len(found), maxCompletions)]
}

func (e *explorer) newestIDs(ctx context.Context) []wire.ID {
	ctx, cancel := context.WithTimeout(ctx, chainWait)
	defer cancel()
	byChain := make([][]wire.ID, e.network.ChainCount())
	var asking sync.WaitGroup
	for i := range byChain {
		asking.Go(func() {
			reply, err := e.source.Listing(ctx, wire.ChainID(i+1), wire.Selection{Limit: searchedOutcomes})
			if err != nil {
				return // the page never says that no such id exists
			}
			outcomes, _ := wire.SplitListing(reply.Data) // a quorum signed it
			for j := range outcomes {
				byChain[i] = append(byChain[i], outcomes[j].Outcome.ID)
			}
		})
	}
	asking.Wait()
	return slices.Concat(byChain...)
}
