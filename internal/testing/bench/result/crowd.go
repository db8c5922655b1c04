package result

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// longestMove is how long a client may be without a gateway after a fault, and still count as served.
const longestMove = 10 * time.Second

// Crowd is how a workload's clients were served.
type Crowd struct {
	Clients       int    `json:"clients"`
	ClientsServed int    `json:"clients_served"`
	Watch         Times  `json:"watch_ms"`
	ClientsMoved  int    `json:"clients_moved"`
	LongestMove   Millis `json:"longest_move_ms"`
}

type outcomeKey struct {
	id    wire.ID
	chain wire.ChainID
}

// watched is what a crowd's check needs of a submission.
type watched struct {
	Number       uint64
	ID           wire.ID
	Due          record.Time
	Chains, Told record.Chains // those of its legs, and those that told its outcome
}

func watchedOf(sheet *record.Record, s *record.Submission) watched {
	w := watched{Number: s.Number, ID: s.ID, Due: s.Due, Chains: s.Chains}
	if a := sheet.Resolved(s); a != nil {
		for i := range a.Outcomes.Count {
			w.Told[i] = sheet.Outcomes.At(a.Outcomes.First + i).Chain
		}
	}
	return w
}

// addCrowd holds what each client got against the outcomes that its user's submissions had. A client that was not served fails the run.
func (t *Tally) addCrowd(r *Result, rec *record.Record, plan func(number uint64) *traffic.Plan) {
	if r.Clients = len(rec.Watchers); r.Clients == 0 {
		return
	}
	signed, rows := signedBy(rec, t.Watched, plan)
	var waits []Millis
	var firstFault string
	for i := range rec.Watchers {
		w := &rec.Watchers[i]
		got, fault := judgeWatcher(w, signed[w.Account], len(rec.Outages) > 0)
		for key, at := range got {
			if s := rows[key.id]; s != nil && !t.exposure.exposed(&s.Chains, s.Due, at) {
				waits = append(waits, between(s.Due, at))
			}
		}
		if fault == "" {
			r.ClientsServed++
		} else if firstFault == "" {
			firstFault = fmt.Sprintf("client %d: %s", i, fault)
		}
		r.ClientsMoved, r.LongestMove = r.ClientsMoved+min(w.Moves, 1), max(r.LongestMove, millis(w.LongestMove))
	}
	if r.Watch = summarize(waits); firstFault != "" {
		r.Failures = append(r.Failures, fmt.Sprintf("%d clients were not served, such as %s", r.Clients-r.ClientsServed, firstFault))
	}
}

// signedBy returns the outcomes that each watched account has signed, and the rows of those and of all that were seen.
func signedBy(
	rec *record.Record, submissions []watched, plan func(uint64) *traffic.Plan,
) (map[sig.PublicKey][]outcomeKey, map[wire.ID]*watched) {
	signed, rows := map[sig.PublicKey][]outcomeKey{}, map[wire.ID]*watched{}
	for _, w := range rec.Watchers {
		signed[w.Account] = nil
		for _, seen := range w.Sightings {
			rows[seen.ID] = nil
		}
	}
	for i := range submissions {
		s := &submissions[i]
		if _, seen := rows[s.ID]; seen {
			rows[s.ID] = s
		}
		for _, leg := range plan(s.Number).Legs {
			if list, watching := signed[leg.Signer]; watching && slices.Contains(s.Told.List(), uint16(leg.Chain)) {
				signed[leg.Signer], rows[s.ID] = append(list, outcomeKey{s.ID, leg.Chain}), s
			}
		}
	}
	return signed, rows
}

// judgeWatcher returns when a client got each outcome, which is Never for one that it missed, and why it was not served.
func judgeWatcher(w *record.Watcher, signed []outcomeKey, faults bool) (got map[outcomeKey]record.Time, fault string) {
	got = map[outcomeKey]record.Time{}
	if w.LongestMove > longestMove || (w.Moves > 0 && !faults) {
		fault = fmt.Sprintf("it lost its gateway, for up to %v", w.LongestMove)
	}
	for _, seen := range w.Sightings {
		key := outcomeKey{seen.ID, seen.Chain}
		if _, again := got[key]; again {
			fault = fmt.Sprintf("it got %s twice on chain %d", seen.ID, seen.Chain)
		}
		got[key] = seen.At
	}
	for _, key := range signed {
		if _, has := got[key]; !has && slices.Contains(w.Chains, key.chain) {
			got[key], fault = record.Never, fmt.Sprintf("it missed %s on chain %d", key.id, key.chain)
		}
	}
	if w.Failure != "" {
		fault = w.Failure
	}
	return got, fault
}
