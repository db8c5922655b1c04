package wire

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/harborline/internal/base/codec"
)

// Limits of a bundle's open amounts.
const (
	MaxAmounts         = 4
	MaxAmountNameBytes = 32
	MaxAmount          = math.MaxInt64
)

// OpenAmount is an amount whose bounds are signed, and whose value one leg sets as it runs. The value travels in that
// leg's yes. Arguments and messages refer to it by its name.
type OpenAmount struct {
	Name     string // lower-case letters, digits and underscores
	Setter   ChainID
	Min, Max uint64
}

// OpenAmounts are those of one bundle.
type OpenAmounts []OpenAmount

// OutOfBounds is the code of the abort when an open amount's value is not within its bounds.
const OutOfBounds = "out_of_bounds"

var falseValues = Reason{Cause: Failed, Name: OutOfBounds, Detail: "its yes lacks values within the signed bounds"}

// Judge is what a chain's verdict counts as. A yes is a no unless it has a value within bounds for just the amounts
// that the chain sets.
func (list OpenAmounts) Judge(chain ChainID, v *Verdict) Reason {
	if v.Reason.Cause != Committed {
		return v.Reason
	}
	values := v.Values
	for _, a := range list {
		if a.Setter != chain {
			continue
		}
		if len(values) == 0 || values[0] < a.Min || values[0] > a.Max {
			return falseValues
		}
		values = values[1:]
	}
	if len(values) > 0 {
		return falseValues
	}
	return Reason{}
}

// Place puts the values of a chain's yes, which Judge has accepted, at their amounts' positions in all.
func (list OpenAmounts) Place(all []uint64, chain ChainID, values []uint64) {
	for i, a := range list {
		if a.Setter == chain {
			all[i], values = values[0], values[1:]
		}
	}
}

// Named returns the position of an amount, or -1.
func (list OpenAmounts) Named(name string) int {
	return slices.IndexFunc(list, func(a OpenAmount) bool { return a.Name == name })
}

// Check holds the amounts to the rules that need no leg.
func (list OpenAmounts) Check() error {
	if len(list) > MaxAmounts {
		return fmt.Errorf("%w: a bundle has at most %d open amounts", ErrShape, MaxAmounts)
	}
	for i, a := range list {
		switch {
		case a.Name == "" || len(a.Name) > MaxAmountNameBytes ||
			strings.Trim(a.Name, "abcdefghijklmnopqrstuvwxyz0123456789_") != "":
			return fmt.Errorf("%w: an open amount's name has 1 to %d lower-case letters, digits and underscores",
				ErrShape, MaxAmountNameBytes)
		case list.Named(a.Name) != i:
			return fmt.Errorf("%w: two open amounts are named %s", ErrShape, a.Name)
		case a.Min > a.Max || a.Max > MaxAmount:
			return fmt.Errorf("%w: the open amount %s needs a max from its min to %d", ErrShape, a.Name, MaxAmount)
		}
	}
	return nil
}

// CheckAmounts holds a header's open amounts to their rules.
func (h *Header) CheckAmounts() error {
	for _, a := range h.Amounts {
		if len(h.Legs) == 1 || h.LegOn(a.Setter) < 0 {
			return fmt.Errorf("%w: the setter of the open amount %q must be the chain of one of several legs", ErrShape, a.Name)
		}
	}
	return h.Amounts.Check()
}

// Code implements codec.Value.
func (a *OpenAmount) Code(c *codec.Coder) {
	c.String(&a.Name, MaxAmountNameBytes)
	codec.Uint(c, &a.Setter)
	codec.Uint(c, &a.Min)
	codec.Uint(c, &a.Max)
}

// Code implements codec.Value.
func (list *OpenAmounts) Code(c *codec.Coder) { codec.List(c, (*[]OpenAmount)(list), MaxAmounts) }
