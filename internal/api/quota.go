package api

import (
	"context"
	"net/http"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

type callerKey struct{}

// callerOf returns the caller that limitCallers found.
func callerOf(ctx context.Context) *access.Caller { return ctx.Value(callerKey{}).(*access.Caller) }

// nameOf is the name under which the core's budgets count a call.
func nameOf(ctx context.Context) string { return meterOf(ctx).lease.Caller() }

// limitCallers holds each call to its caller's quota, before its body is read.
func limitCallers(guard *access.Guard, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, key := frame.Offer(r); key != "" {
			r.Header.Set("Authorization", "Bearer "+key)
		}
		// A new node has no key, and learns from the registry where its peers are.
		caller, done, no := guard.Identify(r, r.URL.Path == harborlinev1connect.RegistryServiceRegistryProcedure)
		if no == nil {
			defer done()
			no = spend(caller, 1, nil)
		}
		if no == nil {
			no = caller.Calls.Take()
		}
		if no != nil {
			refuse(w, r, no)
			return
		}
		defer caller.Calls.Free()
		ctx, ended := caller.Bind(r.Context())
		defer ended()
		next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, callerKey{}, caller)))
	})
}

// spend charges for so many requests and a submission. One that is too large is left to be refused as that.
func spend(caller *access.Caller, requests int, submission []byte) *refusal.Error {
	if caller.Spend(requests, min(len(submission), wire.MaxSubmissionBytes)) {
		return nil
	}
	return caller.TooFast()
}
