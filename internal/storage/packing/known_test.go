package packing_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// atMost is nil unless a figure is past its limit.
func atMost(what string, figure, limit float64) error {
	if figure <= limit {
		return nil
	}
	return fmt.Errorf("%s: %.1f, which is over %.1f", what, figure, limit)
}

// Every step takes the others some time too, and the late member's receipts come a little under the patience after theirs.
func TestNoMemberHoldsPacksBehindForLongerThanThePatience(t *testing.T) {
	const long = 8 * time.Second
	r := newRig(t, 7, short, func(n *sim.Node) { n.Archiving.Packing.PackBytes, n.Archiving.Packing.Patience = 1000, long })
	late := r.nodes[5]
	firstSent := map[wire.Pack]time.Duration{}
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.FoundChunk:
			slow := *m
			slow.Data = bytes.Clone(m.Data)
			r.After(time.Second, func() { to.Deliver(from.ID, &slow) })
			return nil
		case *wire.PackOffers:
			for i := 0; i < len(m.Offers) && from == late; i++ {
				if o := &m.Offers[i]; o.Receipt != nil {
					if firstSent[o.Pack] == 0 {
						firstSent[o.Pack] = r.Elapsed()
					}
					if r.Elapsed() < firstSent[o.Pack]+long*3/4 {
						o.Receipt = nil
					}
				}
			}
		case *wire.PackCertificate:
			if from == late {
				return nil
			}
		}
		return m
	}
	var lags []float64
	for r.Elapsed() < 6*long {
		r.save(1, 1000)
		r.Run(time.Second)
		lags = append(lags, sum("packs_lag_seconds", r.nodes[0]))
	}
	require.Greater(t, len(r.packs), 10)
	t.Log(lags)
	knownbug.Shows(t, atMost("the lag in seconds, at the end", slices.Max(lags[len(lags)-8:]), long.Seconds()))
}

// scanCounter counts the entries that scans of an index visit.
type scanCounter struct {
	kv.Store
	entries *float64
}

func (s scanCounter) Scan(low, high []byte, visit func(key, value []byte) bool) error {
	return s.Store.Scan(low, high, func(key, value []byte) bool {
		*s.entries++
		return visit(key, value)
	})
}

func TestAStartReadsNoMoreOfItsIndexWithAge(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots = 8 })
	var entries float64
	r.wrap = func(cfg *node.Config) {
		open := cfg.OpenStore
		cfg.OpenStore = func(name string) (kv.Store, error) {
			store, err := open(name)
			return scanCounter{store, &entries}, err
		}
	}
	readAt := func(packs int) float64 {
		r.await("there are enough packs", func() bool { return len(r.packs) >= packs })
		r.Run(10 * time.Second) // until the index is flushed
		entries = 0
		r.restart(r.nodes[0])
		r.Run(10 * time.Millisecond)
		return entries
	}
	young := readAt(10)
	knownbug.Shows(t, atMost("entries read at four times the age", readAt(40), 2*young))
}

func TestNoStripeStaysOfAPackThatWasNotOrdered(t *testing.T) {
	r := newRig(t, 12)
	r.save(1, 1000)
	r.awaitPacked()
	archiveOf(r.nodes[5]).Down = true // so the pack that needs all twelve gives way to another
	r.save(1, 1000)
	r.awaitPacked()
	archiveOf(r.nodes[5]).Down = false
	r.Run(20 * time.Second)
	unordered := slices.DeleteFunc(stripesOf(r.nodes[0]), func(name string) bool {
		return !slices.ContainsFunc(r.packs, func(o wire.OrderedPack) bool {
			id := o.Pack.ID()
			return strings.Contains(name, fmt.Sprintf("%016x-%016x-", uint64(o.Pack.First), uint64(o.Pack.Last))) &&
				!strings.Contains(name, fmt.Sprintf("%x", id[:]))
		})
	})
	knownbug.Shows(t, atMost("stripes of packs whose slots another has", float64(len(unordered)), 0))
}
