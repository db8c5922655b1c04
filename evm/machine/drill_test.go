package machine_test

import (
	"encoding/json"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestATransactionWithADrillsIDRunsOnlyInTheDrill(t *testing.T) {
	const drillID = 123_456
	c := newNetwork(t).evm("a")
	authorization, err := types.SignSetCode(bob.key, types.SetCodeAuthorization{ChainID: *uint256.NewInt(drillID), Address: somewhere})
	require.NoError(t, err)
	tx := types.MustSignNewTx(ann.key, types.NewPragueSigner(big.NewInt(drillID)), &types.SetCodeTx{
		ChainID: uint256.NewInt(drillID), Gas: 100_000, GasFeeCap: uint256.NewInt(1e9), AuthList: []types.SetCodeAuthorization{authorization},
	})
	raw, err := tx.MarshalBinary()
	require.NoError(t, err)
	c.submit(raw).MustFail(machine.ErrInvalid)

	inDrill := func(id uint64, raw []byte) app.Result {
		in := app.Invocation{EVM: app.EVMSetting{ChainID: c.setting.ChainID, DrillID: id}}
		return c.setting.Version.Application().DecodeCall(record.MethodTx, raw).Run(resolve.NewOverlay(c.keys), in)
	}
	require.NotNil(t, inDrill(drillID+1, raw).Err)
	require.Nil(t, inDrill(drillID, c.sign(ann, &somewhere, nil)).Err, "one that was on its way in the real network")
	result := inDrill(drillID, raw)
	require.Nil(t, result.Err)
	c.follow(record.MethodTx, result.Value)
	require.Equal(t, types.AddressToDelegation(somewhere), c.setting.State.Code(bob.address))
}

func TestADrillsLegSeesTheDrillsID(t *testing.T) {
	const drillID = 123_456
	c := newNetwork(t).evm("a", withCode(somewhere, program.New().Op(vm.CHAINID).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes()))
	args, err := json.Marshal(record.Leg{Calls: []record.Call{{To: somewhere}}})
	require.NoError(t, err)
	for rules, want := range map[wire.Rules]uint64{6: c.setting.ChainID, wire.NewestRules: drillID} {
		in := app.Invocation{Signer: ann.account, EVM: app.EVMSetting{ChainID: c.setting.ChainID, DrillID: drillID}}
		result := c.setting.Version.Application().Under(rules).DecodeCall(record.MethodCalls, args).Run(resolve.NewOverlay(c.keys), in)
		require.Nil(t, result.Err)
		var leg record.LegResult
		require.NoError(t, json.Unmarshal(result.Value, &leg))
		require.Equal(t, want, new(big.Int).SetBytes(leg.Calls[0].Output).Uint64())
	}
}
