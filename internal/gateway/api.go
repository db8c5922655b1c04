package gateway

import (
	"time"

	"harborline.example/harborline/internal/gateway/admin"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/pending"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/gateway/recent"
	"harborline.example/harborline/internal/gateway/update"
)

// Session is one stream's or call's submissions. Each gets exactly one last update, unless it is cancelled first.
type Session interface {
	// Check judges the form of submissions, and may be called from any goroutine. Arrived is when the oldest reached
	// the server. It returns the refusals that are certain, and the event that takes the others in, or nil.
	Check(arrived time.Time, list []Submission) (submit func(), refused []Update)
	// Cancel is an event. It ends the interest in those of some tags that are open, and returns their number. It
	// withdraws no submission.
	Cancel(tags []uint64) int
	// Close is an event. It cancels all tags, and nothing is delivered or taken in after it.
	Close()
}

// The gateway's methods take and give these types.
//
//nolint:revive // the parts describe them
type (
	Submission     = pending.Submission
	Line           = pending.Line
	Update         = update.Update
	Stage          = update.Stage
	Timing         = update.Timing
	ProvisionalLeg = update.ProvisionalLeg
	ChainOutcome   = update.ChainOutcome
	ReadMode       = query.ReadMode
	Question       = query.Question
	Memory         = query.Memory
	ReadRequest    = query.ReadRequest
	ReadReply      = query.ReadReply
	LookupReply    = query.LookupReply
	Blocks         = query.Blocks
	FetchReply     = query.FetchReply
	MoreReply      = query.MoreReply
	Section        = query.Section
	SpanRequest    = query.SpanRequest
	SpanReply      = query.SpanReply
	ListingReply   = query.ListingReply
	Status         = admin.Status
	Cancel         = ask.Cancel
	Pulse          = recent.Pulse
	Finished       = recent.Finished
	Latencies      = recent.Latencies
)

// The stages of an Update.
const (
	Waiting     = update.Waiting
	OutOfTurn   = update.OutOfTurn
	Saved       = update.Saved
	Provisional = update.Provisional
	Final       = update.Final
	Expired     = update.Expired
	Refused     = update.Refused
)

// The modes of a read, and its limits.
const (
	ReadFinal       = query.ReadFinal
	ReadAtLeast     = query.ReadAtLeast
	ReadExactly     = query.ReadExactly
	ReadProvisional = query.ReadProvisional
	MaxQuestions    = query.MaxQuestions
	MaxAnswerBytes  = query.MaxAnswerBytes
)
