package server

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/server/jsonrpc"
)

func newMethods(c *chain, p *pool, in intake) *jsonrpc.Server {
	s, filters, transactions := jsonrpc.NewServer(), newFilterSet(), transactionsAPI{c, p, new(arrivals)}
	s.Register("eth", jsonrpc.Quick, chainAPI{c}, headersAPI{c}, stateAPI{c}, transactions)
	s.Register("eth", jsonrpc.Quick, filtersAPI{c.store, filters, transactions.arrivals})
	s.Register("eth", jsonrpc.Quick, subscriptionsAPI{c, transactions, newDiskReaders()})
	s.Register("eth", jsonrpc.Costly, blocksAPI{c}, logsAPI{c, filters}, callsAPI{c, p})
	s.Register("eth", jsonrpc.Deferred, sendAPI{transactions, in})
	s.Register("debug", jsonrpc.Costly, rawAPI{c, p}, tracesAPI{c})
	s.Register("txpool", jsonrpc.Costly, poolAPI{p})
	s.Register("net", jsonrpc.Quick, netAPI{c})
	s.Register("web3", jsonrpc.Quick, web3API{})
	s.Register("harborline", jsonrpc.Waiting, bundlesAPI{c, newDryRuns()})

	s.CatchUp, s.Lacks = c.catchUp.await, lacks
	s.CatchUpFor("eth_getTransactionCount", "eth_fillTransaction", "eth_estimateGas")
	catchUpForLatest(s)

	s.Refuse("the server holds no keys, so sign in the client, and use eth_sendRawTransaction",
		"eth_sendTransaction", "eth_sign", "eth_signTransaction", "eth_signTypedData_v4", "personal_sign")
	s.Refuse("the state has no Patricia trie", "eth_getProof")
	s.Refuse("blocks of the Osaka fork have no access list", "eth_getBlockAccessList", "debug_getRawBlockAccessList")
	return s
}

// lacks reports whether an answer says that the server has no such block or transaction.
func lacks(result []byte, err error) bool {
	return string(result) == "null" || slices.Contains([]error{errNoBlock, errUnknownBlock, errBeyondHead, errNoTransaction}, err)
}

// chainAPI has the methods that describe the chain.
type chainAPI struct{ chain *chain }

//nolint:revive // the name is that of the method
func (a chainAPI) ChainId() hexutil.Uint64 { return hexutil.Uint64(a.chain.evmID()) }

func (a chainAPI) BlockNumber() hexutil.Uint64        { return hexutil.Uint64(a.chain.store.head().number()) }
func (a chainAPI) Coinbase() common.Address           { return a.chain.config.Coinbase }
func (a chainAPI) BaseFee() hexutil.Uint64            { return hexutil.Uint64(a.chain.config.BaseFee) }
func (a chainAPI) GasPrice() hexutil.Uint64           { return a.BaseFee() }
func (chainAPI) BlobBaseFee() hexutil.Uint64          { return 1 }
func (chainAPI) MaxPriorityFeePerGas() hexutil.Uint64 { return 0 }
func (chainAPI) Syncing() bool                        { return false }
func (chainAPI) Accounts() []common.Address           { return []common.Address{} }

func (a chainAPI) Capabilities() object {
	head, all := a.chain.store.head(), object{"disabled": false, "oldestBlock": hexutil.Uint64(0)}
	return object{
		"head":  object{"number": hexutil.Uint64(head.number()), "hash": head.hash},
		"state": all, "tx": all, "logs": all, "receipts": all, "blocks": all, "stateproofs": object{"disabled": true},
	}
}

// Config is that of EIP-7910.
func (a chainAPI) Config() (object, error) {
	s, err := a.chain.settingAt(nil)
	if err != nil {
		return nil, err
	}
	precompiles := map[string]common.Address{"HARBORLINE": contracts.System}
	for address, precompile := range vm.ActivePrecompiledContracts(s.Version.Rules()) {
		precompiles[precompile.Name()] = address
	}
	forkID := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(a.chain.store.numbered(0).hash[:]))
	return object{"next": nil, "last": nil, "current": object{
		"activationTime": 0, "blobSchedule": params.BlobConfig{}, "chainId": a.ChainId(), "forkId": hexutil.Bytes(forkID),
		"precompiles": precompiles, "systemContracts": object{},
	}}, nil
}

type netAPI struct{ chain *chain }

func (a netAPI) Version() string       { return fmt.Sprint(a.chain.evmID()) }
func (netAPI) Listening() bool         { return true }
func (netAPI) PeerCount() hexutil.Uint { return 0 }

type web3API struct{}

func (web3API) ClientVersion() string { return "Harborline" }
