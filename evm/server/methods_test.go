package server

import (
	"math/big"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
)

func noteCall(slot, value int) object {
	return object{"to": notepads[0], "data": hexutil.Bytes(noteOf(slot, value))}
}

func withCode(code *program.Program) object {
	return object{notepads[0].Hex(): object{"code": hexutil.Bytes(code.Bytes())}}
}

func TestCallsSeeOldBlocksAndOverrides(t *testing.T) {
	l, s := newTestLog(t), newTestServer(t)
	for value := range 50 {
		l.slot(time.Second, l.note(0, 1, value+1))
	}
	s.follow(l)
	read := func(args ...any) common.Hash {
		return answerTo[common.Hash](s, "eth_call", append([]any{noteCall(1, 0)}, args...)...)
	}
	storage := func(kind string, slot int) object {
		return object{notepads[0].Hex(): object{kind: object{word(slot).Hex(): word(99)}}}
	}
	require.Equal(t, word(50), read())
	require.Equal(t, word(0), read("earliest"))
	require.Equal(t, word(3), read(quantity(3)))
	require.Equal(t, word(4), read(object{"blockHash": s.store.numbered(4).hash}))
	require.Equal(t, word(99), read("latest", storage("stateDiff", 1)))
	require.Equal(t, word(50), read("latest", storage("stateDiff", 2)))
	require.Equal(t, word(0), read("latest", storage("state", 2)))
	require.Equal(t, word(7), read("latest", withCode(program.New().Op(vm.TIMESTAMP).Push(0).Op(vm.MSTORE).Return(0, 32)), object{"time": "0x7"}))
	require.ErrorContains(t, s.Call(nil, "eth_call", noteCall(1, 0), quantity(51)), "header not found")
	require.ErrorContains(t, s.Call(nil, "eth_estimateGas", object{"to": testSender, "gasPrice": "0xffffffff"}), "insufficient funds")

	call := noteCall(2, 1)
	gas := answerTo[quantity](s, "eth_estimateGas", call)
	call["gas"] = gas
	s.ask("eth_call", call)
	call["gas"] = gas - gas/50
	require.ErrorContains(t, s.Call(nil, "eth_call", call), "out of gas")
}

func TestATraceSeesEarlierTransactionsAndCreditsOfItsBlock(t *testing.T) {
	l, s := newTestLog(t), newTestServer(t)
	l.slot(time.Second, l.note(0, 1, 5), l.note(0, 1, 6), l.leg(0, 1, 7, 8))
	s.follow(l)
	for i, before := range []int{0, 5, 7} {
		hash := s.store.head().txs[i].tx.Hash()
		frame := answerTo[struct {
			Output common.Hash
			Logs   []struct{ Index quantity }
		}](s, "debug_traceTransaction", hash, object{"tracer": "callTracer", "tracerConfig": object{"withLog": true}})
		require.Equal(t, word(before), frame.Output)
		require.EqualValues(t, i, frame.Logs[0].Index)
		for _, name := range tracerNames {
			s.ask("debug_traceTransaction", hash, object{"tracer": name})
		}
		require.ErrorContains(t, s.Call(nil, "debug_traceTransaction", hash, object{"tracer": "{step(){}}"}), "no JavaScript")
	}
}

func TestATraceOfGigabytesIsRefused(t *testing.T) {
	loop, start := program.New().Jumpdest()
	code := withCode(loop.StaticCall(nil, testSender, 0, 1<<20, 0, 0).Op(vm.POP).Jump(start))
	s := newTestServer(t)
	for _, tracer := range []string{"", "callTracer", "flatCallTracer", "erc7562Tracer"} {
		config := object{"tracer": tracer, "enableMemory": true, "stateOverrides": code}
		require.EqualError(t, s.Call(nil, "debug_traceCall", noteCall(0, 0), "latest", config), errTraceTooLarge.Error())
	}
}

