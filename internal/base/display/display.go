// Package display makes others' text safe to show to a person.
package display

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

// Escape spells out what a terminal would act on or hide, but for the characters in keep.
func Escape(text, keep string) string {
	var out strings.Builder
	for _, r := range text {
		if unicode.IsPrint(r) || strings.ContainsRune(keep, r) {
			out.WriteRune(r)
		} else {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		}
	}
	return out.String()
}

// Safe is Escape for a text that must stay on one line.
func Safe(text string) string { return Escape(text, "") }

// SomeOf lists names for an error message.
func SomeOf(names []string) string {
	const most = 12
	switch {
	case len(names) == 0:
		return "none"
	case len(names) > most:
		return fmt.Sprintf("%s and %d more", Safe(strings.Join(names[:most], ", ")), len(names)-most)
	}
	return Safe(strings.Join(names, ", "))
}
