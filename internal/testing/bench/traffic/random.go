package traffic

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// stream separates the uses of one seed and one number.
type stream uint64

const (
	streamPair stream = iota + 1
	streamPlan
	streamPadding
	streamRead
	streamPayee
	streamTight
	streamTightIncome
	streamArrivals
	streamEVMPlan
	streamEVMRead
	streamCrowd
)

// random is SplitMix64. It starts anywhere for the cost of a few multiplications, so that each submission can have
// its own, and it is defined here so that no release of Go can change a seed's traffic.
type random uint64

func newRandom(seed uint64, s stream, number uint64) random {
	return random(mix(mix(mix(seed)+uint64(s)) + number))
}

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	return mix(uint64(*r))
}

// below is uniform from 0 to n-1.
func (r *random) below(n int) int {
	high, _ := bits.Mul64(r.next(), uint64(n))
	return int(high)
}

// unit is uniform, and strictly between 0 and 1.
func (r *random) unit() float64 { return (float64(r.next()>>12) + 0.5) / (1 << 52) }

func (r *random) chance(share float64) bool { return r.unit() < share }

func (r *random) normal() float64 { return math.Sqrt2 * math.Erfinv(2*r.unit()-1) }

func (r *random) fill(b []byte) {
	for ; len(b) >= 8; b = b[8:] {
		binary.LittleEndian.PutUint64(b, r.next())
	}
	for i := range b {
		b[i] = byte(r.next())
	}
}

// zipfHead is how many ranks a zipf keeps in a table. Past it, the weights are integrated as a smooth curve, which
// at rank k is off by about skew²/24k² of the weight.
const zipfHead = 4096

// zipf draws ranks from first to end-1, each in proportion to (rank+1)^-skew, for any skew from 0.
type zipf struct {
	first, end int
	skew       float64
	head       []float64 // running sums of the weights, relative to the first rank's
	total      float64
}

func newZipf(first, end int, skew float64) zipf {
	z := zipf{first: first, end: end, skew: skew}
	for rank := first; rank < min(end, first+zipfHead); rank++ {
		z.total += z.weight(float64(rank))
		z.head = append(z.head, z.total)
	}
	if start := z.tailStart(); first+zipfHead < end {
		span := math.Log((float64(end) + 0.5) / start)
		if skew != 1 {
			span = math.Expm1((1-skew)*span) / (1 - skew)
		}
		z.total += z.weight(start-1) * start * span
	}
	return z
}

func (z *zipf) weight(rank float64) float64 { return math.Pow((rank+1)/float64(z.first+1), -z.skew) }

// tailStart is where the curve takes over, on a scale on which rank k covers k+0.5 to k+1.5.
func (z *zipf) tailStart() float64 { return float64(z.first+zipfHead) + 0.5 }

func (z *zipf) draw(r *random) int {
	x := r.unit() * z.total
	i, _ := slices.BinarySearch(z.head, x)
	if i < len(z.head) {
		return z.first + i
	}
	start := z.tailStart()
	span := (x - z.head[i-1]) / (z.weight(start-1) * start)
	if z.skew != 1 {
		span = math.Log1p(max((1-z.skew)*span, -1)) / (1 - z.skew)
	}
	return int(min(start*math.Exp(span)-0.5, float64(z.end-1)))
}
