package books_test

import (
	"encoding/binary"
	"encoding/json"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client/books"
)

// costlyChain has 1,000 accounts with 3 each, and fuel for so many of them in a query.
func costlyChain(fuelFor int) books.Chain {
	c := books.Chain{ID: 1, Name: "costly", Accounts: make([]app.Account, 1000)}
	for i := range c.Accounts {
		binary.BigEndian.PutUint32(c.Accounts[i][:], uint32(i))
	}
	c.Ask = func(_ string, args any) ([]byte, error) {
		list, _ := args.(bank.AccountList)
		if len(list.Accounts) > fuelFor {
			return nil, app.ErrOutOfFuel
		}
		tally := bank.NewTally()
		tally.Accounts = len(list.Accounts)
		tally.Count(3*int64(tally.Accounts), 0)
		return json.Marshal(tally)
	}
	return c
}

func TestAccountsAreCountedOnceHoweverFewFitAQuery(t *testing.T) {
	for _, fuelFor := range []int{1, 7, 199, bank.MaxAuditAccounts} {
		report, err := books.Count("", costlyChain(fuelFor))
		require.NoError(t, err)
		require.Equal(t, 1000, report.Chains[0].Accounts)
		require.EqualValues(t, 3000, report.Found.Int64())
	}
	_, err := books.Count("", costlyChain(0))
	require.ErrorIs(t, err, app.ErrOutOfFuel)
}

func TestAChainThatDoesNotKnowItsFirstValueIsNotCalledSound(t *testing.T) {
	report, err := books.Count("", costlyChain(1000))
	require.NoError(t, err)
	require.Equal(t, []string{"what costly began with is not known"}, report.Unchecked)
	report.SetFirst("costly", 2999)
	require.Equal(t, []string{"costly began with 2999, but accounts for 3000"}, report.Faults)
	report.SetFirst("costly", 3000)
	require.Empty(t, append(report.Faults, report.Unchecked...))
	require.EqualValues(t, 3000, report.Found.Int64())
}

func TestAChainWithoutABankHidesNoValueThatNobodySent(t *testing.T) {
	count := func(locked int64) *books.Report {
		banked := books.Chain{Ask: func(string, any) ([]byte, error) {
			return json.Marshal(bank.Tally{Value: big.NewInt(100 - locked), Locked: locked, First: new(uint64(100))})
		}}
		report, err := books.Count("", banked, books.Chain{Ask: func(string, any) ([]byte, error) { return nil, app.ErrUnknownMethod }})
		require.NoError(t, err)
		return report
	}
	require.Len(t, count(-5).Faults, 1)
	require.Empty(t, count(5).Faults)
	require.Len(t, count(5).Unchecked, 1)
}
