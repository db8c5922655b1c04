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

// readAsTyped has flags take their values as people mean them.
func readAsTyped(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if kind := flag.Value.Type(); strings.HasPrefix(strings.TrimPrefix(kind, "u"), "int") {
			flag.Value = decimal{flag.Value}
		} else if slice, ok := flag.Value.(sliceValue); ok && kind == "stringSlice" {
			flag.Value, flag.DefValue = commaList{slice}, strings.TrimSuffix(flag.DefValue, "[]") // so the help shows no empty default
		}
	})
}

type sliceValue interface {
	pflag.Value
	pflag.SliceValue
}

// commaList is a flag whose items are parted by commas or line breaks. Left alone, pflag would drop all lines but the first.
type commaList struct{ sliceValue }

func (l commaList) Set(text string) error {
	if text != "" && strings.TrimSpace(text) == "" { // for some flags an empty list has a meaning
		return errors.New("it has only blanks")
	}
	for line := range strings.SplitSeq(text, "\n") {
		if err := l.sliceValue.Set(strings.TrimSpace(line)); err != nil {
			return err
		}
	}
	items := l.GetSlice()
	for i := range items {
		items[i] = strings.TrimSpace(items[i])
	}
	return l.Replace(items)
}

// decimal is a flag for an integer. Left alone, pflag would read 010 as eight.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	number := fitInteger("bigint", strings.ReplaceAll(text, "_", ""))
	if number == "" {
		return errors.New("give a whole number in decimal digits")
	}
	return d.Value.Set(number.String())
}
