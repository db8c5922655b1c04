package client

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// Status is one gateway's view of the network. Nothing in it is verified.
type Status struct {
	Gateway  int
	Zone     string // in the gateway's settings, if any
	Ready    bool
	Slot     Slot
	Time     time.Time // of Slot
	InFlight int       // submissions that the gateway has accepted, and that are not final yet
	Chains   []ChainStatus
	Nodes    []NodeStatus
	Outdated bool   // the gateway runs a release before 0.6.0
	Closed   *Error // why the gateway now refuses all submissions, or nil
	// Connections counts those of the gateway's clients. Full says why it turns new ones away, or is nil.
	Connections, ConnectionLimit int
	Full                         *Error
	// SlowCertificates is how long storage has lately taken to sign for its batches, if that is too long.
	SlowCertificates time.Duration
	// NewestRules is the newest version of the rules that its program knows.
	NewestRules int
	// Clock is when the gateway answered, by its own clock. Received is when the answer came, by this machine's.
	Clock, Received time.Time
}

// NodeStatus says whether a node, such as "storage:4", answers the gateway.
type NodeStatus struct {
	Name      string
	Answering bool
	Unready   bool // it answers, but does not do its job: it is catching up, or its disk is full
	Outdated  bool // it runs a release that is too old to have a link with the gateway
	// ArchiveFault says that it is unready since its archive is unchecked or silent, or has lost what it still lacks.
	ArchiveFault bool
	// ArchiveCrowded says that more nodes of its committee use its archive than may fail together.
	ArchiveCrowded bool
	// Backfilling says that it takes part in new work, and is unready only since it is still getting the past back.
	Backfilling bool
	// HoldsPast says that its storage group has grown, and that it has a stripe of all that was saved before.
	HoldsPast bool
	// ArchiveUnreadDays is how long the archived file that it read longest ago has gone unread. Only a read shows rot.
	ArchiveUnreadDays int
	// Zone is the one that it last named, if any.
	Zone string
	// NewestRules is the newest version of the rules that its program knows, or zero if it has not said.
	NewestRules int
}

// ChainStatus is how well a chain keeps up.
type ChainStatus struct {
	Name     string
	LagSlots Slot    // the age of its oldest work that no admitted report covers
	Lagging  bool    // flagged by the log: its new bundles abort
	Shed     float64 // the share of its submissions that the gateway refuses
	// The size of its state and the limit on that, by its executors' word. Zero if they have not told it.
	StateBytes, StateLimit uint64
	// Migration is nil unless the chain is migrating its state, and so serves no calls.
	Migration *Migration
}

// Migration is how far a chain has come with migrating its state.
type Migration struct {
	Since   Slot   `json:"since_slot"` // in which calls stopped
	Step    uint32 `json:"step"`       // the running one, counted from 1
	Visited uint64 `json:"visited"`    // entries, by that step
	Left    uint64 `json:"left"`       // entries that the step has yet to visit
}

// StatusOf converts the answer that a gateway has just given to the API's Status.
func StatusOf(gateway int, reply *pb.StatusResponse) *Status {
	s := &Status{
		Gateway: gateway, Ready: reply.GetReady(), Slot: Slot(reply.GetSlot()), Time: reply.GetTime().AsTime(),
		InFlight: int(reply.GetInFlight()), Outdated: reply.GetLinkVersion() < wire.LinkVersion, NewestRules: int(reply.GetNewestRules()),
		Received: time.Now(), Zone: reply.GetZone(), SlowCertificates: time.Duration(reply.GetSlowCertificatesMs()) * time.Millisecond,
	}
	if s.Clock = s.Received; reply.GetClock() != nil {
		s.Clock = reply.GetClock().AsTime()
	}
	if reply.GetClosed() != nil {
		s.Closed = fromRefusal(reply.GetClosed())
	}
	if s.Connections, s.ConnectionLimit = int(reply.GetConnections()), int(reply.GetConnectionLimit()); reply.GetFull() != nil {
		s.Full = fromRefusal(reply.GetFull())
	}
	for _, c := range reply.GetChains() {
		s.Chains = append(s.Chains, ChainStatus{
			Name: c.GetName(), LagSlots: Slot(c.GetLagSlots()), Lagging: c.GetLagging(), Shed: c.GetShed(),
			StateBytes: c.GetStateBytes(), StateLimit: c.GetStateLimitBytes(), Migration: migrationOf(c.GetMigration()),
		})
	}
	for _, node := range reply.GetNodes() {
		s.Nodes = append(s.Nodes, NodeStatus{
			Name: node.GetName(), Answering: node.GetAnswering(), Unready: node.GetUnready(), Outdated: node.GetOutdated(),
			ArchiveFault: node.GetArchiveFault(), ArchiveCrowded: node.GetArchiveCrowded(), Backfilling: node.GetBackfilling(),
			ArchiveUnreadDays: int(node.GetArchiveUnreadDays()), Zone: node.GetZone(), NewestRules: int(node.GetNewestRules()),
			HoldsPast: node.GetHoldsPast(),
		})
	}
	return s
}

func migrationOf(m *pb.Migration) *Migration {
	if m == nil {
		return nil
	}
	return &Migration{Slot(m.GetSinceSlot()), m.GetStep(), m.GetVisited(), m.GetLeft()}
}
