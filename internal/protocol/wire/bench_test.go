package wire_test

import (
	"encoding/binary"
	"testing"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// transfers are a group of ordinary transactions of different signers, each in a lane: as submissions, and as a section.
func transfers() (all [][]byte, section []byte) {
	for i := range 128 {
		key := sig.NewKey(sig.Seed{byte(i)})
		signer := key.Public()
		s := wire.Submission{
			Header: wire.Header{Network: network.ID, NotBefore: 1 << 50, Expiry: 1 << 51, Legs: []wire.LegRef{{Chain: 1}}},
			Legs: []wire.Leg{{
				Signer: signer, Method: "transfer", Args: []byte(`{"to":"` + signer.String() + `","amount":5}`),
				Lane: binary.BigEndian.Uint64(signer[:]), Number: 1000,
			}},
		}
		s.Legs[0].Signature = key.Sign(s.Header.DigestToSign(s.Bind(network), &s.Legs[0]))
		all, section = append(all, codec.Encode(&s)), s.AppendEntry(section, 0)
	}
	return all, section
}

func benchmarkChecks(b *testing.B, decode func(*wire.Signatures)) {
	for name, verify := range map[string]bool{"decoding": false, "whole": true} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				var signatures wire.Signatures
				signatures.Grow(128)
				if decode(&signatures); verify && !signatures.Verify()[127] {
					b.Fatal("a signature does not hold")
				}
			}
		})
	}
}

func BenchmarkGatewayChecks(b *testing.B) {
	all, _ := transfers()
	var splitter wire.Splitter
	var raw wire.RawSubmission
	benchmarkChecks(b, func(signatures *wire.Signatures) {
		for _, data := range all {
			if raw.Legs = raw.Legs[:0]; splitter.Split(network, data, &raw) == nil {
				signatures.AddRaw(&raw)
			}
		}
	})
}

func BenchmarkExecutorChecks(b *testing.B) {
	_, section := transfers()
	benchmarkChecks(b, func(signatures *wire.Signatures) {
		entries := wire.Entries(section)
		for i := range entries {
			if e := &entries[i]; e.Check(network, 1) == nil {
				signatures.Add(&e.Header, e.Header.ID(), &e.Leg)
			}
		}
	})
}
