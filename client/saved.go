package client

import (
	"context"
	"time"

	"harborline.example/harborline/internal/process/api/sections"
)

// hearSaved passes a gateway's word that a submission is saved on, once the log bears it out. A gateway that has lied can
// prove no outcome either, and is left like any that gives none.
func (h *replies) hearSaved(r *request, place Place) {
	if r.watch.Unproven {
		r.tellSaved(place)
		return
	}
	ctx := r.beginProving(h.link)
	if ctx == nil {
		return
	}
	h.running.Go(func() {
		for retries := 0; ctx.Err() == nil; retries++ {
			if saved, err := h.verifier.isSaved(ctx, h.link, r.submission.id, r.chains, place); err == nil {
				if saved {
					r.tellSaved(place)
				}
				return
			}
			select {
			case <-time.After(backoff(retries, 0)):
			case <-ctx.Done():
			}
		}
	})
}

// isSaved reports whether a final slot of the present era has all of a submission's legs at a place.
func (v *verifier) isSaved(ctx context.Context, l *link, id ID, chains []ChainID, place Place) (bool, error) {
	log := v.log()
	for _, chain := range chains {
		section, err := log.reader(ctx).Section(chain, place)
		if err != nil || (sections.Sections{chain: section}).Find(v.network, id) == nil {
			return false, err
		}
	}
	err := v.registry.confirmEra(ctx, l, nil)
	return err == nil && log.era == v.network.Era(), err
}

// beginProving returns a context that lasts while a proof is wanted. It is nil if none is, or if this gateway has had its say.
func (r *request) beginProving(l *link) (ctx context.Context) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.awaitsSaved() && r.proving[l] == nil {
		if r.proving == nil {
			r.proving = map[*link]context.CancelFunc{}
		}
		ctx, r.proving[l] = context.WithCancel(l.ctx)
	}
	return ctx
}

// The methods below are called with r.telling held.

func (r *request) awaitsSaved() bool { return r.watch.Saved != nil && !r.toldSaved && !r.toldEnd }

func (r *request) stopProving() {
	for _, stop := range r.proving {
		stop()
	}
}