func TestSimulatedCallsFollowEachOther(t *testing.T) {
	s := newTestServer(t)
	pay := object{"from": testSender, "to": common.Address{7}, "value": "0x5"}
	blocks := answerTo[[]struct {
		Calls []struct {
			ReturnData hexutil.Bytes
			Logs       []types.Log
		}
	}](s, "eth_simulateV1", object{"traceTransfers": true, "blockStateCalls": []object{
		{"calls": []object{noteCall(1, 5), pay}}, {"calls": []object{noteCall(1, 6)}, "blockOverrides": object{"number": "0x3"}},
	}})
	require.Len(t, blocks, 3)
	require.Equal(t, word(5).Bytes(), blocks[0].Calls[1].Logs[0].Data)
	require.EqualValues(t, word(5).Bytes(), blocks[2].Calls[0].ReturnData)
	require.Equal(t, word(0), answerTo[common.Hash](s, "eth_getStorageAt", notepads[0], "0x1"))
	pay["nonce"] = "0x1"
	require.ErrorContains(t, s.Call(nil, "eth_simulateV1", object{"validation": true, "blockStateCalls": []object{{"calls": []object{pay}}}}), "too high")
}

func TestFiltersAndSubscriptionsGiveEachLogOnce(t *testing.T) {
	l, s := newTestLog(t), newTestServer(t)
	query, pushed := object{"address": notepads[1]}, make(chan types.Log)
	filter, blockFilter := answerTo[string](s, "eth_newFilter", query), answerTo[string](s, "eth_newBlockFilter")
	subscription, err := s.EthSubscribe(t.Context(), pushed, "logs", query)
	require.NoError(t, err)
	defer subscription.Unsubscribe()
	for _, count := range []int{1, 0, 100} {
		for value := range count {
			l.slot(time.Second, l.note(0, 1, 1), l.note(1, 1, value))
		}
		s.follow(l)
		polled := answerTo[[]types.Log](s, "eth_getFilterChanges", filter)
		require.Len(t, polled, count)
		require.Len(t, answerTo[[]common.Hash](s, "eth_getFilterChanges", blockFilter), count)
		for value, log := range polled {
			require.Equal(t, word(value), log.Topics[1])
			require.Equal(t, log, <-pushed)
		}
	}
	require.Equal(t, "true", s.ask("eth_uninstallFilter", filter))
	require.ErrorContains(t, s.Call(nil, "eth_getFilterChanges", filter), "filter not found")
}

func TestTooManyLogsAreSplitAtABlock(t *testing.T) {
	l, s := newTestLog(t), newTestServer(t)
	for range 20 {
		r := l.run(notepads[0], nil, false)
		r.Logs[0].Data = make([]byte, 1<<20)
		l.slot(time.Second, client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{r})})
	}
	s.follow(l)
	require.ErrorContains(t, s.Call(nil, "eth_getLogs", object{"fromBlock": "0x2"}), "should work: [0x2, 0x5]")
	require.ErrorContains(t, s.Call(nil, "eth_getLogs", object{"toBlock": "0x15"}), "beyond current head")
}

func TestATraceCopiesOnlyThePreimagesThatItHasRoomFor(t *testing.T) {
	s := newTestServer(t)
	// Without input it calls itself with 60 gas, and each number from 2^20 down. With input it hashes that many bytes.
	const code = "0x36602057621000005b60019003805f525f5f60205f30603cfa506008560000005b5f355f2000"
	config := object{"tracer": "erc7562Tracer", "stateOverrides": object{notepads[0].Hex(): object{"code": code}}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := s.Call(nil, "debug_traceCall", object{"to": notepads[0], "gas": quantity(50_000)}, "latest", config)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*maxTraceBytes))
	require.NoError(t, err)
}

func TestAMinedTransactionOfEachTypeDecodesToItsHash(t *testing.T) {
	l, s, price := newTestLog(t), newTestServer(t), big.NewInt(3e9)
	for _, data := range []types.TxData{
		&types.LegacyTx{GasPrice: price}, &types.AccessListTx{GasPrice: price}, &types.DynamicFeeTx{GasFeeCap: price},
	} {
		tx := types.MustSignNewTx(testKey, types.NewPragueSigner(common.Big1), data)
		raw, err := tx.MarshalBinary()
		require.NoError(t, err)
		l.slot(time.Second, client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{{Tx: raw, From: testSender}})})
		s.follow(l)
		require.Equal(t, tx.Hash(), answerTo[*types.Transaction](s, "eth_getTransactionByHash", tx.Hash()).Hash())
	}
}

