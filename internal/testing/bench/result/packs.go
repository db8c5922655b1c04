package result

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// Packs says how packing kept up with the load. The lag is the age of the oldest saved submission that no ordered pack has.
type Packs struct {
	LagAtEnd float64   `json:"lag_at_end_s"`
	MostLag  float64   `json:"most_lag_s"`
	Lags     []float64 `json:"lag_by_second_s"` // as each second ends
	// Share is of the saved bytes, as the load ends.
	Share float64 `json:"packed_share"`
	// MBs is the saved bytes that packs covered after the first one, over the time from that one to the last.
	MBs float64 `json:"packed_mb_s"`
}

// PackSample is the last slot of the ordered packs at one time.
type PackSample struct {
	At     record.Time
	Packed wire.Slot
}

// savedSlot is what one slot saved of the load.
type savedSlot struct {
	bytes int64
	at    record.Time // when a client first heard of it, or Never
}

type savedSlots map[wire.Slot]savedSlot

func (s savedSlots) add(slot wire.Slot, bytes int64, at record.Time) {
	if before, found := s[slot]; found {
		bytes, at = bytes+before.bytes, min(at, before.at)
	}
	s[slot] = savedSlot{bytes, at}
}

func (s savedSlots) bytesThrough(last wire.Slot) (bytes int64) {
	for slot, saved := range s {
		if slot <= last {
			bytes += saved.bytes
		}
	}
	return bytes
}

// AddPacks takes samples in the order of their times. A sample may be behind an earlier one, since nodes differ.
func (r *Result) AddPacks(length time.Duration, samples []PackSample) {
	if len(samples) == 0 || r.savedBytes == 0 {
		return
	}
	r.Packs = new(Packs)
	var first, last PackSample // that showed a new pack
	unpacked := slices.Sorted(maps.Keys(r.savedBySlot))
	for from := time.Duration(0); from < length; from += time.Second {
		now := min(from+time.Second, length)
		for ; len(samples) > 0 && samples[0].At <= now; samples = samples[1:] {
			if samples[0].Packed > last.Packed {
				if last = samples[0]; first.Packed == 0 {
					first = last
				}
			}
		}
		for len(unpacked) > 0 && (unpacked[0] <= last.Packed || r.savedBySlot[unpacked[0]].at == record.Never) {
			unpacked = unpacked[1:]
		}
		if r.Packs.LagAtEnd = 0; len(unpacked) > 0 {
			r.Packs.LagAtEnd = round(max(now-r.savedBySlot[unpacked[0]].at, 0).Seconds())
		}
		r.Packs.Lags = append(r.Packs.Lags, r.Packs.LagAtEnd)
	}
	packed := r.savedBySlot.bytesThrough(last.Packed)
	r.Packs.MostLag, r.Packs.Share = slices.Max(r.Packs.Lags), round(float64(packed)/float64(r.savedBytes))
	if last.At > first.At {
		r.Packs.MBs = round(float64(packed-r.savedBySlot.bytesThrough(first.Packed)) / 1e6 / (last.At - first.At).Seconds())
	}
}

func (p *Packs) write(w io.Writer) {
	interval := IntervalOf(time.Duration(len(p.Lags)) * time.Second)
	fmt.Fprintf(w, "\npacked as the load ended\t%.0f%%, at %.1f MB/s\npacks' lag then, and at most (s)\t%.0f, %.0f\n",
		100*p.Share, p.MBs, p.LagAtEnd, p.MostLag)
	fmt.Fprintf(w, "the most in each %v\t", interval)
	for lags := range slices.Chunk(p.Lags, secondOf(interval)) {
		fmt.Fprintf(w, "%.0f ", slices.Max(lags))
	}
	fmt.Fprintln(w)
}
