package cli

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// mayBeEmpty are the flags for which no text means something. For any other it is taken for a slip, such as a shell
// variable that is not set, and must not count as leaving the flag out: --out "" would send.
var mayBeEmpty = []string{"memo", "cursor", "holds-for", "sponsors"}

func refuseEmpty(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		if (len(values) == 0 || slices.Contains(values, "")) && !slices.Contains(mayBeEmpty, flag.Name) {
			err = badInput("--%s is empty: give it a value, or leave it out", flag.Name)
		}
	})
	return err
}

// decimal is a flag for an integer. Left alone, pflag would read 010 as eight.
type decimal struct{ pflag.Value }

func readDecimals(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
			flag.Value = decimal{flag.Value}
		}
	})
}

func (d decimal) Set(text string) error {
	number := fitInteger("bigint", strings.ReplaceAll(text, "_", ""))
	if number == "" {
		return errors.New("give a whole number in decimal digits")
	}
	return d.Value.Set(number.String())
}
