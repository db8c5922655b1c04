package api

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// findChain is parseChain for a call that can wait until its refusal is confirmed.
func (s *service) findChain(ctx context.Context, name string) (wire.ChainID, error) {
	same := view.SameRegistry(s.network)
	chain, no := s.parseChain(name)
	if no != nil {
		return 0, s.confirm(ctx, no, same)
	}
	return chain, nil
}

// confirm returns the error for a refusal, which was judged by the registry for which same holds.
func (s *service) confirm(ctx context.Context, no *refusal.Error, same func() bool) error {
	if !view.RestsOnTheLog(no) {
		return connectError(no)
	}
	_, err := await(ctx, s, func(done func(struct{}, *refusal.Error)) gateway.Cancel {
		return s.core.Confirm(no, same, func(no *refusal.Error) { done(struct{}{}, no) })
	})
	return err
}

// parseChain gives a refusal that has yet to be confirmed.
func (s *service) parseChain(name string) (wire.ChainID, *refusal.Error) {
	chain, ok := s.network.ChainNamed(name)
	if !ok {
		return 0, refusal.New(refusal.UnknownChain, "the network has no chain named %.64q", name)
	} else if o, observes := s.core.(observerCore); observes {
		return chain, o.Check(chain)
	}
	return chain, nil
}

func parseID(hex string) (id wire.ID, _ *refusal.Error) {
	if err := id.UnmarshalText([]byte(hex)); err != nil {
		return id, refusal.New(refusal.Malformed, "id: %v", err)
	}
	return id, nil
}

func parsePlace(p *pb.Place) (wire.Place, *refusal.Error) {
	if p.GetSlot() == 0 || p.GetBatch() > math.MaxUint16 {
		return wire.Place{}, refusal.New(refusal.Malformed, "a place needs a slot, and a batch within it")
	}
	return wire.Place{Slot: wire.Slot(p.GetSlot()), Batch: uint16(p.GetBatch())}, nil
}

func (s *service) parseRead(req *pb.ReadRequest, memory gateway.Memory) (gateway.ReadRequest, *refusal.Error) {
	read := gateway.ReadRequest{Memory: memory}
	switch state := req.GetState().(type) {
	case *pb.ReadRequest_AtLeastSlot:
		read.Mode, read.Slot = gateway.ReadAtLeast, wire.Slot(state.AtLeastSlot)
	case *pb.ReadRequest_ExactlySlot:
		read.Mode, read.Slot = gateway.ReadExactly, wire.Slot(state.ExactlySlot)
	case *pb.ReadRequest_Provisional:
		if state.Provisional {
			read.Mode = gateway.ReadProvisional
		}
	}
	if count := len(req.GetQueries()); count == 0 || count > gateway.MaxQuestions {
		return read, refusal.New(refusal.Malformed, "a read has 1 to %d queries, not %d", gateway.MaxQuestions, count)
	}
	for _, query := range req.GetQueries() {
		question, r := s.parseQuery(query)
		if r != nil {
			return read, r
		}
		read.Questions = append(read.Questions, question)
	}
	return read, nil
}

func (s *service) parseQuery(query *pb.Query) (q gateway.Question, r *refusal.Error) {
	if q.Chain, r = s.parseChain(query.GetChain()); r != nil {
		return q, r
	}
	q.Query, q.Args = query.GetName(), []byte("{}")
	switch args := query.GetArguments().(type) {
	case *pb.Query_RawArgs:
		q.Args = args.RawArgs
	case *pb.Query_Args:
		value := args.Args.AsInterface()
		if mayBeRounded(value) {
			return q, refusal.New(refusal.Malformed,
				"a number in args has reached 2^53, and may have been rounded: pass the arguments as raw_args")
		}
		var err error
		if q.Args, err = json.Marshal(value); err != nil {
			return q, refusal.New(refusal.Malformed, "arguments: %v", err)
		}
	}
	return q, q.Check()
}

// mayBeRounded reports whether a decoded value has a number so large that its neighbours give the same float.
func mayBeRounded(v any) bool {
	switch v := v.(type) {
	case map[string]any:
		return slices.ContainsFunc(slices.Collect(maps.Values(v)), mayBeRounded)
	case []any:
		return slices.ContainsFunc(v, mayBeRounded)
	case float64:
		return math.Abs(v) >= 1<<53
	}
	return false
}
