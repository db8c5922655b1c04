package gateway

import (
	"harborline.example/harborline/internal/gateway/admin"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/gateway/recent"
)

// The parts whose methods are the gateway's own.
type (
	queries = query.Service
	admins  = admin.Service
	history = recent.Log
)

// What those methods take and give.
type (
	Cancel      = ask.Cancel
	Question    = query.Question
	ReadMode    = query.ReadMode
	ReadRequest = query.ReadRequest
	ReadReply   = query.ReadReply
	Memory      = query.Memory
	LookupReply = query.LookupReply
	SpanReply   = query.SpanReply
	FetchReply  = query.FetchReply
	Section     = query.Section
	Status      = admin.Status
	Pulse       = recent.Pulse
	Finished    = recent.Finished
	Latencies   = recent.Latencies
)

// The modes and limits of a read.
const (
	ReadFinal       = query.ReadFinal
	ReadAtLeast     = query.ReadAtLeast
	ReadExactly     = query.ReadExactly
	ReadProvisional = query.ReadProvisional
	MaxQuestions    = query.MaxQuestions
	MaxAnswerBytes  = query.MaxAnswerBytes
)
