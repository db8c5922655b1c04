package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// eventItems is how many of a message's submissions, and of its reads, enter the core together.
const eventItems = 2048

func (s *service) Stream(ctx context.Context, conn *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]) error {
	ended := make(chan error, 1)
	s.startStream(ctx, &connectCarrier{conn: conn, service: s, memory: meterOf(ctx).lease}, func(err error) { ended <- err })
	err := <-ended
	if no, refused := errors.AsType[*refusal.Error](err); refused {
		return connectError(no)
	}
	return err
}

// connectCarrier is the carrier of the Stream method.
type connectCarrier struct {
	conn    *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]
	service *service
	memory  gateway.Memory
	rest    *pb.StreamRequest // what is left of the last message, or nil
}

func (c *connectCarrier) receive(func()) (_ *request, err error) {
	if c.rest == nil {
		if c.rest, err = c.conn.Receive(); err != nil {
			return nil, err
		}
	}
	m := c.rest
	submits, reads := m.Submits[:min(len(m.Submits), eventItems)], m.Reads[:min(len(m.Reads), eventItems)]
	m.Submits, m.Reads = m.Submits[len(submits):], m.Reads[len(reads):]
	req := new(request)
	for _, s := range submits {
		req.submits = append(req.submits,
			gateway.Submission{Tag: s.GetTag(), Bytes: s.GetSubmission(), Provisional: s.GetProvisional()})
	}
	same := view.SameRegistry(c.service.network)
	for _, r := range reads {
		read, fault := c.service.parseRead(r.GetRequest(), c.memory)
		req.reads = append(req.reads, taggedRead{r.GetTag(), read, fault, same})
	}
	if len(m.Submits)+len(m.Reads) == 0 {
		req.ping, req.cancels = m.GetPing(), m.GetCancels()
		c.rest = nil
	}
	return req, nil
}

func (c *connectCarrier) park(func()) bool { return false }

func (c *connectCarrier) receiving() bool { return false }

func (c *connectCarrier) send(r *reply) error {
	m := &pb.StreamResponse{Pong: r.pong, FinalHeader: r.finalHeader, RegistryChanges: r.changes}
	attestations := map[*wire.SignedAttestation]uint32{}
	for i := range r.news {
		switch n := &r.news[i]; {
		case n.read != nil:
			m.Answered = append(m.Answered, &pb.StreamResponse_Answered{Tag: n.Tag, SignedReadings: encodeReadings(n.read)})
		case n.Stage == gateway.Saved:
			m.Saved = append(m.Saved,
				&pb.StreamResponse_Saved{Tag: n.Tag, Slot: uint64(n.Place.Slot), Batch: uint32(n.Place.Batch)})
		case n.Stage == gateway.Provisional:
			for _, leg := range n.Legs {
				m.Provisional = append(m.Provisional, &pb.StreamResponse_Provisional{
					Tag: n.Tag, ChainId: uint32(leg.Chain),
					Provisional: codec.Encode(&wire.Provisional{ID: n.ID, Reason: leg.Reason, Result: leg.Result}),
				})
			}
		case n.Stage == gateway.Final:
			addFinal(m, attestations, &n.Update)
		case n.Stage == gateway.Expired:
			expired := &pb.StreamResponse_Expired{Tag: n.Tag}
			expired.SignedAbsences, expired.LogProofs = showOtherWords(&n.Update)
			m.Expired = append(m.Expired, expired)
		case n.Stage == gateway.Refused:
			m.Refused = append(m.Refused, &pb.StreamResponse_Refused{Tag: n.Tag, Refusal: showRefusal(n.Refusal)})
		}
	}
	return c.conn.Send(m)
}

// addFinal gives each attestation once. Their positions in the message are in known.
func addFinal(m *pb.StreamResponse, known map[*wire.SignedAttestation]uint32, u *gateway.Update) {
	final := &pb.StreamResponse_Final{Tag: u.Tag, Timing: showTiming(u.Timing)}
	final.SignedAbsences, final.LogProofs = showOtherWords(u)
	for i := range u.Outcomes {
		outcome := &u.Outcomes[i]
		if _, given := known[outcome.Attestation]; !given {
			known[outcome.Attestation] = uint32(len(m.SignedAttestations))
			m.SignedAttestations = append(m.SignedAttestations, codec.Encode(outcome.Attestation))
		}
		final.ProvenOutcomes = append(final.ProvenOutcomes, codec.Encode(&outcome.ProvenOutcome))
		final.Attestations = append(final.Attestations, known[outcome.Attestation])
	}
	m.Final = append(m.Final, final)
}
