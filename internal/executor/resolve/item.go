package resolve

import (
	"math/bits"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// stage is where an item stands.
type stage uint8

const (
	ready    stage = iota // to be tried in this slot; no item is left so between slots
	parked                // a deciding leg without the others' verdicts, or without the time
	behind                // it depends on an earlier call of its sender that has yet to run
	blocked               // it waits for the holders of a key
	yielding              // it would hold a key that an older call waits for
	deferred              // the slot or its report was full, the state is being migrated, or it waits for the keys that it revokes
	voted                 // a leg that has run and holds its keys, or has said no
	stacked               // a deciding leg that said yes, or a transaction that depends on the stack
	done
)

// item is one chain's part of one submission.
type item struct {
	// What the log said.
	position uint64 // counts the chain's entries; bundles have the same order on all their chains
	id       wire.ID
	place    wire.Place
	gateway  uint8
	signer   app.Account // whose line it stands in
	agent    *agent
	method   string // of its first call
	args     []byte
	several  bool           // args has all its calls
	chains   []wire.ChainID // nil for a transaction
	decider  wire.ChainID
	messages []wire.LegMessage
	amounts  *amounts    // nil unless the bundle has open amounts; it gathers their values too
	header   []byte      // encoded, if the chain may come to withdraw from its bundle
	earliest wire.Time   // of a scheduled call: as its appointment had it
	refusal  wire.Reason // of a call that was overtaken or met a limit on arrival, and only has to say so

	// How far it has come.
	stage     stage
	votes     legSet    // those whose yes is in the log
	inLine    bool      // it is among its sender's waiting calls
	key       string    // if blocked or yielding, or in Chain.noesOnStack
	rival     bool      // it waits to have key to itself, and counts toward LegsPerKey
	due       wire.Slot // when it is tried again in any case, or 0
	waited    wire.Slot // in waits that have a limit, before since
	since     wire.Slot // when such a wait began, or 0
	stackedAt uint64    // its order among the stacked
	ran       setting   // in which it took its holds
	shared    bool      // it is in a group, or uses an unknown amount, so its effect only lists its holds
	effect    effect    // one that is not voted or stacked has a reason only if it has yet to report that no
	forecast  []touch   // of a leg that has stood aside, by key, without values or cells
	passed    []use     // of later calls, ascending
	standing
	revoked []app.Account // of a change of keys: those that its last run took authority from
	heir    *app.Account  // of a bequest that waits for them: the account whose keys they are

	withdrawn      wire.Slot // of its last withdrawal, or 0
	spent          uint64    // the fuel of its own runs
	output         uint64    // as outputOf counts it; in a group, the most of any order
	late           legSet    // those whose yes left the deciding leg no turn
	postponed      bool      // its last run was too large for what was left of a slot
	passedAsHolder bool      // it holds keys, and a later call of its sender has taken effect
	passedInLine   bool      // a later call of its sender has gone ahead on the strength of its claims
	squeezed       bool      // another call may have used the room in a counter that later calls of its sender left for it
	missedLog      bool      // it is squeezed because its yes has missed the log
	lent           uint64    // the room that later calls of its sender have used in counters that it needs
	claimedIn      uint64    // the version of the application that made its last claims, plus one
	forecasting    certainty

	// Nothing below is part of the chain's state.
	call        app.Runnable
	sender      *sender
	leader      *item     // the call that it waits behind, until that has ended
	followers   line      // the calls that wait behind it
	legAt       uint32    // in Chain.legs
	timerAt     uint32    // in Chain.timers
	announcedIn wire.Slot // only to tell whether that was in this slot
	doubted     wire.Time // of a lapse: as app.Invocation has it, set before each run
	phase       phase     // while it is ready
	room        room
	kept        bool // it has outlived its first try, and is in Chain.items
	listed      bool // it is among its sender's unforecast legs, or its forecast is in Chain.forecasts
	narrowed    bool // its forecast is within its present claims, so to narrow it again would change nothing
	dirty       bool
	size        int       // its part of Chain.backlogBytes
	large       int       // and of Chain.largeBytes
	logHash     *sig.Hash // of what the log said, once it is needed
}

func (it *item) isLeg() bool { return it.chains != nil }

// methodToRun goes with args.
func (it *item) methodToRun() string {
	if it.several {
		return wire.SeveralCalls
	} else if it.isScheduled() {
		return app.ScheduledMethod(it.method)
	}
	return it.method
}

func (it *item) refused() bool { return it.refusal.Cause != wire.Committed }

func (it *item) missingVotes() int { return len(it.chains) - bits.OnesCount8(uint8(it.votes)) }

// legSet has a bit for each of an item's chains.
type legSet uint8

func (s legSet) first() int { return bits.TrailingZeros8(uint8(s)) }

// awaited is the legs that keep a bundle open. The deciding one is among them only once it has its turn.
func (it *item) awaited() legSet {
	missing := legSet(1<<len(it.chains)-1) &^ it.votes
	if decider := slices.Index(it.chains, it.decider); decider >= 0 && missing != 1<<decider {
		missing &^= 1 << decider
	}
	return missing
}

// culprit is the chain that a bundle's timeout is due to.
func (it *item) culprit() wire.ChainID {
	awaited := it.chains[it.awaited().first()]
	if awaited == it.decider && it.late != 0 {
		return it.chains[it.late.first()]
	}
	return awaited
}

// setEffect keeps an effect whose touches are borrowed.
func (it *item) setEffect(e effect) {
	e.touches = append(it.effect.touches[:0], e.touches...)
	it.effect = e
}

// detach copies what the item shares with its section, which has memos and others' entries too.
func (it *item) detach() {
	own := append(it.room.bytes[:0], it.args...)
	it.args = slices.Clip(own)
	it.messages = append(it.room.messages[:0], it.messages...)
	for i := range it.messages {
		m, start := &it.messages[i], len(own)
		own = append(own, m.Data...)
		m.Data = slices.Clip(own[start:])
	}
	it.room = room{own, it.messages}
}

// room is memory that an item passes on to the next.
type room struct {
	bytes    []byte
	messages []wire.LegMessage
}

// recycle keeps a finished item for reuse.
func (c *Chain) recycle(it *item) {
	if it.empty() {
		c.spare.put(it)
	}
}

// empty makes a finished item fit for reuse, unless it is a large one. It reports whether it did.
func (it *item) empty() bool {
	const maxBytes, maxTouches = 1024, 16
	touches := it.effect.touches
	if cap(it.room.bytes) > maxBytes || cap(touches) > maxTouches || cap(it.followers) > maxTouches {
		return false
	}
	clear(touches)
	*it = item{room: it.room, effect: effect{touches: touches[:0]}, followers: it.followers}
	return true
}

func (it *item) measure() int {
	size := it.inputBytes() + len(it.header) + len(it.effect.result)
	for _, event := range it.effect.events {
		size += len(event.Data)
	}
	const perTouch = 80
	for i := range it.effect.touches {
		size += perTouch + len(it.effect.touches[i].key) + len(it.effect.touches[i].value)
	}
	return size
}
