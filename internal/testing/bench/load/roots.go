package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// Each replica is asked once in rootsInterval, or less often if questions would come closer than rootsSpacing.
const rootsInterval, rootsSpacing = 2 * time.Second, 10 * time.Millisecond

// RootWatch collects every replica's roots.
type RootWatch struct {
	client   *client.Client
	start    time.Time
	healthy  func(wire.NodeID) bool
	replicas []*replica
	stop     context.CancelFunc
	watchers sync.WaitGroup
}

type replica struct {
	id        wire.NodeID
	stretches []record.Roots
	openLegs  []record.OpenLegs
	next      wire.Slot // the first slot whose root has not been asked for
}

// WatchRoots asks nothing until Follow or Finish. healthy says which replicas are worth asking.
func (in Inspector) WatchRoots(start time.Time, healthy func(wire.NodeID) bool) *RootWatch {
	w := &RootWatch{client: in.Client, start: start, healthy: healthy, stop: func() {}}
	chains := in.Source.ChainCount() // the network may have more, which are not the workload's
	for _, id := range in.Client.Network().Nodes() {
		if id.Role == wire.RoleExecutor && int(id.Chain) <= chains {
			w.replicas = append(w.replicas, &replica{id: id})
		}
	}
	return w
}

// Follow collects in the background, since a replica keeps only recent roots, and may be killed or lose its disk.
func (w *RootWatch) Follow(ctx context.Context) {
	ctx, w.stop = context.WithCancel(ctx)
	interval := max(rootsInterval, time.Duration(len(w.replicas))*rootsSpacing)
	for i, r := range w.replicas {
		w.watchers.Go(func() {
			// The questions are spread over the interval, so that they make no burst.
			for wait := interval * time.Duration(i) / time.Duration(len(w.replicas)); ; wait = interval {
				select {
				case <-ctx.Done():
					return
				case <-time.After(wait):
				}
				if w.healthy(r.id) {
					_ = insist(ctx, w.start, func(ctx context.Context) error { return w.poll(ctx, r) }) // or next time
				}
			}
		})
	}
}

// poll takes the roots that a replica has added since the last time.
func (w *RootWatch) poll(ctx context.Context, r *replica) error {
	for {
		roots, err := w.client.Roots(ctx, w.client.Network().Chain(r.id.Chain).Name, int(r.id.Index), r.next,
			wire.MaxRoots)
		if err != nil {
			return err
		}
		r.openLegs = append(r.openLegs, record.OpenLegs{
			At: time.Since(w.start), Chain: r.id.Chain, Now: roots.OpenLegs, Most: roots.MostOpenLegs,
		})
		if !r.add(roots) {
			return nil
		}
	}
}

// add reports whether the replica has more to tell.
func (r *replica) add(roots *client.Roots) (more bool) {
	if roots.Head+1 < r.next { // It has gone back, and is running those slots again.
		r.next = 0
		return true
	}
	if r.next == 0 || roots.Since > r.next {
		r.stretches = append(r.stretches, record.Roots{Chain: r.id.Chain, Replica: int(r.id.Index)})
	}
	stretch := &r.stretches[len(r.stretches)-1]
	stretch.Roots, stretch.Head = append(stretch.Roots, roots.Roots...), roots.Head
	if more = len(roots.Roots) == wire.MaxRoots; more {
		stretch.Head = roots.Roots[len(roots.Roots)-1].Slot
	}
	r.next = stretch.Head + 1
	return more
}

// Stop ends the collecting.
func (w *RootWatch) Stop() {
	w.stop()
	w.watchers.Wait()
}

// Finish waits until each healthy replica has passed its chain's last outcome, and adds all roots to the record.
func (w *RootWatch) Finish(ctx context.Context, rec *record.Record, last record.LastSlots, patience time.Duration) error {
	w.Stop()
	deadline := time.Now().Add(patience)
	errs := make([]error, len(w.replicas))
	for i, r := range w.replicas {
		if !w.healthy(r.id) {
			continue
		}
		w.watchers.Go(func() {
			err := insist(ctx, deadline, func(ctx context.Context) error {
				if err := w.poll(ctx, r); err != nil || r.next > last[r.id.Chain] {
					return err
				}
				return fmt.Errorf("it has not caught up with slot %d, but is at %d", last[r.id.Chain], r.next-1)
			})
			if err != nil {
				errs[i] = fmt.Errorf("asking %s for its roots: %w", rec.Network.Name(r.id), err)
			}
		})
	}
	w.watchers.Wait()
	for _, r := range w.replicas {
		rec.Roots, rec.OpenLegs = append(rec.Roots, r.stretches...), append(rec.OpenLegs, r.openLegs...)
	}
	return errors.Join(errs...)
}
