package app

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

type selfShown struct{}

func (*selfShown) MarshalText() ([]byte, error) { return nil, nil }

func TestAFormHasAllThatDecidesTheJSON(t *testing.T) {
	type tree struct{ Branches []tree }
	forms := map[string]bool{}
	for i, value := range []any{
		map[string][]selfShown{},
		tree{},
		struct{ A Account }{},
		struct{ A [32]byte }{},
		struct{ B Account }{},
		struct {
			A Account `json:"a"`
		}{},
	} {
		form, whole := Entries{"table": {{shown: []reflect.Type{reflect.TypeOf(value)}}}}.Form()
		require.Equal(t, i > 0, whole, "%T", value)
		require.False(t, forms[string(form)], "%T", value)
		forms[string(form)] = true
	}
}
