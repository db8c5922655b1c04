// Package spans keeps sets of numbers, such as slots, as the runs that they form.
package spans

import (
	"maps"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// Span is the numbers past After, up to Until.
type Span[T codec.Unsigned] struct{ After, Until T }

// Of returns a span.
func Of[T codec.Unsigned](after, until T) Span[T] { return Span[T]{after, until} }

// Has reports whether a number is in the span.
func (s Span[T]) Has(n T) bool { return s.After < n && n <= s.Until }

// Empty reports whether no number is.
func (s Span[T]) Empty() bool { return s.After >= s.Until }

// Overlaps reports whether two spans share a number.
func (s Span[T]) Overlaps(other Span[T]) bool {
	return max(s.After, other.After) < min(s.Until, other.Until)
}

// Code implements codec.Value.
func (s *Span[T]) Code(c *codec.Coder) {
	codec.Uint(c, &s.After)
	codec.Uint(c, &s.Until)
}

// Set is spans in order, none empty and no two touching. It never changes in place.
type Set[T codec.Unsigned] []Span[T]

// Has reports whether a number is in the set.
func (s Set[T]) Has(n T) bool { return s.Overlaps(Of(n-1, n)) }

// Overlaps reports whether any number of a span is.
func (s Set[T]) Overlaps(span Span[T]) bool { return slices.ContainsFunc(s, span.Overlaps) }

// With adds a span.
func (s Set[T]) With(added Span[T]) Set[T] {
	if added.Empty() {
		return s
	}
	var before, behind Set[T]
	for _, span := range s {
		switch {
		case span.Until < added.After:
			before = append(before, span)
		case span.After > added.Until:
			behind = append(behind, span)
		default:
			added = Of(min(span.After, added.After), max(span.Until, added.Until))
		}
	}
	return slices.Concat(before, Set[T]{added}, behind)
}

// Without takes spans out.
func (s Set[T]) Without(cuts ...Span[T]) Set[T] {
	for _, cut := range cuts {
		var left Set[T]
		for _, span := range s {
			if span.Overlaps(cut) {
				left = append(left, Of(span.After, cut.After), Of(cut.Until, span.Until))
			} else {
				left = append(left, span)
			}
		}
		s = slices.DeleteFunc(left, Span[T].Empty)
	}
	return s
}

// Code implements codec.Value.
func (s *Set[T]) Code(c *codec.Coder) { codec.List(c, (*[]Span[T])(s), math.MaxInt32) }

// InAtLeast returns the numbers that so many of some sets have. That count must be positive.
func InAtLeast[T codec.Unsigned](count int, sets ...Set[T]) (common Set[T]) {
	steps := map[T]int{}
	for _, s := range slices.Concat(sets...) {
		steps[s.After]++
		steps[s.Until]--
	}
	have, after := 0, T(0)
	for _, at := range slices.Sorted(maps.Keys(steps)) {
		was := have
		if have += steps[at]; was < count && have >= count {
			after = at
		} else if was >= count && have < count {
			common = append(common, Of(after, at))
		}
	}
	return common
}

// Sound reports whether a set that was decoded is in order, without spans that are empty or touch.
func (s Set[T]) Sound() bool {
	for i, span := range s {
		if span.Empty() || (i > 0 && span.After <= s[i-1].Until) {
			return false
		}
	}
	return true
}

// Count is how many numbers the set has.
func (s Set[T]) Count() (count T) {
	for _, span := range s {
		count += span.Until - span.After
	}
	return count
}
