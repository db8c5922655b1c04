package api

import (
	"time"

	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/message"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

var stages = map[gateway.Stage]pb.Stage{
	gateway.Saved: pb.Stage_STAGE_SAVED, gateway.Provisional: pb.Stage_STAGE_PROVISIONAL,
	gateway.Final: pb.Stage_STAGE_FINAL, gateway.Expired: pb.Stage_STAGE_EXPIRED,
}

func (s *service) showProgress(u *gateway.Update) *pb.Progress {
	p := &pb.Progress{Id: u.ID.String(), Stage: stages[u.Stage]}
	if u.Timing != (gateway.Timing{}) {
		p.Timing = showTiming(u.Timing)
	}
	if u.Stage.Last() {
		p.FinalHeader = s.core.FinalHeader()
	}
	if p.SignedAbsences, p.LogProofs = showOtherWords(u); u.Stage == gateway.Expired {
		return p
	}
	if u.Abort != nil {
		p.Reason, p.Culprit = showReason(u.Abort.Reason), s.chainName(u.Abort.Culprit)
	} else if len(u.Outcomes) > 0 && u.Outcomes[0].Outcome.Reason.Cause == wire.Committed {
		p.Reason = showReason(wire.Reason{})
	}
	p.Place = &pb.Place{Slot: uint64(u.Place.Slot), Batch: uint32(u.Place.Batch)}
	for _, leg := range u.Legs {
		p.Provisional = append(p.Provisional,
			&pb.ProvisionalLeg{
				Chain: s.chainName(leg.Chain), Reason: showReason(leg.Reason), Result: showJSON(leg.Result),
			})
	}
	for i := range u.Outcomes {
		p.Outcomes = append(p.Outcomes, s.showOutcome(&u.Outcomes[i]))
	}
	return p
}

func (s *service) showOutcome(o *gateway.ChainOutcome) *pb.Outcome {
	shown := &pb.Outcome{
		Chain: s.chainName(o.Attestation.Statement.Chain), Slot: uint64(o.Attestation.Statement.Slot),
		Reason: showReason(o.Outcome.Reason), Culprit: s.chainName(o.Outcome.Culprit),
		Result:        showJSON(o.Outcome.Result),
		ProvenOutcome: codec.Encode(&o.ProvenOutcome), SignedAttestation: codec.Encode(o.Attestation),
	}
	shown.Events, shown.Time = showEvents(o.Outcome.Events), showTime(o.Attestation.Statement.Time)
	return shown
}

func showEvents(events []wire.Event) (shown []*pb.Event) {
	for _, event := range events {
		shown = append(shown, &pb.Event{Name: text(event.Name), Data: showJSON(event.Data)})
	}
	return shown
}

func (s *service) showReading(signed *wire.SignedReading, withProof bool) *pb.Reading {
	r := &signed.Statement
	shown := &pb.Reading{
		Chain: s.chainName(r.Chain), Slot: uint64(r.Slot), Root: r.Root.String(), Result: showJSON(r.Result),
	}
	shown.Time = timestamppb.New(r.Time.Std())
	if r.Reason.Cause != wire.Committed {
		shown.Reason = showReason(r.Reason)
	}
	if withProof && !r.Provisional {
		shown.SignedReading = codec.Encode(signed)
	}
	return shown
}

func (s *service) chainName(id wire.ChainID) string {
	if !s.network.HasChain(id) {
		return ""
	}
	return s.network.Chain(id).Name
}

func showReason(r wire.Reason) *pb.Reason {
	return &pb.Reason{Cause: r.Cause.String(), Code: text(r.Name), Detail: text(r.Detail)}
}

func showTiming(t gateway.Timing) *pb.Timing {
	micros := func(d time.Duration) uint32 { return uint32(d.Microseconds()) }
	return &pb.Timing{
		AcceptedUs: micros(t.Accepted), SealedUs: micros(t.Sealed), CertifiedUs: micros(t.Certified),
		SavedUs: micros(t.Saved), ProvisionalUs: micros(t.Provisional), FinalUs: micros(t.Final),
	}
}

// showJSON returns an application's JSON as a value, or nil if it is empty or not JSON.
func showJSON(data []byte) *structpb.Value { return message.Value(data) }
