package pack_test

import (
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// peakStory orders the benchmark's own traffic as at the peak: 400 submissions in a slot, through the usual gateways. Each block has
// a report from every chain with a bundle in the slot before. It returns the submissions' bytes too.
func peakStory(b *testing.B, sizeMedian, sizeP99, slots int) (s *story, saved int) {
	const perSlot, slotMicros = 400, 16_000
	w := workload.Defaults()
	g, err := traffic.New(traffic.Config{
		Seed: 1, Users: w.Users, UserSkew: w.UserSkew, KeySkew: w.KeySkew, ChainSkew: w.Traffic.ChainSkew,
		Exchange: w.Chains.Exchange, Cards: w.Chains.Cards, Payments: w.Chains.Payments, Points: w.Chains.Points,
		BundleShare: w.Traffic.BundleShare, Legs: w.Traffic.Legs, HotShare: w.Traffic.HotShare, FailingShare: w.Traffic.FailingShare,
		SizeMedian: sizeMedian, SizeP99: sizeP99,
	})
	require.NoError(b, err)
	s, r, chains := newStory(), seeded(1), g.ChainCount()
	var body wire.Body
	for slot := range slots {
		data, verdicts := make([][]byte, workload.Gateways*chains), make([][]wire.Verdict, chains)
		for i := range perSlot {
			plan, gateway := g.Plan(uint64(slot*perSlot+i)), i%workload.Gateways
			plan.Lane = uint32(1 + gateway)
			encoded := g.Sign(plan, s.network.ID, 0, wire.Time(1.8e15+slot*slotMicros+i*slotMicros/perSlot))
			var submission wire.Submission
			require.NoError(b, codec.Decode(encoded, &submission))
			saved += len(encoded)
			for leg, chain := range submission.Header.Chains() {
				at := gateway*chains + int(chain) - 1
				if data[at] = submission.AppendEntry(data[at], leg); plan.Bundle() {
					verdicts[chain-1] = append(verdicts[chain-1], wire.Verdict{
						ID: submission.Header.ID(), Place: wire.Place{Slot: wire.Slot(slot + 1), Batch: uint16(gateway)}, Chains: submission.Header.Chains(),
					})
				}
			}
		}
		batches := make([][]section, workload.Gateways)
		for at := range data {
			if len(data[at]) > 0 {
				batches[at/chains] = append(batches[at/chains], valid(wire.ChainID(at%chains+1), data[at]))
			}
		}
		s.order(body, batches...)
		body = wire.Body{}
		for i := range verdicts {
			if len(verdicts[i]) > 0 {
				body.Reports = append(body.Reports, wire.Report{
					Chain: wire.ChainID(i + 1), Slot: wire.Slot(slot + 1), Prev: wire.Slot(slot), Fingerprint: [8]byte(noise(r, 8)), Verdicts: verdicts[i],
				})
			}
		}
	}
	return s, saved
}

// kept counts the stripes, their trees, and a certificate beside each.
func (h *holders) kept() (bytes int) {
	cert := wire.PackCertificate{Pack: h.Pack, Receipts: make([]wire.PackReceipt, len(h.stripes))}
	for i, stripe := range h.stripes {
		bytes += len(stripe) + len(codec.Encode(&h.Trees[i])) + len(codec.Encode(&cert))
	}
	return bytes
}

// BenchmarkKept reports the bytes that storage keeps for each saved byte, with the blocks and without executors' outcomes.
func BenchmarkKept(b *testing.B) {
	for _, load := range []struct {
		name               string
		median, p99, slots int
	}{{"large", 1550, 8200, 320}, {"small", 280, 700, 640}} {
		b.Run(load.name, func(b *testing.B) {
			s, saved := peakStory(b, load.median, load.p99, load.slots)
			b.Logf("%d MB in submissions of %d bytes", saved/1e6, saved/400/load.slots)
			build := func(name string, coding wire.Coding, edits ...func(*pack.Builder)) {
				b.Run(name, func(b *testing.B) {
					for b.SetBytes(int64(saved)); b.Loop(); {
						_, err := s.buildInto(b, coding, discard, edits...)
						require.NoError(b, err)
					}
					b.ReportMetric(float64(s.build(b, coding, edits...).kept())/float64(saved), "kept/byte")
				})
			}
			build("7of12", sevenOfTwelve)
			build("6of12", wire.Coding{Needed: 6, Shards: 12})
			for _, other := range otherCompressors(b) {
				build(other.name, sevenOfTwelve, func(b *pack.Builder) { b.SetCompressor(other.compress) })
			}
			benchmarkUse(b, s, saved)
		})
	}
}

type namedCompressor struct {
	name     string
	compress func(plain, buffer []byte) []byte
}

// otherCompressors are for comparison.
func otherCompressors(b *testing.B) []namedCompressor {
	others := []namedCompressor{{"uncompressed", uncompressed}}
	for _, level := range []zstd.EncoderLevel{zstd.SpeedFastest, zstd.SpeedDefault, zstd.SpeedBetterCompression} {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
		require.NoError(b, err)
		others = append(others, namedCompressor{"zstd-" + level.String(), encoder.EncodeAll})
	}
	return others
}

func benchmarkUse(b *testing.B, s *story, saved int) {
	h := s.build(b, sevenOfTwelve)
	withoutFive := func(at pack.Address) (pack.Chunk, error) {
		if at.Stripe < 5 {
			return pack.Chunk{}, nil
		}
		return h.honest(at)
	}
	b.Run("verify", func(b *testing.B) {
		for b.SetBytes(int64(saved)); b.Loop(); {
			require.NoError(b, s.verify(b, h))
		}
	})
	b.Run("repair-without-5", func(b *testing.B) {
		for b.SetBytes(int64(saved)); b.Loop(); {
			_, err := h.open(b, withoutFive).Repair(discard)
			require.NoError(b, err)
		}
	})
	read := func(name string, source pack.Source) {
		b.Run(name, func(b *testing.B) {
			reader, r := h.reader(b, source), seeded(1)
			for b.Loop() {
				_, err := reader.Section(s.refs[r.IntN(len(s.refs))])
				require.NoError(b, err)
			}
		})
	}
	read("read", h.honest)
	read("read-without-5", withoutFive)
}
