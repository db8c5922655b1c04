package jsonrpc

import (
	"context"
	"hash/maphash"
	"net/http"
)

// Caller stands for an address, as a gateway counts those. It is a hash with a secret seed, so nobody can pick another's.
type Caller uint64

type callerKey struct{}

// CallerOf takes the context of a method or a stream.
func CallerOf(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

func (s *Server) callerOf(r *http.Request) Caller {
	return Caller(maphash.Comparable(s.seed, s.Proxies.Origin(r).As16()))
}