func TestFiltersGiveAllLogsThatOneAnswerHasNoRoomFor(t *testing.T) {
	for name, c := range map[string]struct{ filters, logs int }{"a full batch": {3, 11}, "a full block": {1, 33}} {
		t.Run(name, func(t *testing.T) {
			l, s := newTestLog(t), newTestServer(t)
			web := httptest.NewServer(newMethods(s.chain, newPool(s.chain, 0), newIntake()))
			defer web.Close()
			poller, err := rpc.Dial(web.URL)
			require.NoError(t, err)
			defer poller.Close()
			polls, pages := make([]rpc.BatchElem, c.filters), make([][]struct{ LogIndex quantity }, c.filters)
			for i := range polls {
				var id string
				require.NoError(t, poller.Call(&id, "eth_newFilter", object{}))
				polls[i] = rpc.BatchElem{Method: "eth_getFilterChanges", Args: []any{id}, Result: &pages[i]}
			}
			outcomes := make([]client.ChainOutcome, c.logs)
			for i := range outcomes {
				r := l.run(notepads[0], nil, false)
				r.Logs[0].Data = make([]byte, 1<<20)
				outcomes[i] = client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{r})}
			}
			l.slot(time.Second, outcomes...)
			s.follow(l)
			got := make([]int, c.filters)
			for range 11 { // a poll alone has room for four such logs, and each of three in a batch for at least one
				clear(pages)
				require.NoError(t, poller.BatchCall(polls))
				for i, page := range pages {
					for _, log := range page {
						require.EqualValues(t, got[i], log.LogIndex)
						got[i]++
					}
				}
			}
			for _, count := range got {
				require.Equal(t, c.logs, count)
			}
		})
	}
}

func TestAPrestateOfTooMuchCodeIsNotBuilt(t *testing.T) {
	l, s, code := newTestLog(t), newTestServer(t), make([]byte, 24<<10)
	r, reader := l.run(notepads[0], nil, false), program.New()
	r.Writes = append(r.Writes, record.Write{Key: record.CodeKey(word(1)), Value: code})
	for i := range 5000 {
		address := common.BytesToAddress(word(1<<20 + i).Bytes())
		r.Writes = append(r.Writes, record.Write{Key: record.CodeHashKey(address), Value: []byte{1}})
		reader.Push(address).Op(vm.BALANCE, vm.POP)
	}
	l.slot(time.Second, client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{r})})
	s.follow(l)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := s.Call(nil, "debug_traceCall", noteCall(0, 0), "latest", object{"tracer": "prestateTracer", "stateOverrides": withCode(reader)})
	runtime.ReadMemStats(&after)
	require.EqualError(t, err, errTraceTooLarge.Error())
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*maxTraceBytes))
}

func TestASearchGivesAllLogsOfAFullBlock(t *testing.T) {
	l, s := newTestLog(t), newTestServer(t)
	web := httptest.NewServer(newMethods(s.chain, newPool(s.chain, 0), newIntake()))
	defer web.Close()
	reader, err := rpc.Dial(web.URL)
	require.NoError(t, err)
	defer reader.Close()
	socket, err := rpc.DialOptions(t.Context(), strings.Replace(web.URL, "http", "ws", 1), rpc.WithWebsocketMessageSizeLimit(0))
	require.NoError(t, err)
	defer socket.Close()
	addBlock := func(logs, bytes int) {
		outcomes := make([]client.ChainOutcome, logs)
		for i := range outcomes {
			r := l.run(notepads[0], nil, false)
			r.Logs[0].Data, r.Logs[0].Topics = make([]byte, bytes), []common.Hash{word(i % 2)}
			outcomes[i] = client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{r})}
		}
		l.slot(time.Second, outcomes...)
		s.follow(l)
	}
	requireAll := func(over *rpc.Client, count, step int, method string, arg any) {
		var all []struct{ TransactionIndex quantity }
		require.NoError(t, over.Call(&all, method, arg))
		require.Len(t, all, count)
		for i, each := range all {
			require.EqualValues(t, i*step, each.TransactionIndex)
		}
	}
	addBlock(33, 1<<20)
	requireAll(reader, 33, 1, "eth_getLogs", object{})
	requireAll(socket, 33, 1, "eth_getLogs", object{})
	for range maxUnwritten + 2*keptWritten {
		addBlock(1, 0)
	}
	require.True(t, s.store.numbered(1).stored)
	require.ErrorContains(t, reader.Call(nil, "eth_getLogs", object{"fromBlock": "0x0"}), "should work: [0x0, 0x1]")
	requireAll(reader, 17, 2, "eth_getLogs", object{"fromBlock": "0x0", "toBlock": "0x1", "topics": []any{word(0)}})
	requireAll(reader, 33, 1, "eth_getBlockReceipts", "0x1")
}

