package api

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// follow submits, and passes each stage to tell until that returns false or the last stage has come.
func (s *service) follow(ctx context.Context, raw []byte, provisional bool, tell func(*pb.Progress) (more bool)) error {
	if no := spend(callerOf(ctx), 0, raw); no != nil {
		return connectError(no)
	}
	updates := make(chan gateway.Update, gateway.Final) // room for every stage, since the core must not block
	session := s.core.Open(callerOf(ctx), func(list []gateway.Update) {
		for _, u := range list {
			updates <- u
		}
	})
	submit, refused := session.Check(time.Now(), []gateway.Submission{{Bytes: raw, Provisional: provisional}})
	if submit == nil {
		return connectError(refused[0].Refusal)
	}
	s.post(submit)
	defer s.post(session.Close)
	for {
		select {
		case u := <-updates:
			if u.Stage == gateway.Refused {
				return connectError(u.Refusal)
			}
			if p, err := s.showInTurn(ctx, &u); err != nil || !tell(p) || u.Stage.Last() {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *service) Submit(ctx context.Context, req *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	reply := new(pb.SubmitResponse)
	provisional := req.GetWaitFor() == pb.Stage_STAGE_PROVISIONAL
	return reply, s.follow(ctx, req.GetSubmission(), provisional, func(p *pb.Progress) bool {
		reply.Progress = p
		return req.GetWaitFor() == pb.Stage_STAGE_UNSPECIFIED || p.GetStage() < req.GetWaitFor()
	})
}

func (s *service) Follow(
	ctx context.Context, req *pb.FollowRequest, out *connect.ServerStream[pb.FollowResponse],
) error {
	var sendErr error
	err := s.follow(ctx, req.GetSubmission(), true, func(p *pb.Progress) bool {
		sendErr = out.Send(&pb.FollowResponse{Progress: p})
		return sendErr == nil
	})
	if sendErr != nil {
		return sendErr
	}
	return err
}

func (s *service) Lookup(ctx context.Context, req *pb.LookupRequest) (*pb.LookupResponse, error) {
	if len(req.GetHeader()) > 0 {
		return s.lookUpEnding(ctx, req.GetHeader())
	}
	id, r := parseID(req.GetId())
	if r != nil {
		return nil, connectError(r)
	}
	chain, err := s.findChain(ctx, req.GetChain())
	if err != nil {
		return nil, err
	}
	reply, err := await(ctx, s, func(done func(*gateway.LookupReply, *refusal.Error)) gateway.Cancel {
		return s.core.Lookup(nameOf(ctx), id, chain, done)
	})
	if err != nil {
		return nil, err
	}
	u := gateway.Update{ID: id, Stage: gateway.Saved, Place: reply.Place}
	if o := reply.Outcome; o != nil {
		u.Stage, u.Place, u.Outcomes = gateway.Final, o.Outcome.Place, []gateway.ChainOutcome{*o}
		if o.Outcome.Reason.Cause != wire.Committed {
			u.Abort = proof.WordOf(&o.Attestation.Statement, &o.Outcome).Abort
		}
	} else if !reply.Open {
		return nil, connectError(refusal.New(refusal.NotFound, "the id has no place up to slot %d", reply.Slot))
	}
	p, err := s.showInTurn(ctx, &u)
	return &pb.LookupResponse{Progress: p}, err
}

func (s *service) Stages(_ context.Context, req *pb.StagesRequest) (*pb.StagesResponse, error) {
	id, r := parseID(req.GetId())
	if r != nil {
		return nil, connectError(r)
	}
	reply := new(pb.StagesResponse)
	for _, f := range s.Recent(1, func(f *gateway.Finished) bool { return f.ID == id }) {
		reply.Timing = showTiming(f.Timing)
	}
	return reply, nil
}

// showInTurn waits for the processor time that large outcomes take, since anyone can ask for them again and again.
func (s *service) showInTurn(ctx context.Context, u *gateway.Update) (*pb.Progress, error) {
	if err := s.heavyCalls.waitIfHeavy(ctx, time.Duration(updateBytes(u))*shownByteCost); err != nil {
		return nil, err
	}
	return s.showProgress(u), nil
}

func (s *service) Read(ctx context.Context, req *pb.ReadRequest) (*pb.ReadResponse, error) {
	same := view.SameRegistry(s.network)
	read, r := s.parseRead(req, meterOf(ctx).lease)
	if r != nil {
		return nil, s.confirm(ctx, r, same)
	}
	reply, err := await(ctx, s, func(done func(*gateway.ReadReply, *refusal.Error)) gateway.Cancel {
		return s.core.Read(read, done)
	})
	if err != nil {
		return nil, err
	}
	bytes := 0
	for i := range reply.Readings {
		bytes += len(reply.Readings[i].Statement.Result)
	}
	cost := time.Duration(bytes) * jsonByteCost
	if req.GetCanonicalOnly() {
		cost = time.Duration(bytes) * sentByteCost
	}
	if err := s.heavyCalls.waitIfHeavy(ctx, cost); err != nil {
		return nil, err
	}
	shown := &pb.ReadResponse{Label: pb.Label_LABEL_FINAL, Slot: uint64(reply.Slot)}
	if req.GetSign() || req.GetCanonicalOnly() {
		shown.FinalHeader = s.core.FinalHeader()
	}
	if reply.Provisional {
		shown.Label = pb.Label_LABEL_PROVISIONAL
	}
	for i := range reply.Readings {
		if reading := &reply.Readings[i]; req.GetCanonicalOnly() {
			shown.Readings = append(shown.Readings, &pb.Reading{SignedReading: codec.Encode(reading)})
		} else {
			shown.Readings = append(shown.Readings, s.showReading(reading, req.GetSign()))
		}
	}
	return shown, nil
}

func (s *service) fetchBlocks(ctx context.Context, from wire.Slot) (*pb.FetchResponse, error) {
	found, err := await(ctx, s, func(done func(*gateway.Blocks, *refusal.Error)) gateway.Cancel {
		return s.core.Blocks(nameOf(ctx), from, done)
	})
	if err != nil {
		return nil, err
	}
	shown := &pb.FetchResponse{FinalHeader: s.core.FinalHeader()}
	if found != nil {
		shown.Blocks = codec.Encode(found.History)
	}
	return shown, nil
}

func (s *service) Fetch(ctx context.Context, req *pb.FetchRequest) (*pb.FetchResponse, error) {
	place, r := parsePlace(req.GetPlace())
	var id wire.ID
	if r == nil && req.GetId() != "" {
		id, r = parseID(req.GetId())
	}
	chains, same := make([]wire.ChainID, len(req.GetChains())), view.SameRegistry(s.network)
	for i := 0; r == nil && i < len(chains); i++ {
		chains[i], r = s.parseChain(req.GetChains()[i])
	}
	var more []wire.Place
	if r == nil {
		more, r = parseMore(req)
	}
	if lease := meterOf(ctx).lease; r == nil && !req.GetSlotOnly() {
		if r = lease.Take(wire.MaxBatchBytes); r == nil {
			defer lease.Free(wire.MaxBatchBytes) // the reply is charged next
		}
	}
	if r != nil {
		return nil, s.confirm(ctx, r, same)
	} else if req.GetSlotOnly() && req.GetBlocks() {
		return s.fetchBlocks(ctx, place.Slot)
	}
	reply, err := await(ctx, s, func(done func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel {
		if req.GetSlotOnly() {
			return s.core.FetchSlot(nameOf(ctx), place.Slot, done)
		} else if req.GetEveryShard() {
			return s.core.FetchEveryShard(nameOf(ctx), place, chains, done)
		}
		return s.core.Fetch(nameOf(ctx), place, chains, done)
	})
	if err != nil {
		return nil, err
	}
	shown, byChain := &pb.FetchResponse{FinalHeader: s.core.FinalHeader(), ProvenSlice: codec.Encode(reply.Slice)}, sections.Sections{}
	bytes := 0
	for _, section := range reply.Sections {
		byChain[section.Chain], bytes = section.Data, bytes+len(section.Data)
		shown.Sections = append(shown.Sections, s.showSection(section))
	}
	if len(more) > 0 {
		if shown.More, err = s.fetchMore(ctx, chains[0], more); err != nil {
			return nil, err
		}
	}
	if req.GetId() != "" {
		if err := s.heavyCalls.waitIfHeavy(ctx, time.Duration(bytes)*searchedByteCost); err != nil {
			return nil, err
		}
		found := byChain.In(s.network, &reply.Slice.Header).Find(s.network, id)
		if found == nil || len(found.Missing) > 0 {
			return nil, connectError(refusal.New(refusal.NotFound, "these sections do not hold all legs of that id"))
		}
		shown.Submission = codec.Encode(&found.Submission)
	}
	return shown, nil
}

func (s *service) Roots(ctx context.Context, req *pb.RootsRequest) (*pb.RootsResponse, error) {
	chain, err := s.findChain(ctx, req.GetChain())
	if err != nil {
		return nil, err
	}
	all, err := await(ctx, s, func(done func([]*wire.Roots, *refusal.Error)) gateway.Cancel {
		return s.core.Roots(nameOf(ctx), chain, wire.Slot(req.GetFromSlot()), min(req.GetLimit(), wire.MaxRoots), done)
	})
	if err != nil {
		return nil, err
	}
	reply := new(pb.RootsResponse)
	for _, roots := range all {
		shown := new(pb.ExecutorRoots)
		if roots != nil {
			shown = &pb.ExecutorRoots{
				Answered: true, SinceSlot: uint64(roots.Since), HeadSlot: uint64(roots.Head),
				OpenLegs: roots.OpenLegs, MostOpenLegs: roots.MostOpenLegs, Outcomes: roots.Outcomes,
			}
			for _, root := range roots.Roots {
				shown.Roots = append(shown.Roots, &pb.SlotRoot{Slot: uint64(root.Slot), Root: root.Root.String()})
			}
		}
		reply.Executors = append(reply.Executors, shown)
	}
	return reply, nil
}

func (s *service) Status(ctx context.Context, request *pb.StatusRequest) (*pb.StatusResponse, error) {
	status, err := await(ctx, s, func(done func(*gateway.Status, *refusal.Error)) gateway.Cancel {
		return s.core.Status(request.GetFresh(), done)
	})
	if err != nil {
		return nil, err
	}
	reply := &pb.StatusResponse{
		NetworkId: s.network.ID.String(), Seat: new(uint32(s.seat)), Ready: status.Ready, Slot: uint64(status.Slot), Zone: status.Zone,
		Time: timestamppb.New(status.Time.Std()), InFlight: uint64(status.InFlight), LinkVersion: wire.LinkVersion,
		Clock: timestamppb.Now(), Connections: uint32(s.guard.Connections()), ConnectionLimit: uint32(s.guard.Room().Connections),
	}
	reply.NewestRules = uint32(s.network.Program().Knows)
	reply.SlowCertificatesMs = uint32(status.SlowCertificates.Milliseconds())
	no := access.Refusal(ctx) // the last places are kept for other addresses
	if no == nil || no.Code != refusal.Overloaded {
		no = s.guard.Full()
	}
	if no != nil {
		reply.Full = showRefusal(no)
	}
	if status.Closed != nil {
		reply.Closed = showRefusal(status.Closed)
	}
	for _, c := range status.Chains {
		reply.Chains = append(reply.Chains, &pb.ChainStatus{
			Name: s.chainName(c.Chain), LagSlots: uint64(c.Lag), Lagging: c.Flagged, Shed: c.Shed,
			StateBytes: c.State.Bytes, StateLimitBytes: c.State.Limit, Migration: showMigration(c.Migration),
		})
	}
	for _, node := range status.Nodes {
		reply.Nodes = append(reply.Nodes, &pb.NodeStatus{
			Name: s.network.Name(node.Node), Answering: node.Answering, Unready: node.Unready, ArchiveFault: node.ArchiveFault,
			ArchiveCrowded: node.ArchiveCrowded, Backfilling: node.Backfilling, Outdated: s.outdated(node.Node),
			ArchiveUnreadDays: node.ArchiveUnreadDays, Zone: node.Zone, NewestRules: uint32(node.Knows), HoldsPast: node.HoldsPast,
		})
	}
	return reply, nil
}

func showMigration(m wire.Migration) *pb.Migration {
	if !m.Active() {
		return nil
	}
	return &pb.Migration{SinceSlot: uint64(m.Since), Step: m.Step, Visited: m.Visited, Left: m.Left}
}
