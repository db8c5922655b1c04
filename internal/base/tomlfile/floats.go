package tomlfile

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// CheckFloats refuses UTF-8 text with a float that has more digits than decoding keeps. It leaves syntax to Decode.
func CheckFloats(path string, text []byte) error {
	var p unstable.Parser
	for p.Reset(text); p.NextExpression(); {
		if n := roundedFloat(p.Expression()); n != nil {
			return fmt.Errorf("%s:%d: %.80s loses digits in TOML: write it in quotes, or the file in JSON",
				path, p.Shape(p.Range(n.Data)).Start.Line, n.Data)
		}
	}
	return nil
}

func roundedFloat(n *unstable.Node) *unstable.Node {
	if n.Kind == unstable.Float {
		written := strings.ToLower(strings.ReplaceAll(string(n.Data), "_", ""))
		if x, err := strconv.ParseFloat(written, 64); err == nil && digits(written) != digits(strings.ToLower(strconv.FormatFloat(x, 'e', -1, 64))) {
			return n
		}
	}
	for children := n.Children(); children.Next(); {
		if found := roundedFloat(children.Node()); found != nil {
			return found
		}
	}
	return nil
}

// digits returns a number's significant ones.
func digits(number string) string {
	mantissa, _, _ := strings.Cut(number, "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "+-0")
}
