package app_test

import (
	"encoding/json"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
)

// sku is text that checks itself in either form.
type sku string

func (s *sku) UnmarshalText(text []byte) error { *s = sku(text); return nil }
func (s *sku) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*string)(s)) }

// wei has both methods too, but its JSON is a number.
type wei struct{ big.Int }

// fragile cannot write its zero value.
type fragile struct{ sku }

func (fragile) MarshalJSON() ([]byte, error) { panic("no value") }

func TestATypeThatReadsTextAndJSONIsTextUnlessItWritesOtherwise(t *testing.T) {
	type order struct {
		SKU     sku     `json:"sku"`
		Price   wei     `json:"price"`
		Fragile fragile `json:"fragile"`
	}
	a := app.New("shop", 1)
	app.Call(a, "order", "", func(*app.Context, order) (struct{}, error) { return struct{}{}, nil })
	require.Equal(t, map[string]*app.Schema{"sku": {Type: "string"}, "price": {}, "fragile": {Type: "string"}},
		a.Describe().Calls[0].Args.Properties)
}
