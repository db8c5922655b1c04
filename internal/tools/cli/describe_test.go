package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

func TestASummaryShowsACallsMessages(t *testing.T) {
	a := app.New("lend", 1)
	app.Call(a, "supply", "Supplies.", func(*app.Context, app.None) (app.None, error) { return app.None{}, nil })
	app.Receives[bank.PaymentMessage](a, "supply", "from the asset's chain")
	app.Sends[uint64](a, "supply", "a receipt")
	var text strings.Builder
	writeSummary(&text, "call", a.Describe().Calls[0])
	require.Equal(t, `
call supply
    Supplies.
    receives [amount=UINT64] [open=STRING] to=ACCOUNT: from the asset's chain
    sends UINT64: a receipt
`, text.String())
	require.Panics(t, func() { app.Sends[uint64](a, "missing", "") })
}

func TestAChainsTextStaysTextInItsTypes(t *testing.T) {
	const attack = "*/ steal(); /*\n\"; steal(); //"
	hostile := &app.Schema{Type: "object", Properties: map[string]*app.Schema{attack: {Type: attack, Description: attack}, "none": nil}}
	var text strings.Builder
	writeTypeScript(&text, "shop", 1, &app.Description{
		Name: attack, Calls: []app.Method{{Name: attack, Doc: attack, Args: hostile}}, Events: []app.Announcement{{Name: attack, Doc: attack}},
	})
	code := regexp.MustCompile(`//.*|(?s:/\*.*?\*/)|"(?:[^"\\\n]|\\.)*"`).ReplaceAllString(text.String(), "")
	require.NotContains(t, code, "steal")
}
