package api

import (
	"context"
	"net/http"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

type callerKey struct{}

// callerOf returns the caller that limitCallers found.
func callerOf(ctx context.Context) *access.Caller { return ctx.Value(callerKey{}).(*access.Caller) }

// nameOf is the name under which the core's budgets count a call.
func nameOf(ctx context.Context) string { return meterOf(ctx).lease.Caller() }

// limitCallers holds each call to its caller's quota and to the gateway's room, before its body is read.
func (s *service) limitCallers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if offered, _ := frame.Offer(r); offered && r.URL.Path == frame.Path && !s.observes() {
			s.serveSocket(w, r)
			return
		}
		ctx, ended, no := s.admit(r.Context(), w, r)
		if no != nil {
			s.answerUnplaced(w, r, func() { refuse(w, r, no) })
			return
		}
		defer ended()
		if next.ServeHTTP(w, r.WithContext(ctx)); r.ProtoMajor > 1 {
			sendRest(w, r)
		}
	})
}

// answerUnplaced answers a request that has no place. HTTP/1 has one request on a connection at a time, so that bounds them.
func (s *service) answerUnplaced(w http.ResponseWriter, r *http.Request, answer func()) {
	if r.ProtoMajor == 1 {
		answer()
		return
	}
	defer s.guard.Unplaced(r.Context())()
	answer()
	sendRest(w, r)
}

// sendRest waits until the client has taken a reply. The HTTP/2 server would wait after the handler's end, where nothing counts it.
func sendRest(w http.ResponseWriter, r *http.Request) {
	r.Body.Close()
	_ = http.NewResponseController(w).Flush() // it fails only if the client has gone
}

// admit returns a context with the request's caller, and a function to call when the call has ended.
func (s *service) admit(ctx context.Context, w http.ResponseWriter, r *http.Request) (_ context.Context, ended func(), no *refusal.Error) {
	var caller *access.Caller
	defer func() {
		if no == nil {
			caller.Excess(1, 0)
		} else if r.ProtoMajor == 1 || no.Code != refusal.OverQuota || caller == nil || caller.Excess(0, 1) > 0 {
			access.SlowDown(r.Context())
		}
	}()
	// A new node has no key, and learns from the registry where its peers are.
	public := r.URL.Path == harborlinev1connect.RegistryServiceRegistryProcedure
	if no := access.Refusal(r.Context()); no != nil {
		if w.Header().Set("Connection", "close"); !public && r.URL.Path != harborlinev1connect.GatewayServiceStatusProcedure {
			return nil, nil, no
		}
		access.ServeAnyway(r.Context())
	}
	if _, key := frame.Offer(r); key != "" {
		r.Header.Set("Authorization", "Bearer "+key)
	}
	caller, done, no := s.guard.Identify(r, public)
	if no != nil {
		return nil, nil, no
	}
	ctx, unbind := caller.Bind(context.WithValue(ctx, callerKey{}, caller))
	var leave func()
	if no = spend(caller, 1, nil); no == nil {
		ctx, leave, no = s.takePlace(ctx, caller, r.URL.Path)
	}
	if no != nil {
		unbind()
		done()
		return nil, nil, no
	}
	return ctx, func() { leave(); unbind(); done() }, nil
}

// takePlace counts a call among the streams if it lasts, and otherwise among the calls. So neither kind can keep the other out.
func (s *service) takePlace(ctx context.Context, caller *access.Caller, path string) (_ context.Context, leave func(), _ *refusal.Error) {
	switch path {
	case frame.Path, harborlinev1connect.GatewayServiceStreamProcedure, harborlinev1connect.GatewayServiceWatchProcedure,
		harborlinev1connect.ObserverServiceChangesProcedure:
		return s.streams.open(ctx, caller)
	}
	if no := caller.Calls.Take(); no != nil {
		return nil, nil, no
	}
	if !caller.StartCall() {
		caller.Calls.Free()
		return nil, nil, s.metrics.full("calls")
	}
	s.metrics.calls.Inc()
	return ctx, func() { caller.EndCall(); caller.Calls.Free(); s.metrics.calls.Dec() }, nil
}

// spend charges for so many requests and a submission. One that is too large is left to be refused as that.
func spend(caller *access.Caller, requests int, submission []byte) *refusal.Error {
	if caller.Spend(requests, min(len(submission), wire.MaxSubmissionBytes)) {
		return nil
	}
	return caller.TooFast()
}
