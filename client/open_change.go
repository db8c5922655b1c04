package client

import (
	"context"
	"net/http/httptrace"
	"sync"

	pb "harborline.example/harborline/proto/harborline/v1"
)

// openChange knows which gateways were sent a change, and have not answered. Each of those may have passed it on, so another's
// refusal does not show that the log will never admit it.
type openChange struct {
	unanswered sync.Map // of *link, since several may be asked at once
}

func (o *openChange) send(ctx context.Context, l *link, request *pb.ChangeRegistryRequest) error {
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { o.unanswered.Store(l, nil) }}
	_, err := l.registry.ChangeRegistry(httptrace.WithClientTrace(ctx, trace), request)
	if refusalSent(err) != nil {
		o.unanswered.Delete(l)
	}
	return err
}

// confirm follows a refusal, and asks each of those gateways once more.
func (o *openChange) confirm(ctx context.Context, refusal error, try unaryCall[Slot]) (slot Slot, err error) {
	err = refusal
	o.unanswered.Range(func(key, _ any) bool {
		l := key.(*link)
		limited, cancel := context.WithTimeout(ctx, callPatience)
		defer cancel()
		var failure error
		if slot, failure = try(limited, l); failure == nil {
			err = nil
		} else if CodeOf(fromCall(failure)) != CodeChangeRefused {
			err = newError(CodeUnavailable, "gateway %d may have passed the change on, so the log can admit it until it expires, "+
				"though another says: %s", l.index, fromCall(refusal).Message).after(firstBackoff)
		}
		return err != nil
	})
	return slot, err
}
