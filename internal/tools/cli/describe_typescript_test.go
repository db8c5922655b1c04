package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
)

func TestATypeHasNullWhereAChainWritesIt(t *testing.T) {
	type auction struct {
		Bids   []*bool `json:"bids"`
		Leader *string `json:"leader"`
		Winner *string `json:"winner,omitempty"`
	}
	a := app.New("auctions", 1)
	app.Query(a, "echo", "", func(_ *app.View, given auction) (*auction, error) { return &given, nil })
	var module strings.Builder
	writeTypeScript(&module, "auctions", 1, new(a.Describe()))
	require.Contains(t, strings.Join(strings.Fields(module.String()), " "),
		`args: { "bids"?: Array<boolean>; "leader"?: string; "winner"?: string; }; `+
			`result: { "bids"?: Array<boolean | null> | null; "leader"?: string | null; "winner"?: string; } | null;`)
}
