package explorer

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// stragglerWait is how long a submission's other chains get once one has answered.
const stragglerWait = 400 * time.Millisecond

// lookups are questions about one id, put to several chains at once so that a dead one holds up nothing.
type lookups struct {
	replies  chan lookupReply
	open     int
	progress map[wire.ChainID]*pb.Progress // nil for a chain that has answered without it
	// These are as in submission.
	silent, unread []string
	scheduledBy    string
}

type lookupReply struct {
	chain    wire.ChainID
	name     string
	progress *pb.Progress
	err      error
}

func (e *explorer) lookUp(ctx context.Context, id wire.ID, chains []wire.ChainID) *lookups {
	l := &lookups{
		replies: make(chan lookupReply, len(chains)), open: len(chains), progress: map[wire.ChainID]*pb.Progress{},
	}
	for _, chain := range chains {
		go func() {
			name := e.chainName(chain)
			reply, err := e.source.Lookup(ctx, &pb.LookupRequest{Id: id.String(), Chain: name})
			l.replies <- lookupReply{chain, name, reply.GetProgress(), err}
		}()
	}
	return l
}

func (l *lookups) take(r lookupReply) {
	l.open, l.progress[r.chain] = l.open-1, r.progress
	if r.err != nil && connect.CodeOf(r.err) != connect.CodeNotFound {
		l.silent = append(l.silent, r.name)
	}
}

func (l *lookups) await(chains []wire.ChainID) {
	awaited := func(chain wire.ChainID) bool {
		_, answered := l.progress[chain]
		return !answered
	}
	for late := time.After(stragglerWait); l.open > 0 && slices.ContainsFunc(chains, awaited); {
		select {
		case r := <-l.replies:
			l.take(r)
		case <-late:
			return
		}
	}
}

// savedLeg is what storage has at the place that a chain names for an id.
type savedLeg struct {
	chain wire.ChainID
	found *sections.Found // nil if that is nothing
	err   error           // why it is nil
}

// firstSaved waits for a chain that knows the id, and whose word storage bears out. Any chain can claim any id.
func (e *explorer) firstSaved(ctx context.Context, id wire.ID, l *lookups) savedLeg {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetched := make(chan savedLeg, l.open)
	for fetching := 0; l.open+fetching > 0; {
		select {
		case r := <-l.replies:
			l.take(r)
			if at := r.progress.GetPlace(); wire.IsScheduled(id, r.chain, wire.Place{Slot: wire.Slot(at.GetSlot()), Batch: uint16(at.GetBatch())}) {
				l.scheduledBy = r.name
				return savedLeg{}
			} else if r.progress != nil {
				fetching++
				go func() {
					found, err := e.fetch(ctx, id, r.progress.GetPlace(), []wire.ChainID{r.chain})
					fetched <- savedLeg{r.chain, found, err}
				}()
			}
		case leg := <-fetched:
			if fetching--; leg.found != nil {
				return leg
			}
			if name := e.chainName(leg.chain); connect.CodeOf(leg.err) == connect.CodeNotFound {
				l.silent = append(l.silent, name)
			} else {
				l.unread = append(l.unread, name)
			}
		}
	}
	return savedLeg{}
}
