package api

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

type callerKey struct{}

// callerOf returns the caller that limitCallers found.
func callerOf(ctx context.Context) *access.Caller { return ctx.Value(callerKey{}).(*access.Caller) }

// limitCallers holds each call to its caller's quota, before its body is read.
func limitCallers(guard *access.Guard, next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A new node has no key, and learns from the registry where its peers are.
		caller, no := guard.Identify(r, r.URL.Path == harborlinev1connect.RegistryServiceRegistryProcedure)
		if no == nil {
			no = spend(caller, 1, nil)
		}
		if no == nil {
			no = caller.Calls.Take()
		}
		if no != nil {
			_ = errorWriter.Write(w, r, connectError(no)) // it fails only if the client has gone
			return
		}
		defer caller.Calls.Free()
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller)))
	})
}

// spend charges for so many requests and a submission. One that is too large is left to be refused as that.
func spend(caller *access.Caller, requests int, submission []byte) *refusal.Error {
	if caller.Spend(requests, min(len(submission), wire.MaxSubmissionBytes)) {
		return nil
	}
	return caller.TooFast()
}

// tagged is a submission or a read on a stream.
type tagged interface{ GetTag() uint64 }

// afford refuses the items for which the stream's caller has no quota left, and returns the rest.
func afford[T tagged](st *stream, items []T, submission func(T) []byte) []T {
	bytes := 0
	for _, item := range items {
		bytes += len(submission(item))
	}
	if len(items) == 0 || st.caller.Spend(len(items), bytes) {
		return items
	}
	kept := items[:0]
	for _, item := range items {
		if no := spend(st.caller, 1, submission(item)); no != nil {
			st.settle(refusedNews(item.GetTag(), no))
		} else {
			kept = append(kept, item)
		}
	}
	return kept
}
