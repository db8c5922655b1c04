package machine_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/testing/knownbug"
)

var logic = common.Address{0x10}

// ways has the code of the agent, and that of a contract behind it, for each way to reach a function.
func ways(function string) map[string]struct {
	agent, logic []byte
	consents     bool
} {
	passing := forward(vm.CALL, contracts.System)
	naming := slices.Concat(passing, []byte{byte(vm.STOP), byte(vm.PUSH4)}, contracts.SystemABI().Methods[function].ID)
	proxy := forward(vm.DELEGATECALL, logic)
	return map[string]struct {
		agent, logic []byte
		consents     bool
	}{
		"it passes calls on":              {passing, nil, false},
		"it is a proxy of one that does":  {proxy, passing, false},
		"it has called one that names it": {slices.Concat(forward(vm.STATICCALL, logic), passing), naming, false},
		"it uses CALLCODE":                {forward(vm.CALLCODE, contracts.System), nil, false},
		"it names the function":           {naming, nil, true},
		"it is a proxy of one that names": {proxy, naming, true},
		"it delegates":                    {forward(vm.DELEGATECALL, contracts.System), nil, true},
		"it is a proxy that delegates":    {proxy, forward(vm.DELEGATECALL, contracts.System), true},
	}
}

var anyErrand = solErrand{Within: 9, Legs: []solLeg{{Chain: 2}}}

func TestOnlyAContractThatMeansToPlacesAnErrand(t *testing.T) {
	for name, way := range ways("placeErrand") {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			c := n.evm("a", withCode(agent, way.agent), withCode(logic, way.logic))
			raw := c.sign(ann, &agent, c.placing(agent, anyErrand).Data)
			tx, from, err := machine.Recover(raw)
			require.NoError(t, err)
			traced, err := c.setting.Run(c.setting.Message(tx, from), machine.Options{Tracer: new(tracing.Hooks)})
			require.NoError(t, err)
			r := c.transact(raw)
			require.Equal(t, traced.Record.Writes, r.Writes, "a server's trace has the chain's result")
			require.Equal(t, way.consents, slices.ContainsFunc(r.Logs, func(l *types.Log) bool { return l.Topics[1] == common.BytesToHash(agent[:]) }))
		})
	}
}

func TestOnlyAContractThatMeansToHasItsStorageCredited(t *testing.T) {
	for name, way := range ways("credit") {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			c, other := n.evm("a", withCode(agent, way.agent), withCode(logic, way.logic)), n.evm("b")
			credit := c.system().call("credit", common.Hash{}, "gift", common.Big1)
			credit.To = agent
			gift := []app.OpenAmount{{Name: "gift", Setter: other.ID, Max: 9}}
			n.run(n.bundle(gift, other.calls(ann, other.system().call("setAmount", "gift", uint64(7))), c.calls(ann, credit)))[0].MustCommit()
			require.Equal(t, way.consents, c.setting.State(record.SlotKey(agent, common.Hash{})) != nil)
		})
	}
}

func TestOnlyAContractThatPlacedErrandsUnderVersion6NeedsNoConsent(t *testing.T) {
	for _, first := range []vm.OpCode{vm.CALL, vm.DELEGATECALL} {
		c := newNetwork(t).evm("a", withCode(agent, forward(vm.DELEGATECALL, logic)), withCode(logic, forward(first, contracts.System)))
		place := func(s machine.Setting) (logs []*types.Log) {
			tx, from, err := machine.Recover(c.sign(ann, &agent, c.placing(agent, anyErrand).Data))
			require.NoError(t, err)
			effect, err := s.Run(s.Message(tx, from), machine.Options{})
			require.NoError(t, err)
			for _, w := range effect.Record.Writes {
				c.set(w.Key, w.Value)
			}
			return effect.Record.Logs
		}
		earlier := c.setting
		if first == vm.CALL {
			earlier.Rules = 6
		}
		require.Len(t, place(earlier), 1)
		passing := forward(vm.CALL, contracts.System)
		c.set(record.CodeKey(common.BytesToHash(c.setting.State(record.CodeHashKey(logic)))), passing)
		require.Equal(t, first == vm.CALL, len(place(c.setting)) == 1)
	}
}

func TestAContractThatNamesPlaceErrandIsNotTakenByThoseWhoseCallsItPassesOn(t *testing.T) {
	c := newNetwork(t).evm("a", withCode(agent, ways("placeErrand")["it names the function"].agent))
	var broken error
	if len(c.transact(c.sign(ann, &agent, c.placing(agent, anyErrand).Data)).Logs) > 0 {
		broken = errors.New("a stranger has placed an errand in the contract's name")
	}
	knownbug.Shows(t, broken)
}

func TestAWalletsOwnTransactionLetsNoPluginPlaceItsErrand(t *testing.T) {
	c := newNetwork(t).evm("a", withCode(logic, forward(vm.CALL, contracts.System)), withCode(somewhere, forward(vm.CALL, ann.address)),
		func(g *machine.Genesis) {
			g.Alloc[ann.address] = types.Account{Code: types.AddressToDelegation(logic), Balance: ether(1)}
		})
	placing := c.placing(contracts.System, anyErrand)
	require.Empty(t, c.transact(c.sign(ann, &somewhere, placing.Data)).Logs)
	require.Len(t, c.transact(c.sign(ann, &placing.To, placing.Data)).Logs, 1)
}
