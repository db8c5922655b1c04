// Package quirk lists how calls ran differently under the earlier versions of the rules.
//
// An author's functions take an *app.Context and call package bank, so those same packages have to run them in old slots too.
// They ask for no version. Where an old slot differs they look at one named field of a Set, which is zero today.
// Recorded digests in the tests of package apps hold each version, so no row of the table may ever change.
//
// A run has the quirks of its own chain's version, and after wire.RollingRules the chains of a bundle may be one version apart. So
// from there on, nothing that another chain relies on may be a quirk: it has to ask wire.Network.SharedRulesAt.
package quirk

import "harborline.example/harborline/internal/protocol/wire"

// Set is the quirks of one version.
type Set struct {
	// Of package app.
	RoundedJSON        bool // large integers are rounded where any value may stand, and any type that reads itself takes null
	LibraryJSON        bool // JSON is read and refused as by encoding/json
	UnboundedDecoding  bool // decoded arguments may take any amount of memory
	UnguardedNames     bool // a call may use another package's keys, and send its messages
	ShortKeys          bool // a table's name counts toward the limit on a key
	UnclippedErrors    bool // the text of an error that unwinds a call may be too long for a report
	FewEvents          bool // a call may emit 16
	NoKeys             bool // no call changes an account's keys
	UnaddressedJSON    bool // a value without an address is not written by the methods of its pointer
	UntypedValues      bool // a stored value has no hash of its layout
	NoRoomForKeys      bool // a full state, or a full list of keys, refuses their replacement
	UnorderedPastCalls bool // calls that are scheduled for past times lose their order
	UncheckedSchedules bool // a migration may schedule a call that cannot be made
	TextOnlyJSON       bool // keys and scheduled calls' arguments lose the bytes that are not UTF-8
	NoHeirs            bool // all of the genesis data is the application's
	NoErrands          bool // no call places or carries one, or sends an answer, and any call may send and receive what would be their messages
	UnlimitedSessions  bool // a grant has no payees and no period
	NoBequests         bool // no call gives accounts the keys of an older chain
	UnheardEventsCount bool // the limits on events bind a genesis and a migration, though nobody hears theirs
	UndatedErrands     bool // an errand's end does not say when it was placed
	UncountedErrands   bool // a session may place an errand, or schedule a call, that counts against none of its limits
	OwnersBequeath     bool // an open chain takes keys on its owner's word, and never in place of those of its genesis data
	IdleUnitCaps       bool // a session's cap for the asset that is its chain's unit is stored, and binds nothing

	// Of package resolve.
	UnrankedRivals      bool // a leg that is last to vote is refused and passed for the sake of those that wait for the same key
	StaleAgenda         bool // a slot starts whatever a due name holds by then
	PassedLegs          bool // on a contended chain, a transaction passes its sender's legs that stand aside
	UnrankedChanges     bool // a key that is being revoked may still change keys, and crowd the revocation out
	UnguardedCaps       bool // lowering a session's cap is no revocation
	ImpatientChanges    bool // a transaction that changes keys may wait for a key only as long as any other
	UncountedLoans      bool // a call fails for room in a counter that its sender's later call has used, if others use the rest
	StaleTime           bool // a call that a timer wakes runs at the time of the last slice
	UnreportedWork      bool // only a batch makes a chain owe a heartbeat
	LateAlarms          bool // an alarm heeds neither a migration's appointments nor slow slots
	UnpacedBacklog      bool // scheduled calls start at full pace, however late the chain's reports are
	MovingMigrationTime bool // a migration's steps see the time of their slots
	CopiedLargeValues   bool // a migration copies even the large values that it replaces
	SilentDeciders      bool // a deciding leg gives no verdict once its own wait, or another leg's, has taken its last turn
	EagerClaims         bool // on a contended chain, each call that waits for its sender is rehearsed at once
	NoWithdrawals       bool // a bundle whose verdict is overdue keeps other calls waiting until its deadline
	BlindForfeits       bool // a forfeit puts scheduled calls off, and leaves open the errands that may have committed
	NameableRetries     bool // a call can name a scheduled call that is to be made again, and so take it back
	CouriersSign        bool // history has an errand's commit under its courier
	MisnamedMisses      bool // a leg that lacks room after a missed report blames a later call of its sender
	NoOwnLanes          bool // nothing keeps out a leg without a position
	RefusedRegrants     bool // a waiting call fails if its key gets another role that allows it too
	LateSuspensions     bool // a transaction that had waited runs on a suspended chain
	UnexplainedNoes     bool // a credit becomes final under a stacked take for which a leg has failed

	// Of the bundled applications.
	UncappedCards    bool // a session may sell or offer any number of cards
	Unannounced      bool // payments, trades and sales emit no events
	ZeroEvents       bool // a payment of nothing emits its event
	UnboundedClaims  bool // a leg may receive any amount from trusted chains
	TerseUntrusted   bool // the refusal of an untrusted chain names no query
	UnboundedGenesis bool // the first balances may add up to any amount
	LoosePayments    bool // any JSON with a payment's fields is taken for one
	NoSources        bool // a bank does not look for chains that it only receives from
	NoFirstValue     bool // a bank does not note what its genesis held
	NoAssetUnits     bool // a bank does not look for an asset that is its unit
	NoPadding        bool // orders and rounds keep no room in the state for their end
	Unrepaired       bool // the positions without a stop have not been counted
	NoStops          bool // markets have no sessions, and no mark closes out a position or voids a quote
	UnfilteredPages  bool // a cancel reads every page at its price
	EndlessMatch     bool // an order whose trial run finds a page gone reads it until its fuel is spent

	// Of the port.
	UnheardOwners  bool // no function runs after a change of keys, so an exit stays, and a session may name one
	InstantRaises  bool // a higher cap counts at once, and so does that of a new token
	ForeignPauses  bool // a pause or a closing holds other chains' assets too
	NoRoomForExits bool // a full state refuses the review of an exit
	PaddedPayees   bool // a deposit is credited to an address that is padded with zeros, or to the issuer

	// Of EVM chains.
	LowLegNonces       bool // a leg's call is shown with a nonce that its signer's transactions use too
	CheapPrecompiles   bool // their gas counts against the budget like any other
	NoAssetTokens      bool // the system contract has no functions for assets
	UnwittingContracts bool // whoever can make a contract call the system contract can make any call from it, and write its storage
	RealIDsInDrills    bool // a leg's calls see the real network's id
}

