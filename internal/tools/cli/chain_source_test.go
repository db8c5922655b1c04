package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
)

func TestABanksAccountsInTextAreRefused(t *testing.T) {
	f := newFounder(t)
	const header = `{"version":1,"balance":1000}` + "\n"
	account := bank.KeylessAccount(1)
	for _, tail := range []string{
		account.String(), strings.ToUpper(account.String()), account.String() + "\r\n", "0x" + account.String(),
		strings.Repeat(account.String()+"\n", 32), string(account[:]) + account.String(),
	} {
		f.write("data.json", header+tail)
		f.run(exitBadInput, f.registration("hex", ""), "32 bytes", "xxd")
	}
	f.write("data.json", header+string(account[:]))
	f.run(0, f.registration("hex", ""))
}

func TestAChainIsNamedAsAShellCompletesItsFolder(t *testing.T) {
	f := newFounder(t)
	f.run(0, f.registration("shop/", ""), "registered shop")
	f.run(exitBadInput, "chain run other/", "harborline chain new other")
}

func TestOtherGenesisDataMayHaveText(t *testing.T) {
	text := strings.Repeat("some words ", 10)
	for _, data := range []string{text, `{"version":1}` + "\n" + text, `{"version":1,"balance":5}` + strings.Repeat("\n", 64)} {
		require.False(t, listsAccountsAsText([]byte(data)), data)
	}
}
