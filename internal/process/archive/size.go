package archive

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// parseSize reads a whole number of bytes with a binary unit, or returns otherwise for an empty text.
func parseSize(text string, otherwise int64) (int64, error) {
	if text == "" {
		return otherwise, nil
	}
	digits, shift := text, 0
	for i, unit := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if before, found := strings.CutSuffix(text, unit); found {
			digits, shift = before, 10*(i+1)
		}
	}
	n, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || n < 0 || n > math.MaxInt64>>shift {
		return 0, fmt.Errorf(`%q is no size; write it like "512MiB" or "16GiB"`, text)
	}
	return n << shift, nil
}
