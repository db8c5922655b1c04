package server

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/server/jsonrpc"
)

// A read of the newest block must show what another server's receipt has told, so it catches up first. One that names its block need not.

// blockParams has the position of each read's block.
var blockParams = map[string]int{
	"eth_blockNumber": 0, "eth_getBlockByNumber": 0, "eth_getHeaderByNumber": 0, "eth_getBlockReceipts": 0,
	"eth_getBlockTransactionCountByNumber": 0, "eth_getTransactionByBlockNumberAndIndex": 0,
	"eth_feeHistory": 1, "eth_getBalance": 1, "eth_getCode": 1, "eth_getStorageAt": 2, "eth_getStorageValues": 1,
	"eth_call": 1, "eth_createAccessList": 1, "eth_simulateV1": 1, "debug_traceCall": 1,
}

func catchUpForLatest(s *jsonrpc.Server) {
	for name, at := range blockParams {
		s.CatchUpIf(name, func(params []json.RawMessage) bool {
			var block *rpc.BlockNumberOrHash
			return params[at] == nil || (json.Unmarshal(params[at], &block) == nil && (block == nil || (block.BlockHash == nil && isLatest(block.BlockNumber))))
		})
	}
	s.CatchUpIf("eth_getLogs", func(params []json.RawMessage) bool {
		var q struct {
			BlockHash json.RawMessage
			ToBlock   *rpc.BlockNumber
		}
		return json.Unmarshal(params[0], &q) == nil && len(q.BlockHash) <= len("null") && isLatest(q.ToBlock)
	})
}

func isLatest(number *rpc.BlockNumber) bool {
	return number == nil || (*number < 0 && *number != rpc.EarliestBlockNumber)
}
