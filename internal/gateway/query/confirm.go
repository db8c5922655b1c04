package query

import (
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxUnconfirmed bounds the refusals that wait for the barrier: a slot's worth at four million a second. One that finds
// no room is given as retryable.
const maxUnconfirmed = 1 << 16

// Confirm passes a refusal on to done. One that a newer slot could undo first waits until the gateway has every slot
// that is final now, and is given only if holds then reports that its grounds are unchanged. Otherwise done gets
// view.ErrBehind.
func (b *base) Confirm(no *refusal.Error, holds func() bool, done func(*refusal.Error)) ask.Cancel {
	if no = b.vouch(no); !view.RestsOnTheLog(no) {
		done(no)
		return ask.NothingToCancel
	}
	return b.afterCatchingUp(no, holds, done)
}

// CatchUp calls done with nil once the gateway has every slot that is final now, or else with a retryable refusal.
func (b *base) CatchUp(done func(*refusal.Error)) ask.Cancel {
	return b.afterCatchingUp(nil, func() bool { return true }, done)
}

func (b *base) afterCatchingUp(no *refusal.Error, holds func() bool, done func(*refusal.Error)) ask.Cancel {
	if b.unconfirmed == maxUnconfirmed {
		done(errOverloaded)
		return ask.NothingToCancel
	}
	b.unconfirmed++
	b.afterBarrier(func(_ wire.View, passed bool) {
		switch b.unconfirmed--; {
		case done == nil:
		case passed && holds():
			done(no)
		default:
			done(view.ErrBehind)
		}
	})
	return func() { done, holds = nil, nil }
}

// refuse ends a request with a refusal that was judged in this event.
func refuse[T any](b *base, done func(*T, *refusal.Error), no *refusal.Error) ask.Cancel {
	return b.Confirm(no, view.SameRegistry(b.net), func(no *refusal.Error) {
		b.refused(no)
		done(nil, no)
	})
}
