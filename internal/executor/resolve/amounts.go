package resolve

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// A leg knows the values of other legs' open amounts only if it decides. Any other leg that uses one holds what the
// worst case needs, as a leg in a group does, and gets its effect from one more run when it commits.

// amounts is a leg's view of its bundle's open amounts.
type amounts struct {
	declared wire.OpenAmounts
	values   [wire.MaxAmounts]uint64 // by position; zero until the setter's yes is in the log
}

func amountsOf(h *wire.Header) *amounts {
	if len(h.Amounts) == 0 {
		return nil
	}
	return &amounts{declared: slices.Clone(h.Amounts)}
}

// judge returns what a verdict counts as, and notes the values of a yes.
func (a *amounts) judge(chain wire.ChainID, v *wire.Verdict) wire.Reason {
	if a == nil {
		return wire.OpenAmounts(nil).Judge(chain, v)
	}
	reason := a.declared.Judge(chain, v)
	if reason.Cause == wire.Committed {
		a.declared.Place(a.values[:], chain, v.Values)
	}
	return reason
}

// invocation is the setting of an item's run. It has the amounts' values once all other legs must have said yes.
// A forecast is made with their upper bounds.
func (c *Chain) invocation(it *item, in setting, sees basis) app.Invocation {
	run := app.Invocation{Chain: c.cfg.Chain, Time: in.time, Signer: it.signer, Messages: it.messages, Inherits: c.cfg.Inherits}
	run.Chains, run.Decider, run.Straddles = it.chains, it.decider, it.place.Slot < c.cfg.Sixth && c.slot >= c.cfg.Sixth
	run.Forfeits, run.Doubted = c.heedsErrandsInForfeit(), it.doubted
	if c.bequeaths(it) {
		run.Heritage = &app.Heritage{Witness: c.cfg.Witness, OtherSources: c.cfg.OtherSources, InGenesis: c.heirsInGenesis}
	}
	if a := it.agent; a != nil {
		run.Signer, run.Key, run.Session, run.Limited = a.account, a.key, a.role.IsSession(), a.role == authority.LimitedSession
	}
	run.EVM = app.EVMSetting{ChainID: c.cfg.EVM.ChainID, DrillID: c.cfg.DrillEVMID, Block: in.block}
	if it.isLeg() && it.place.Slot < c.cfg.DrillBegan { // it may have said yes with the real id
		run.EVM.DrillID = 0
	}
	if sees != finalState { // a leg that has said yes must not fail for a version or a size that came since
		run.Earlier, run.CapsKeys = c.cfg.Earlier, c.cfg.KeyCap.binds(c.keys.stateBytes)
	}
	if a := it.amounts; a != nil {
		run.Amounts = a.declared
		if c.awaitsTurn(it) && sees == rehearsedState {
			run.Values = a.most()
		} else if it.decider == c.cfg.Chain || sees == finalState {
			run.Values = a.values[:]
		}
	}
	return run
}

func (a *amounts) most() []uint64 {
	values := make([]uint64, len(a.declared))
	for i, declared := range a.declared {
		values[i] = declared.Max
	}
	return values
}

// keepsValues reports whether a leg's run at its commit set what its yes said.
func (a *amounts) keepsValues(chain wire.ChainID, values []uint64) bool {
	if a == nil {
		return true
	}
	again := a.values
	a.declared.Place(again[:], chain, values)
	return again == a.values
}

// reduceToHolds leaves of an effect only what it reserves.
func (e *effect) reduceToHolds() {
	e.result, e.events = nil, nil
	for i, t := range e.touches {
		e.touches[i] = (touch{key: t.key, cell: t.cell, mode: t.mode})
		if t.mode == Count {
			e.touches[i].dip, e.touches[i].peak = t.dip, t.peak
		}
	}
}

func (a *amounts) Code(c *codec.Coder) {
	a.declared.Code(c)
	for i := range a.declared {
		codec.Uint(c, &a.values[i])
	}
}
