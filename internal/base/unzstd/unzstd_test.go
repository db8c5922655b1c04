package unzstd_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/unzstd"
)

// draw mixes noise, skewed bytes, text, runs and repeats.
func draw(r *rand.Rand, length int) (plain []byte) {
	kinds, longest, alphabet := 1+r.IntN(31), 2<<r.IntN(18), 1+r.IntN(256)
	for len(plain) < length {
		kind, count := r.IntN(5), 1+r.IntN(longest)
		for from, end := r.IntN(len(plain)+1), min(len(plain)+count, length); len(plain) < end && kinds>>kind&1 == 1; from++ {
			switch {
			case kind == 0:
				plain = append(plain, byte(r.IntN(alphabet)))
			case kind == 1:
				plain = append(plain, byte(r.ExpFloat64()*float64(alphabet)/8))
			case kind == 2:
				plain = fmt.Appendf(plain, `{"to":%d}`, r.IntN(alphabet))
			case kind == 3 || from >= len(plain):
				plain = append(plain, byte(count))
			default:
				plain = append(plain, plain[from])
			}
		}
	}
	return plain[:length]
}

func compressors(t testing.TB) (all []*zstd.Encoder) {
	for _, options := range [][]zstd.EOption{
		{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(512 << 10), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true)},
		{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(512 << 10), zstd.WithEncoderCRC(false), zstd.WithNoEntropyCompression(true)},
		{zstd.WithWindowSize(zstd.MinWindowSize), zstd.WithSingleSegment(false), zstd.WithEncoderCRC(false)},
		{zstd.WithEncoderLevel(zstd.SpeedBetterCompression)},
	} {
		e, err := zstd.NewWriter(nil, append(options, zstd.WithEncoderConcurrency(1))...)
		require.NoError(t, err)
		all = append(all, e)
	}
	return all
}

func TestWhatACompressorMakesIsTaken(t *testing.T) {
	all := compressors(t)
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		plain := draw(r, 1+r.IntN(4<<r.IntN(19)))
		for i, e := range all {
			frame := e.EncodeAll(plain, nil)
			found, err := unzstd.Decode(frame, len(plain), nil)
			require.NoError(t, err, "seed %d, compressor %d", seed, i)
			require.True(t, bytes.Equal(plain, found), "seed %d, compressor %d", seed, i)
			_, err = unzstd.Decode(frame, len(plain)-1, nil)
			require.ErrorIs(t, err, unzstd.ErrFrame)
		}
	}
}

var library, _ = zstd.NewReader(nil, zstd.IgnoreChecksum(true), zstd.WithDecodeAllCapLimit(true))

func agreesWithTheLibrary(t *testing.T, frame []byte, length uint16) (taken bool) {
	found, err := unzstd.Decode(frame, int(length), nil)
	if plain, refusal := library.DecodeAll(frame, make([]byte, 0, length)); err == nil && refusal == nil {
		require.True(t, bytes.Equal(plain, found), "%x", frame)
		return true
	}
	return false
}

func TestADamagedFrameIsRefusedOrReadAsTheLibraryDoes(t *testing.T) {
	all, taken := compressors(t), 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 2))
		plain := draw(r, 1+r.IntN(4000))
		frame := all[seed%3].EncodeAll(plain, nil)
		for range 100 {
			damaged := bytes.Clone(frame)
			damaged[r.IntN(1+r.IntN(len(frame)))] ^= 1 << r.IntN(8)
			if agreesWithTheLibrary(t, damaged, uint16(len(plain))) {
				taken++
			}
		}
	}
	require.Greater(t, taken, 1000)
}

func FuzzDecode(f *testing.F) {
	all := compressors(f)
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		plain := draw(r, 1+r.IntN(3000))
		f.Add(all[seed%3].EncodeAll(plain, nil), uint16(len(plain)))
	}
	f.Fuzz(func(t *testing.T, frame []byte, length uint16) { agreesWithTheLibrary(t, frame, length) })
}
