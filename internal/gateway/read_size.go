package gateway

import (
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// MaxAnswerBytes bounds the results of one read.
	MaxAnswerBytes = 16 << 20
	// askedAtOnce is how many of a read's questions executors have at a time. The next is asked when one is answered,
	// so a read that turns out too large, or is cancelled, has made them produce at most MaxAnswerBytes in vain.
	askedAtOnce = MaxAnswerBytes / wire.MaxAnswerBytes
	// questionBytes and argumentCopies are what a read is charged beside its answers. They also keep one caller
	// from reaching maxQuestions or maxQuestionBytes.
	questionBytes, argumentCopies = 4 << 10, 4
)

var errAnswersTooLarge = refusal.New(refusal.TooLarge, "the answers exceed %d bytes; ask for fewer", MaxAnswerBytes)

// Memory is a caller's share of the gateway's memory. A read takes from it as it grows, and gives all back as it ends.
type Memory interface {
	Take(bytes int) *refusal.Error
	Free(bytes int)
}

// Check refuses a question that is past a limit.
func (q *Question) Check() *refusal.Error {
	switch {
	case len(q.Query) > wire.MaxNameBytes:
		return refusal.New(refusal.Malformed, "a query's name has at most %d bytes", wire.MaxNameBytes)
	case len(q.Args) > wire.MaxQueryBytes:
		return refusal.New(refusal.TooLarge, "a query's arguments have at most %d bytes", wire.MaxQueryBytes)
	}
	return nil
}

func (r *read) take(bytes int) *refusal.Error {
	if r.Memory == nil {
		return nil
	}
	no := r.Memory.Take(bytes)
	if no == nil {
		r.held += bytes
	}
	return no
}

func (r *read) free(bytes int) {
	if r.Memory != nil {
		r.Memory.Free(bytes)
		r.held -= bytes
	}
}
