package query

import (
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/wire"
)

// abandoned has the questions that executors still hold for reads that have ended. Each keeps its caller's place, or a caller who
// cancels could fill all of the gateway's places at the executors.
type abandoned struct {
	*ask.Table[uint64, *leftover]
	budget *ask.Budget[string]
}

type leftover struct {
	chain  wire.ChainID
	caller string
	owing  wire.MemberSet
}

func newAbandoned(budget *ask.Budget[string]) *abandoned {
	return &abandoned{ask.NewTable(ask.Policy[uint64, *leftover]{
		Life: questionLife, GiveUp: func(_ uint64, l *leftover) { budget.Free(l.chain, l.caller) },
	}), budget}
}

func (a *abandoned) answered(request uint64, from wire.NodeID) {
	if l := a.Get(request); l != nil && l.chain == from.Chain {
		if l.owing.Remove(from.Index); l.owing.Count() == 0 {
			a.Close(request)
			a.budget.Free(l.chain, l.caller)
		}
	}
}
