package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
)

func TestOnlyACallThatCannotChangeItsArgumentsIsRepeatable(t *testing.T) {
	type inner struct{ Next *int }
	type args struct {
		Name  string
		To    app.Account
		List  []int
		Pair  [2]inner
		Extra map[string]int
		Any   any
	}
	a := app.New("repeats", 1)
	app.Call(a, "run", "", func(*app.Context, args) (app.None, error) { return app.None{}, nil })
	for text, want := range map[string]bool{
		`{}`: true, `{"Name":"a","Pair":[{},{}]}`: true,
		`{"List":[1]}`: false, `{"Pair":[{},{"Next":1}]}`: false, `{"Extra":{}}`: false, `{"Any":[1]}`: false, `{"Unknown":1}`: false,
	} {
		require.Equal(t, want, a.DecodeCall("run", []byte(text)).Repeatable(), text)
	}
}
