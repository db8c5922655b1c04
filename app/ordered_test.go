package app

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

var numbers = NewOrdered[int32, uint64]("numbers")

// plainHost has no counters.
type plainHost map[string][]byte

func (h plainHost) Get(key string) []byte     { return h[key] }
func (plainHost) Change(string, int64) *Error { return ErrWrongType }

func (h plainHost) Set(key string, value []byte) {
	if h[key] = value; value == nil {
		delete(h, key)
	}
}

func (h plainHost) context() *Context {
	ctx := newContext(h, Invocation{}, math.MaxInt64)
	ctx.rules, ctx.carrier = wire.NewestRules, quirk.Under(wire.NewestRules)
	return ctx
}

func TestAnOrderedTableAgreesWithASortedMap(t *testing.T) {
	const keys = 6000
	host, want, random := plainHost{}, map[int32]uint64{}, rand.New(rand.NewPCG(1, 2))
	ctx := host.context()
	anyKey := func() int32 { return random.Int32N(keys) - keys/2 }
	anyBound := func() *int32 { return []*int32{nil, nil, new(anyKey())}[random.IntN(3)] }
	for _, deletions := range []int{0, 1, 5, 10, 10, 10, 2} {
		for range keys {
			if key := anyKey(); random.IntN(10) < deletions {
				numbers.Delete(ctx, key)
				delete(want, key)
			} else {
				want[key] = random.Uint64()
				numbers.Set(ctx, key, want[key])
			}
		}
		sorted := slices.Sorted(maps.Keys(want))
		for range 25 {
			r := Range[int32]{anyBound(), anyBound(), anyBound(), anyBound(), random.IntN(2) == 0}
			var inRange, paged []Entry[int32, uint64]
			for _, key := range sorted {
				if (r.From == nil || key >= *r.From) && (r.After == nil || key > *r.After) &&
					(r.Through == nil || key <= *r.Through) && (r.Before == nil || key < *r.Before) {
					inRange = append(inRange, Entry[int32, uint64]{key, want[key]})
				}
			}
			if r.Descending {
				slices.Reverse(inRange)
			}
			for next := &r; next != nil; {
				page := numbers.Page(ctx, *next, 1+random.IntN(100))
				require.True(t, len(page.Entries) > 0 || len(inRange) == 0)
				paged, next = append(paged, page.Entries...), page.Next
			}
			require.True(t, slices.Equal(inRange, paged))
		}
	}
	for key, value := range numbers.Scan(ctx, Range[int32]{}) {
		require.Equal(t, want[key], value)
		for _, gone := range []int32{key, key + 1} {
			numbers.Delete(ctx, gone)
			delete(want, gone)
		}
	}
	require.Empty(t, want)
	require.Empty(t, host)
}

// Roots depend on the index's bytes, and outcomes on its fuel.
func TestAnIndexKeepsItsBytesAndItsFuel(t *testing.T) {
	host := plainHost{}
	ctx := host.context()
	for i := range int32(3000) {
		numbers.Set(ctx, i*7919%3001, 1)
	}
	for key := range numbers.Scan(ctx, Range[int32]{Before: new(int32(500))}) {
		numbers.Delete(ctx, key)
	}
	require.Equal(t, "7702fe2adf7f8aff 6850788", fmt.Sprintf("%.8x %d", sha256.Sum256(fmt.Append(nil, host)), math.MaxInt64-ctx.fuel))
}

func TestKeysAreOrderedByTheirValues(t *testing.T) {
	type key struct {
		Flag   bool
		Name   string
		List   []int16
		Fixed  [2]byte
		Number uint64
	}
	keys := rapid.Custom(func(t *rapid.T) key {
		return key{
			rapid.Bool().Draw(t, ""), rapid.SampledFrom([]string{"b", "ab"}).Draw(t, ""),
			rapid.SliceOfN(rapid.SampledFrom([]int16{-300, 1}), 0, 2).Draw(t, ""), [2]byte{1, rapid.ByteRange(127, 128).Draw(t, "")},
			rapid.Uint64().Draw(t, ""),
		}
	})
	code, compare := newTypeCoder[key](), orderOf(reflect.TypeFor[key]())
	rapid.Check(t, func(t *rapid.T) {
		list := rapid.SliceOfN(keys, 20, 20).Draw(t, "keys")
		for _, a := range list {
			for _, b := range list {
				sign, _ := compare(code.append(nil, a), code.append(nil, b))
				require.Equal(t, cmp.Or(cmp.Compare(fmt.Sprint(a.Flag), fmt.Sprint(b.Flag)), cmp.Compare(a.Name, b.Name),
					slices.Compare(a.List, b.List), slices.Compare(a.Fixed[:], b.Fixed[:]), cmp.Compare(a.Number, b.Number)), sign)
			}
		}
	})
}

func BenchmarkOrdered(b *testing.B) {
	ctx := plainHost{}.context()
	for range 1_000_000 {
		numbers.Set(ctx, rand.Int32(), 1)
	}
	for name, step := range map[string]func(){
		"add":         func() { numbers.Set(ctx, rand.Int32(), 1) },
		"page of 100": func() { numbers.Page(ctx, Range[int32]{From: new(rand.Int32())}, 100) },
	} {
		b.Run(name, func(b *testing.B) {
			fuel := ctx.fuel
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(fuel-ctx.fuel)/float64(b.N), "fuel/op")
		})
	}
}
