// Package stall notices when a stream gives nothing. A follower outlasts any outage, which a command must not do in silence.
package stall

import (
	"context"
	"fmt"
	"iter"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

// Notice calls stalled once in each wait for the stream that reaches the patience. The loop's own time does not count, and
// stalled never runs beside it.
func Notice[T any](stream iter.Seq2[T, error], patience time.Duration, stalled func()) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		done := make(chan struct{})
		timer := time.AfterFunc(patience, func() {
			stalled()
			done <- struct{}{}
		})
		stop := func() {
			if !timer.Stop() {
				<-done
			}
		}
		for item, err := range stream {
			if stop(); !yield(item, err) {
				return
			}
			timer.Reset(patience)
		}
		stop()
	}
}

// Follow is the client's, but ends as unavailable once a span takes longer than the patience, unless that is zero.
func Follow(ctx context.Context, c *client.Client, chain, cursor string, patience time.Duration) iter.Seq2[*client.Span, error] {
	if patience == 0 {
		return c.Follow(ctx, chain, cursor)
	}
	return func(yield func(*client.Span, error) bool) {
		following, cancel := context.WithCancel(ctx)
		defer cancel()
		next := cursor
		for span, err := range Notice(c.Follow(following, chain, cursor), patience, cancel) {
			if err == nil {
				next = span.Next
			} else if following.Err() != nil && ctx.Err() == nil {
				at, _ := wire.ParseWatchCursor(next) // the client has taken it
				err = &client.Error{Code: client.CodeUnavailable, Message: fmt.Sprintf(
					"no gateway gives the history of %s from slot %d within %v. %s", chain, at.Slot, patience, Causes)}
			}
			if !yield(span, err) {
				return
			}
		}
	}
}

// Causes says why a follower may get nothing.
const Causes = "The network or the chain may be down, or its executors may have a gap in their history"
