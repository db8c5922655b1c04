package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// What it costs to serve a call of an observer, and each byte of its reply.
const relayCost, relayedByteCost = 100 * time.Microsecond, sentByteCost

// relayer is the part of a gateway.Gateway that serves observers.
type relayer interface {
	RelayLog(string, wire.ChainID, wire.Slot, wire.Slot, func(*wire.FoundSlices, *refusal.Error)) gateway.Cancel
	RelaySections(string, wire.ChainID, []wire.Place, func([]*gateway.Section, *refusal.Error)) gateway.Cancel
	RelayQuestion(string, wire.ChainID, uint32, wire.Message, func([]byte, *refusal.Error)) gateway.Cancel
}

// relayService holds all observers together to one budget, in which callers take turns.
type relayService struct {
	*service
	relayer   relayer
	observers *budget
}

// pay has a reply count for its caller's memory while it waits.
func (s relayService) pay(ctx context.Context, bytes int) error {
	lease := meterOf(ctx).lease
	if no := lease.Take(bytes); no != nil {
		return connectError(no)
	}
	defer lease.Free(bytes) // the reply is charged next
	return s.observers.wait(ctx, callerOf(ctx), relayCost+time.Duration(bytes)*relayedByteCost, noHeartbeat)
}

func (s relayService) RelayLog(ctx context.Context, req *pb.RelayLogRequest) (*pb.RelayLogResponse, error) {
	chain, err := s.findChain(ctx, req.GetChain())
	if err != nil {
		return nil, err
	}
	found, err := await(ctx, s.service, func(done func(*wire.FoundSlices, *refusal.Error)) gateway.Cancel {
		return s.relayer.RelayLog(nameOf(ctx), chain, wire.Slot(req.GetAfterSlot()), wire.Slot(req.GetUntilSlot()), done)
	})
	if err != nil {
		return nil, err
	}
	reply := &pb.RelayLogResponse{ProvenSlices: codec.Encode(found)}
	return reply, s.pay(ctx, len(reply.ProvenSlices))
}

func (s relayService) RelaySections(ctx context.Context, req *pb.RelaySectionsRequest) (*pb.RelaySectionsResponse, error) {
	chain, err := s.findChain(ctx, req.GetChain())
	if err != nil {
		return nil, err
	}
	places := make([]wire.Place, len(req.GetPlaces()))
	for i, place := range req.GetPlaces() {
		var no *refusal.Error
		if places[i], no = parsePlace(place); no != nil {
			return nil, connectError(no)
		}
	}
	found, err := await(ctx, s.service, func(done func([]*gateway.Section, *refusal.Error)) gateway.Cancel {
		return s.relayer.RelaySections(nameOf(ctx), chain, places, done)
	})
	if err != nil {
		return nil, err
	}
	reply, bytes := new(pb.RelaySectionsResponse), 0
	for _, section := range found {
		shown := s.showSection(*section)
		reply.Sections, bytes = append(reply.Sections, shown), bytes+len(shown.GetData())+len(shown.GetInvalidProof())
	}
	return reply, s.pay(ctx, bytes)
}

func (s relayService) RelayQuestion(ctx context.Context, req *pb.RelayQuestionRequest) (*pb.RelayQuestionResponse, error) {
	const longestQuestion = 128
	chain, err := s.findChain(ctx, req.GetChain())
	if err != nil {
		return nil, err
	}
	if len(req.GetQuestion()) > longestQuestion {
		return nil, connectError(refusal.New(refusal.TooLarge, "a question has at most %d bytes", longestQuestion))
	}
	question, _, err := wire.DecodeNewer(req.GetQuestion())
	if err != nil || question == nil {
		return nil, connectError(refusal.New(refusal.Malformed, "question: %v", cmp.Or(err, errors.New("its kind is unknown"))))
	}
	answer, err := await(ctx, s.service, func(done func([]byte, *refusal.Error)) gateway.Cancel {
		return s.relayer.RelayQuestion(nameOf(ctx), chain, req.GetExecutor(), question, done)
	})
	if err != nil {
		return nil, err
	}
	return &pb.RelayQuestionResponse{Answer: answer}, s.pay(ctx, len(answer))
}
