package wire

import (
	"fmt"
	"reflect"

	"harborline.example/harborline/internal/base/codec"
)

// Each conversation has a range of kinds, in which its new messages take the next free number.
var constructors, kindOf = index(
	// Followers and sequencers.
	conversation{1, 19, kinds{
		1: of[Follow], 2: of[Unfollow], 3: of[ProvenSlice], 4: of[AskSlice], 5: of[FoundSlice], 6: of[AskTip], 7: of[Tip],
		8: of[Certificate], 9: of[ReportShare], 10: of[SignedChange], 11: of[AskSlices], 12: of[FoundSlices],
		13: of[ProposedSlice], 17: of[Clock], 18: of[Announcement], 19: of[Hurry],
	}},
	// Storage nodes and their users.
	conversation{20, 34, kinds{
		20: of[Store], 21: of[Receipt], 22: of[StoreRefused], 23: of[AskShards], 24: of[Shards], 25: of[Holdings],
		26: of[AskOpen], 27: of[OpenBatches], 29: of[AskFitness], 30: of[Fitness], 31: of[Rush], 32: of[PassedShards],
	}},
	// Gateways and executors.
	conversation{35, 59, kinds{
		35: of[IDsFull], 37: of[AskVersions], 38: of[Versions], 39: of[TakeOver], 40: of[Push],
		41: of[Results], 42: of[AskOutcomes], 43: of[Unresolved], 44: of[AskReads], 45: of[Answers], 46: of[AskRoots],
		47: of[Roots], 48: of[Unfed],
	}},
	// Sequencers, among themselves and with the other roles before they vote.
	conversation{60, 79, kinds{
		60: of[Proposal], 61: of[Vote], 62: of[AskViews], 63: of[Views], 64: of[AskHistory], 65: of[History],
		66: of[RelayedShares], 70: of[VoteMACs], 71: of[RelayedReceipts], 72: of[HeldBack], 73: of[AskHead], 74: of[Head],
		75: of[AskClock], 76: of[ClockReading], 77: of[DoubleVote], 78: of[AskFinalization], 79: of[Finalization],
	}},
	// The executors of one chain.
	conversation{80, 99, kinds{
		80: of[SignedRoot], 81: of[AskSignedRoot], 82: of[AskSnapshot], 83: of[Snapshot], 84: of[AskSnapshotPart],
		85: of[SnapshotPart], 86: of[AskRecords], 87: of[Records], 88: of[WellFormed],
	}},
	// Questions about a chain's history.
	conversation{100, 109, kinds{
		100: of[AskSpan], 101: of[SpanShare], 102: of[SpanMissing], 103: of[AskListing], 104: of[ListingShare],
		105: of[ListingMissing], 106: of[FollowSpans], 107: of[LiveSpan],
	}},
	// Whoever recovers a network, and its nodes.
	conversation{110, 119, kinds{
		110: of[AskRegistry], 111: of[KnownRegistry], 112: of[AskLogState], 113: of[LogState], 114: of[AskRenounce],
		115: of[Renounced], 116: of[AskPause], 117: of[Paused], 118: of[AskLastBatch], 119: of[LastBatch],
	}},
	// What is lost, and the checkpoints that a chain goes on from.
	conversation{150, 164, kinds{
		150: of[AskDebts], 151: of[Debts], 152: of[AskCheckpointPiece], 153: of[CheckpointPiece], 154: of[SlotLost],
		155: of[AskSavedState], 156: of[SavedState], 157: of[AskLacked],
		160: of[AskBody], 161: of[Body], 162: of[AskUnheld], 163: of[Unheld],
	}},
	// Sequencers, before they order a change of members or of the rules.
	conversation{165, 174, kinds{165: of[Cleared], 166: of[AskContact], 167: of[Readiness]}},
	// Shared executors and sequencers.
	conversation{175, 189, kinds{175: of[ReportShares], 176: of[ProvenSlices]}},
	// Gateways, for observers, and executors.
	conversation{210, 219, kinds{210: of[AskGenesisPiece], 211: of[GenesisPiece]}},
	// Gateways and executors, about room at hot keys.
	conversation{220, 229, kinds{220: of[AskTickets], 221: of[Tickets]}},
	// Executors and gateways, about passes.
	conversation{230, 234, kinds{230: of[SpentPasses]}},
	// Sequencers and the other roles, about trains.
	conversation{190, 194, kinds{190: of[Ran], 191: of[Unproven], 192: of[Pace], 193: of[Omitted], 194: of[Leaving]}},
	// Storage nodes and sequencers, about packs.
	conversation{195, 209, kinds{
		195: of[PackCertificate], 196: of[AskPacked], 197: of[Packed], 198: of[PackOffers], 199: of[AskChunk], 200: of[FoundChunk],
		201: of[AskCatalog], 202: of[Catalog],
	}},
	// Sequencers, when one passes over the past.
	conversation{235, 244, kinds{235: of[AskBase], 236: of[Base]}},
	// Sequencers, and the followers of the overview.
	conversation{245, 247, kinds{245: of[briefSlice]}},
	// The sequencers of a large committee.
	conversation{248, 250, kinds{248: of[Gathered]}},
)

type kinds map[uint8]func() Message

type conversation struct {
	first, last uint8
	kinds       kinds
}

func of[T any, P codec.Pointer[T]]() Message { return P(new(T)) }

func index(conversations ...conversation) (all [256]func() Message, byType map[reflect.Type]uint8) {
	byType = map[reflect.Type]uint8{}
	for _, c := range conversations {
		for kind, construct := range c.kinds {
			if kind < c.first || kind > c.last || all[kind] != nil {
				panic(fmt.Sprintf("kind %d is taken, or outside its range of %d to %d", kind, c.first, c.last))
			}
			all[kind], byType[reflect.TypeOf(construct())] = construct, kind
		}
	}
	byType[reflect.TypeFor[*PreparedSlice]()] = byType[reflect.TypeFor[*ProvenSlice]()]
	byType[reflect.TypeFor[*PreparedBrief]()] = byType[reflect.TypeFor[*briefSlice]()]
	byType[reflect.TypeFor[*PreparedFind]()] = byType[reflect.TypeFor[*FoundSlice]()]
	byType[reflect.TypeFor[*PreparedHistory]()] = byType[reflect.TypeFor[*History]()]
	return all, byType
}
