package cli

import (
	"bytes"
	"encoding/json"
)

// evmApp is the application of EVM chains.
const evmApp = "evm"

func (in *Invocation) runsEVM(chain string) bool {
	if in.client == nil { // since only an observer is asked, which has no registry to show
		return false
	}
	id, listed := in.client.Network().ChainNamed(chain)
	return listed && in.client.Network().RunsEVM(id)
}

// readableEVMResult leaves out the records, which are for the chain's servers.
func (in *Invocation) readableEVMResult(result []byte) string {
	var fields map[string]json.RawMessage
	if json.Unmarshal(result, &fields) != nil {
		return "an Ethereum transaction, whose receipt the chain's server has"
	} else if delete(fields, "records"); len(fields) == 0 {
		return "ok"
	}
	text, _ := json.Marshal(fields) // which were JSON
	return in.readable(text)
}

// checkBacking refuses an EVM chain whose first coins could withdraw others' deposits. Its program has accepted the data.
func checkBacking(data []byte) error {
	var genesis struct {
		Coin  struct{ Chain uint32 }
		Alloc map[string]struct{ Balance json.RawMessage }
	}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &genesis); err != nil {
		return badInput("the genesis data: %w", err)
	}
	for address, account := range genesis.Alloc {
		if genesis.Coin.Chain != 0 && len(bytes.Trim(account.Balance, `"0xX`)) > 0 {
			return badInput(`nothing backs the balance of %s, so it could withdraw others' deposits: leave out "coin", or the balances`, address)
		}
	}
	return nil
}
