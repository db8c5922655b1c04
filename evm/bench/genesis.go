package bench

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/process/layout"
)

// funds is how many whole coins, and how many dollars, each account starts with on each chain.
const funds = 1e13

// version is the one that the chains run.
var version = machine.Versions[len(machine.Versions)-1]

var dollar = common.HexToAddress("0xd011a4")

// Where OpenZeppelin's ERC-20 keeps these.
var balancesSlot, allowancesSlot, supplySlot = common.Hash{}, common.Hash{31: 1}, common.Hash{31: 2}

func slotIn(mapping common.Hash, key common.Address) common.Hash {
	return crypto.Keccak256Hash(common.LeftPadBytes(key[:], common.HashLength), mapping[:])
}

func tokenCreation(name string) []byte {
	return slices.Concat(contracts.TestTokenCreation, pack(contracts.TestTokenABI(), "", name))
}

func (r *run) accounts() []common.Address { return append(slices.Clip(r.users), r.operator) }

func (r *run) Chains() (chains []layout.Chain, _ error) {
	genesis := r.genesis()
	for _, c := range r.chains {
		c.genesis = genesis
		entry := layout.Chain{Name: c.name, App: machine.Name, AppVersion: version.Number, Genesis: genesis, EVM: c.options}
		if r.workload.Traffic.Legs[0] < 1 && len(r.chains) > 2 { // some swaps do not decide, so gateways must pace them
			entry.Contended, entry.HoldsFor = true, slices.Delete(r.workload.Chains.EVMNames(), c.rank, c.rank+1)
		}
		chains = append(chains, entry)
	}
	if r.hasCoin() {
		chains = append(chains, r.coinChain())
	}
	return chains, nil
}

// genesis has each account approve the contracts that the traffic uses.
func (r *run) genesis() []byte {
	var spenders []common.Address
	if r.uniswap != nil {
		spenders = append(spenders, r.router())
	}
	if len(r.chains) > 1 {
		spenders = append(spenders, contracts.Bridge)
	}
	accounts, balance := r.accounts(), whole(funds).Bytes()
	coins, slots := make([][]byte, len(accounts)), make([][]byte, len(accounts))
	onAllCores(len(accounts), func(i int) {
		coins[i] = fmt.Appendf(nil, `"%x":{"balance":"0x%x"},`, accounts[i], balance)
		slots[i] = fmt.Appendf(nil, `"%x":"%x",`, slotIn(balancesSlot, accounts[i]), balance)
		for _, spender := range spenders {
			slots[i] = fmt.Appendf(slots[i], `"%x":"%x",`, slotIn(slotIn(allowancesSlot, accounts[i]), spender), common.MaxHash)
		}
	})
	supply := new(big.Int).Mul(whole(funds), big.NewInt(int64(len(accounts))))
	var coin string
	if r.hasCoin() {
		coin = fmt.Sprintf(`"coin":{"chain":%d,"weiPerUnit":%d},`, r.coinID(), int(weiPerUnit))
	}
	return fmt.Appendf(nil, `{%s"alloc":{%s"%x":{"balance":"0","nonce":"1","code":"0x%x","storage":{%s"%x":"%x"}}}}`,
		coin, slices.Concat(coins...), dollar, tokenCode(), slices.Concat(slots...), supplySlot, supply.Bytes())
}

// tokenCode is what creating a token leaves.
func tokenCode() []byte {
	s := machine.Setting{Version: version, Config: machine.Config{GasLimit: setupGas}, State: resolve.Map{}.Get}
	creation := types.NewTx(&types.DynamicFeeTx{Gas: setupGas, Data: tokenCreation("")})
	return must(s.Run(s.Message(creation, dollar), machine.Options{})).ReturnData
}
