package appjson

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/base/sig"
)

// A space in front sends any object the general way.
func TestAFlatObjectIsReadAsAnyOther(t *testing.T) {
	type Inner struct{ In int8 }
	type target struct {
		*Inner
		A      uint8
		AB     string
		Key    sig.PublicKey
		Quoted int   `json:",string"`
		Odd    *bool `json:"<é>"`
		Raw    json.RawMessage
		Any    any
	}
	names := []string{"In", "A", "a", "AB", "Key", "Quoted", "<é>", `\u003cé\u003e`, "Raw", "Any", `\u0041`, "other"}
	values := []string{
		"1", "-1", "300", "01", "1e2", "true", "nul", "null", `"7"`, `"\ud800"`, `"a\"b"`, `"`, "[]", "{}", " 1", "1 ", "",
		`"` + strings.Repeat("ab", 32) + `"`,
	}
	member := rapid.Custom(func(t *rapid.T) string {
		return `"` + rapid.SampledFrom(names).Draw(t, "name") + `":` + rapid.SampledFrom(values).Draw(t, "value")
	})
	ends := rapid.SampledFrom([]string{"}", "}", "}", "} ", "}1", ",}", "]", ""})
	rapid.Check(t, func(t *rapid.T) {
		for range 200 {
			data := "{" + strings.Join(rapid.SliceOfN(member, 0, 3).Draw(t, "members"), ",") + ends.Draw(t, "end")
			for _, mode := range []Mode{Strict, Legacy} {
				var flat, general target
				flatErr, generalErr := mode.Decode([]byte(data), &flat), mode.Decode([]byte(" "+data), &general)
				require.Equal(t, fmt.Sprint(generalErr), fmt.Sprint(flatErr), data)
				require.Equal(t, general, flat, data)
			}
		}
	})
}