func TestNoOverrideOfCodeIsIgnored(t *testing.T) {
	s, seven := newTestServer(t), hexutil.Bytes(program.New().Push(7).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes())
	for _, address := range append([]common.Address{notepads[0], common.HexToAddress("0x99"), contracts.System}, vm.PrecompiledAddressesOsaka...) {
		var answer hexutil.Bytes
		if err := s.Call(&answer, "eth_call", object{"to": address}, "latest", object{address.Hex(): object{"code": seven}}); err != nil {
			require.ErrorContains(t, err, "cannot override the code of the precompile "+address.Hex())
		} else {
			require.Equal(t, word(7).Bytes(), []byte(answer), address)
		}
	}
}

func TestAnAccessListLeavesOutWhatAnAuthorizationWarms(t *testing.T) {
	s := newTestServer(t)
	authorization, err := types.SignSetCode(testKey, types.SetCodeAuthorization{Address: notepads[0]})
	require.NoError(t, err)
	listed := func(call object) types.AccessList {
		reads := withCode(program.New().Push(testSender).Op(vm.BALANCE))
		return answerTo[struct{ AccessList types.AccessList }](s, "eth_createAccessList", call, "latest", reads).AccessList
	}
	require.Len(t, listed(object{"to": notepads[0]}), 1)
	require.Empty(t, listed(object{"to": notepads[0], "authorizationList": []any{authorization}}))
}

func TestADrillsServerTakesOnlyWhatIsSignedForTheDrill(t *testing.T) {
	s := newTestServer(t)
	s.drillID = 5
	require.Equal(t, `"0x5"`, s.ask("eth_chainId"))
	require.Equal(t, `"5"`, s.ask("net_version"))
	require.Contains(t, s.ask("eth_fillTransaction", noteCall(1, 1)), `"chainId":"0x5"`)
	for i, signer := range []types.Signer{types.NewPragueSigner(big.NewInt(5)), types.NewPragueSigner(common.Big1), types.HomesteadSigner{}} {
		raw, err := types.MustSignNewTx(testKey, signer, &types.LegacyTx{To: &testSender, Gas: 21_000, GasPrice: big.NewInt(1e9)}).MarshalBinary()
		require.NoError(t, err)
		_, _, err = s.checkTx(raw)
		require.Equal(t, i == 0, err == nil, err)
	}
	for _, id := range []uint64{5, 1, 0} {
		authorization, err := types.SignSetCode(testKey, types.SetCodeAuthorization{ChainID: *uint256.NewInt(id)})
		require.NoError(t, err)
		raw, err := types.MustSignNewTx(testKey, types.NewPragueSigner(big.NewInt(5)), &types.SetCodeTx{
			ChainID: uint256.NewInt(5), Gas: 100_000, GasFeeCap: uint256.NewInt(1e9), AuthList: []types.SetCodeAuthorization{authorization},
		}).MarshalBinary()
		require.NoError(t, err)
		_, _, err = s.checkTx(raw)
		require.Equal(t, id == 5, err == nil, err)
	}
}
