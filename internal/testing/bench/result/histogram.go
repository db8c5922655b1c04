package result

import "math"

// A bucket is the leading bits of a wait plus bucketOffset, as a float32. So buckets are 1/16 ms wide at first, and at
// most 1/512 of that sum.
const bucketOffset, droppedBits = 32, 14

// histogram counts waits in room that does not grow with their number. It rounds them up, but for the longest.
type histogram struct {
	Buckets []int
	Count   int // also those that lasted for ever, which are in no bucket
	Longest Millis
}

func (h *histogram) add(wait Millis) {
	if h.Count++; wait == forever {
		return
	}
	bits := math.Float32bits(float32(max(wait, 0)+bucketOffset)) - math.Float32bits(bucketOffset)
	bucket := int((bits + 1<<droppedBits - 1) >> droppedBits)
	h.grow(bucket + 1)
	h.Buckets[bucket]++
	h.Longest = max(h.Longest, wait)
}

func (h *histogram) grow(buckets int) {
	h.Buckets = append(h.Buckets, make([]int, max(buckets-len(h.Buckets), 0))...)
}

func (h *histogram) merge(other *histogram) {
	h.grow(len(other.Buckets))
	for i, count := range other.Buckets {
		h.Buckets[i] += count
	}
	h.Count, h.Longest = h.Count+other.Count, max(h.Longest, other.Longest)
}

func (h *histogram) times() Times {
	return timesOf(h.Count, func(rank int) Millis {
		for i, count := range h.Buckets {
			if rank -= count; rank <= 0 {
				return min(Millis(math.Float32frombits(math.Float32bits(bucketOffset)+uint32(i)<<droppedBits))-bucketOffset, h.Longest)
			}
		}
		return forever
	})
}
