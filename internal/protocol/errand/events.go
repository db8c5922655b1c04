package errand

import (
	"encoding/json"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// The events of errands, each of which is a Notice. Every leg emits EventDone, and only the home the others.
const (
	EventPlaced = "_errand"
	EventDone   = "_errand_done"
	EventLapsed = "_errand_lapsed"
	// EventForfeited takes the place of EventLapsed if the home has lost a bundle that may have carried the errand.
	EventForfeited = "_errand_forfeited"
)

// Board is the account that a home names in these events. So its history lists the chain's errands, and proves that none is left out.
var Board = sig.PublicKey(sig.DigestBytes("harborline/errand-board/1", nil))

// Notice is the data of an event.
type Notice struct {
	ID    sig.Hash      `json:"id"`
	Party sig.PublicKey `json:"party"`
	Board sig.PublicKey `json:"board,omitzero"`
	// Part is the next PartBytes of a placed errand, or its rest.
	Part []byte `json:"part,omitempty"`
}

// Actor returns the account that has acted in an outcome. Before version 7 of the rules, history has a courier in a party's place.
// An abort has no events, and stays its courier's, since anybody can claim a party.
func Actor(call wire.Call, events []wire.Event) sig.PublicKey {
	var n Notice
	if call.Method == Call && len(events) > 0 && events[0].Name == EventDone && json.Unmarshal(events[0].Data, &n) == nil {
		return n.Party
	}
	return call.Signer
}

// PartBytes is what fits in one event beside the other fields.
const PartBytes = 576

// Placed is an errand with its bytes.
type Placed struct {
	Terms
	ID    sig.Hash
	Bytes []byte
}

// News is what became of one errand on its home.
type News struct {
	Event string
	ID    sig.Hash
	// Placed is nil unless the event is EventPlaced.
	Placed *Placed
}

// Read returns the news in one outcome's events on a home, in order. It passes over what an application has made up in their
// likeness, unless that is a whole errand of this home. Only its bundle can show that such a one was never placed.
func Read(home wire.ChainID, events []wire.Event) (news []News) {
	var id sig.Hash
	var gathered []byte
	for _, event := range events {
		var n Notice
		if !slices.Contains([]string{EventPlaced, EventDone, EventLapsed, EventForfeited}, event.Name) || json.Unmarshal(event.Data, &n) != nil || n.Board != Board {
			continue
		} else if event.Name != EventPlaced {
			news = append(news, News{Event: event.Name, ID: n.ID})
			continue
		} else if n.ID != id {
			id, gathered = n.ID, nil
		}
		if gathered = append(gathered, n.Part...); len(gathered) > MaxBytes || IDOf(gathered) != id {
			continue
		}
		p := &Placed{ID: id, Bytes: gathered}
		if gathered = nil; json.Unmarshal(p.Bytes, &p.Terms) == nil && p.Check() == nil && p.Home == home {
			news = append(news, News{EventPlaced, id, p})
		}
	}
	return news
}
