package app

import (
	"encoding/json"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// A chain that forfeits may have lost the leg that closed an errand, and cannot tell which errand that was. So all that are open at
// such a loss are in doubt. They are not carried again, and they end as forfeited, without their Lapsed. This file is for executors.

// DoubtKey has, as a counter, the chain's time at its last such loss.
var DoubtKey = errandPrefix + "doubt"

// inDoubt holds for an errand without a date too, since that was placed before any forfeit that notes doubts began.
func (l *lapsing) inDoubt(doubted wire.Time) bool { return doubted != 0 && l.Placed <= doubted }

// ErrandInDoubt reports whether an errand was placed by such a time, and has yet to reach its end.
func ErrandInDoubt(get func(key string) []byte, id sig.Hash, doubted wire.Time) bool {
	var a Appointment
	var l lapsing
	return codec.Decode(get(UnnamedAppointmentKey(id)), &a) == nil && json.Unmarshal(a.Args, &l) == nil && l.inDoubt(doubted)
}

// ErrandIsOpen reports whether an errand has neither committed nor ended.
func ErrandIsOpen(get func(key string) []byte, id sig.Hash) bool { return get(errandKey(id)) != nil }

// ErrandEndedBy returns the id of the errand that a call of errand.Lapse is for.
func ErrandEndedBy(args []byte) sig.Hash {
	var l lapsing
	_ = json.Unmarshal(args, &l) // place has written them
	return l.ID
}
