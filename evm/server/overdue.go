package server

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
)

// An errand that got its home's yes in time commits with that time, even once later blocks have passed its end. Until it has ended it
// is overdue. A transaction waits for its holds, so no contract sees the end without the errand's calls. A call here knows of no holds,
// and so the server looks for doubt before it answers one.
//
// The server keeps its notes on errands as credits, under keys that the chain does not use. So each block has its own, and they are
// stored and taken back with it.

const overdueKey = "overdue"

// errandKey has an awaited, and endKey the id of the newest errand that ends in a second.
func errandKey(id sig.Hash) string { return "errand/" + string(id[:]) }
func endKey(second uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("end/"), second))
}

// awaited is the note on an errand.
type awaited struct {
	earlier   sig.Hash         // the errand before it with the same end, or zero
	contracts []common.Address // its party and all that it calls at home; none once it has ended
}

func (a *awaited) Code(c *codec.Coder) {
	a.earlier.Code(c)
	codec.Each(c, &a.contracts, 1+record.MaxCalls, func(c *codec.Coder, address *common.Address) { c.Fixed(address[:]) })
}

type overdue struct {
	id    sig.Hash
	until uint64
	// deadline is a slot by which any bundle with the home's yes is final. Release 0.6.0 may have followed the errand's end.
	deadline client.Slot
}

func (o *overdue) Code(c *codec.Coder) {
	o.id.Code(c)
	codec.Uint(c, &o.until)
	codec.Uint(c, &o.deadline)
}

type overdueList []overdue

func (l *overdueList) Code(c *codec.Coder) { codec.List(c, (*[]overdue)(l), math.MaxInt32) }

func awaitedIn(state record.State, id sig.Hash) (a awaited) {
	if codec.Decode(state(errandKey(id)), &a) != nil { // it was placed before the server kept notes
		return awaited{}
	}
	return a
}

func newestEnding(state record.State, second uint64) sig.Hash {
	return sig.Hash(common.BytesToHash(state(endKey(second))))
}

func overdueIn(state record.State) (l overdueList) {
	if stored := state(overdueKey); stored != nil {
		_ = codec.Decode(stored, &l) // noteErrands has written it
	}
	return l
}

// noteErrands returns the credits for a slot. It takes the state, and the time in seconds, after the last slot.
func (c *chain) noteErrands(state record.State, before uint64, outcomes []client.ChainOutcome) (credits []*minedTx) {
	notes, slot, now := overlayOn(state), outcomes[0].Slot, uint64(outcomes[0].Time.Unix())
	set := func(key string, value []byte) {
		if notes.set(key, value); len(credits) == 0 || len(credits[len(credits)-1].record.Writes) == math.MaxUint16 {
			credits = append(credits, &minedTx{record: new(record.Record)})
		}
		r := credits[len(credits)-1].record
		r.Writes = append(r.Writes, record.Write{Key: key, Value: value})
	}
	for _, o := range outcomes {
		for _, news := range errand.Read(c.id, o.Events) {
			a := awaited{earlier: awaitedIn(notes.get, news.ID).earlier}
			if e := news.Placed; e != nil && notes.get(errandKey(news.ID)) == nil {
				until := uint64(e.Until.Std().Unix())
				a = awaited{newestEnding(notes.get, until), contractsOf(e)}
				set(endKey(until), news.ID[:])
			}
			set(errandKey(news.ID), codec.Encode(&a))
		}
	}
	all := overdueIn(state)
	for second := before + 1; second <= min(now, before+uint64(errand.MaxLife/time.Second)); second++ {
		for id := newestEnding(notes.get, second); id != (sig.Hash{}); id = awaitedIn(notes.get, id).earlier {
			all = append(all, overdue{id, second, slot + c.deadline})
		}
	}
	all = slices.DeleteFunc(all, func(o overdue) bool { return slot > o.deadline || len(awaitedIn(notes.get, o.id).contracts) == 0 })
	if !slices.Equal(all, overdueIn(state)) {
		set(overdueKey, codec.Encode(&all))
	}
	return credits
}

func contractsOf(e *errand.Placed) []common.Address {
	contracts := []common.Address{common.HexToAddress(e.Party)}
	for _, leg := range e.Legs {
		var own record.Leg
		if leg.Chain == e.Home && len(leg.Calls) == 1 && json.Unmarshal(leg.Calls[0].Args, &own) == nil && len(own.AllCalls()) <= record.MaxCalls {
			for _, call := range own.AllCalls() {
				contracts = append(contracts, call.To)
			}
		}
	}
	return contracts
}
