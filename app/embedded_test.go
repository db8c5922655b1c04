package app_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

func TestADescriptionHasTheEmbeddedFieldsThatAnswersHave(t *testing.T) {
	type deep struct{ Depth int }
	type first struct {
		deep
		Tie, Tagged int
	}
	type second struct {
		Depth, Tie string
		Other      string `json:"Tagged"`
	}
	type both struct {
		first
		second
	}
	a := app.New("embedding", 1)
	app.Query(a, "both", "", func(*app.View, app.None) (both, error) { return both{}, nil })
	chain := apptest.New(t).Add("embedding", a, nil)
	require.JSONEq(t, `{"Depth": "", "Tagged": ""}`, string(apptest.Query[json.RawMessage](chain, "both", nil)))
	var described *app.Schema
	for _, query := range apptest.Query[app.Description](chain, app.DescribeQuery, nil).Queries {
		if query.Name == "both" {
			described = query.Result
		}
	}
	text := &app.Schema{Type: "string"}
	require.Equal(t, &app.Schema{Type: "object", Properties: map[string]*app.Schema{"Depth": text, "Tagged": text}, Required: []string{"Depth", "Tagged"}}, described)
}