// table has each version as it differs from the next.
var table = func() (t [wire.NewestRules + 1]Set) {
	var q Set
	q.UndatedErrands, q.UncountedErrands, q.BlindForfeits = true, true, true
	q.NameableRetries, q.CouriersSign, q.MisnamedMisses = true, true, true
	q.UnheardOwners, q.InstantRaises, q.ForeignPauses, q.NoRoomForExits, q.PaddedPayees = true, true, true, true, true
	q.OwnersBequeath, q.IdleUnitCaps = true, true
	q.RefusedRegrants, q.LateSuspensions, q.UnexplainedNoes = true, true, true
	q.UnwittingContracts, q.RealIDsInDrills = true, true
	q.NoOwnLanes = true
	t[6] = q

	q.NoAssetUnits, q.NoAssetTokens, q.UnlimitedSessions = true, true, true
	q.NoBequests, q.NoErrands = true, true
	q.EagerClaims, q.EndlessMatch = true, true
	q.NoWithdrawals, q.UnfilteredPages = true, true
	t[5] = q

	q.UnaddressedJSON = true
	q.LowLegNonces, q.CheapPrecompiles = true, true
	q.StaleAgenda = true
	q.PassedLegs = true
	q.NoRoomForKeys = true
	q.UnrankedChanges = true
	q.UnguardedCaps = true
	q.ImpatientChanges = true
	q.UncountedLoans = true
	q.UnrankedRivals = true
	q.StaleTime = true
	q.UnreportedWork = true
	q.LateAlarms = true
	q.UnpacedBacklog = true
	q.MovingMigrationTime = true
	q.UnorderedPastCalls = true
	q.UncheckedSchedules = true
	q.TextOnlyJSON = true
	q.CopiedLargeValues = true
	q.UncappedCards = true
	q.SilentDeciders = true
	q.NoHeirs = true
	q.UnheardEventsCount = true
	t[4] = q

	q.NoKeys, q.NoSources, q.ZeroEvents, q.NoFirstValue = true, true, true, true
	t[3] = q

	q.RoundedJSON, q.UnboundedDecoding, q.UnguardedNames, q.ShortKeys, q.UnclippedErrors = true, true, true, true, true
	q.UnboundedGenesis, q.LoosePayments, q.NoPadding, q.Unrepaired = true, true, true, true
	t[2] = q

	q.LibraryJSON, q.FewEvents, q.UntypedValues = true, true, true
	q.Unannounced, q.UnboundedClaims, q.TerseUntrusted, q.NoStops = true, true, true, true
	t[1] = q
	return t
}()

// Carrier is embedded in app.View. It shows a run's quirks to Harborline's own packages, and nothing to authors.
type Carrier struct{ rules wire.Rules }

// Under returns the Carrier of a run under a version of the rules.
func Under(rules wire.Rules) Carrier { return Carrier{rules} }

func (c Carrier) quirks() *Set { return &table[c.rules] }

// Of returns the quirks of an *app.View or an *app.Context. They must not be changed.
func Of(run interface{ quirks() *Set }) *Set { return run.quirks() }
