package storage

import (
	"fmt"
	"testing"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// BenchmarkStore takes a Store from its bytes to its record, in the shapes of the peak and of 400 chains.
func BenchmarkStore(b *testing.B) {
	for _, shape := range []struct{ sections, bytes int }{{15, 14_000}, {36, 1000}} {
		b.Run(fmt.Sprint(shape.bytes), func(b *testing.B) {
			var sections []dispersal.Section
			for i := range shape.sections {
				sections = append(sections, dispersal.Section{Chain: wire.ChainID(i + 1), Data: make([]byte, shape.bytes)})
			}
			n := &Node{position: 7}
			n.cfg.Network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 12, Gateways: 1, Chains: shape.sections, Executors: 1})
			stores := dispersal.Seal(&wire.BatchHeader{Coding: n.cfg.Network.CodingFor(0)}, sections)
			dispersal.SendSmallWhole(sections, stores)
			data, kept := codec.Encode(&stores[n.position]), 0
			b.ReportAllocs()
			for b.Loop() {
				var m wire.Store
				if err := codec.Decode(data, &m); err != nil {
					b.Fatal(err)
				}
				record := n.recordOf(&m, &label{Root: m.Header.Root()})
				if kept = len(record); kept == 0 {
					b.Fatal("the batch was refused")
				}
				recycle(record)
			}
			b.ReportMetric(float64(kept*len(stores))/float64(shape.sections*shape.bytes), "kept/byte")
		})
	}
}
