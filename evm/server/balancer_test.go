package server

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/base/codec"
)

// Each server of a farm hears of a slot so much later than the one before it.
const farmSlotTime, farmLag = 10 * time.Millisecond, 7 * time.Millisecond

// farm is several servers of one chain, in simulated time.
type farm struct {
	t       *testing.T
	servers []*jsonrpc.Server
	stands  atomic.Bool

	mu   sync.Mutex
	log  *testLog
	sent []attempt
}

type farmDestination struct {
	*chain
	farm *farm
}

func (d farmDestination) send(_ string, args any, _ *client.Key, final func(*client.Outcome, error)) error {
	tx, _, err := machine.Recover(args.([]byte))
	d.farm.mu.Lock()
	defer d.farm.mu.Unlock()
	d.farm.sent = append(d.farm.sent, attempt{tx, final})
	return err
}

func onFarm(t *testing.T, servers int, test func(*testing.T, *farm)) {
	synctest.Test(t, func(t *testing.T) {
		f := &farm{t: t, log: newTestLog(t)}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		var feeds []chan func() *client.Span
		for range servers {
			c, feed := openTestChain(t, vfs.NewMem()), make(chan func() *client.Span, 100)
			defer c.store.disk.db.Close()
			c.catchUp = newCatchUp(f.lastOutcome)
			p, in := newPool(farmDestination{c, f}, 250*time.Millisecond), newIntake()
			follower := newFollower(c, p.follow(ctx), func(*block) {})
			f.servers, feeds = append(f.servers, newMethods(c, p, in)), append(feeds, feed)
			running.Go(func() { in.run(ctx) })
			running.Go(func() { assert.NoError(t, c.store.write(ctx)) })
			running.Go(func() { assert.NoError(t, c.catchUp.run(ctx)) })
			running.Go(func() {
				for next := range feed {
					assert.True(t, follower.take(ctx, next()) == nil || ctx.Err() != nil)
				}
			})
		}
		running.Go(func() { f.order(ctx, feeds) })
		defer time.Sleep(maxSyncWait) // until all timers have fired
		defer running.Wait()
		defer stop()
		test(t, f)
	})
}

// order makes slots of what was sent, and of a tick whenever a block is due.
func (f *farm) order(ctx context.Context, feeds []chan func() *client.Span) {
	for began, slots := time.Now(), 0; ctx.Err() == nil; slots++ {
		time.Sleep(farmSlotTime)
		f.mu.Lock()
		if !f.stands.Load() && (len(f.sent) > 0 || slots%25 == 0) {
			f.log.slot(time.Since(began), f.runSent()...)
			began = time.Now()
			span := &client.Span{Outcomes: f.log.slots[len(f.log.slots)-1], Until: client.Slot(len(f.log.slots)), Next: "1"}
			for i, feed := range feeds {
				due := began.Add(time.Duration(i) * farmLag)
				feed <- func() *client.Span { time.Sleep(time.Until(due)); return span }
			}
		}
		f.mu.Unlock()
	}
	for _, feed := range feeds {
		close(feed)
	}
}

func (f *farm) runSent() (outcomes []client.ChainOutcome) {
	for _, a := range f.sent {
		s := machine.Setting{Version: machine.Versions[0], Config: testGenesis().Config, ChainID: 1, State: f.log.state.get}
		raw, _ := a.tx.MarshalBinary()
		_, from, _ := machine.Recover(raw)
		effect, err := s.Run(s.Message(a.tx, from), machine.Options{})
		if err != nil {
			assert.ErrorIs(f.t, err, core.ErrNonceTooLow)
			a.final(&client.Outcome{Reason: client.Reason{Cause: client.Failed, Name: machine.ErrNonceLow.Code}}, nil)
			continue
		}
		effect.Record.Tx = raw
		f.log.state.apply(&effect.Record)
		outcomes = append(outcomes, client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{effect.Record})})
		a.final(new(client.Outcome), nil)
	}
	f.sent = nil
	return outcomes
}

func (f *farm) lastOutcome(context.Context) (client.Slot, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return client.Slot(len(f.log.slots)), nil
}

func (f *farm) call(server int, result any, method string, args ...any) error {
	request, err := json.Marshal(object{"jsonrpc": "2.0", "id": 1, "method": method, "params": args})
	assert.NoError(f.t, err)
	w := httptest.NewRecorder()
	f.servers[server%len(f.servers)].ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(request)))
	answer := struct {
		Result any
		Error  *jsonrpc.Error
	}{Result: result}
	if assert.NoError(f.t, json.Unmarshal(w.Body.Bytes(), &answer)); answer.Error != nil {
		return answer.Error
	}
	return nil
}

func (f *farm) text(server int, method string, args ...any) string {
	answer := json.RawMessage("null")
	require.NoError(f.t, f.call(server, &answer, method, args...))
	return string(answer)
}

func (f *farm) nonce(server int, tag string) uint64 {
	var nonce quantity
	require.NoError(f.t, f.call(server, &nonce, "eth_getTransactionCount", testSender, tag))
	return uint64(nonce)
}

func (f *farm) send(server int, raw hexutil.Bytes) error {
	return f.call(server, nil, "eth_sendRawTransaction", raw)
}

func (f *farm) isMined(raw hexutil.Bytes) bool {
	return f.text(0, "eth_getTransactionReceipt", crypto.Keccak256Hash(raw)) != "null"
}

func signed(key *ecdsa.PrivateKey, data types.TxData) hexutil.Bytes {
	raw, _ := types.MustSignNewTx(key, types.NewPragueSigner(common.Big1), data).MarshalBinary()
	return raw
}

// payment offers a fee cap that rises with its amount.
func payment(key *ecdsa.PrivateKey, nonce uint64, wei int64) hexutil.Bytes {
	return signed(key, &types.DynamicFeeTx{Nonce: nonce, To: &common.Address{7}, Value: big.NewInt(wei), Gas: 21_000, GasFeeCap: big.NewInt(1e9 + wei)})
}

func TestAWalletThatAsksAnyServerForItsNonceLosesNoPayment(t *testing.T) {
	for _, servers := range []int{2, 5} {
		for _, pace := range []time.Duration{0, 3 * time.Millisecond, 20 * time.Millisecond, 150 * time.Millisecond} {
			t.Run(fmt.Sprint(servers, " servers, ", pace), func(t *testing.T) {
				onFarm(t, servers, func(t *testing.T, f *farm) {
					random, payments := rand.New(rand.NewPCG(1, uint64(pace))), make([]hexutil.Bytes, 30)
					for i := range payments {
						payments[i] = payment(testKey, f.nonce(random.IntN(servers), "pending"), int64(i))
						require.NoError(t, f.send(random.IntN(servers), payments[i]))
						time.Sleep(pace)
					}
					time.Sleep(time.Second)
					for i, raw := range payments {
						require.True(t, f.isMined(raw), i)
					}
				})
			})
		}
	}
}

func TestABurstOverSeveralServersWaitsForNoBlocks(t *testing.T) {
	onFarm(t, 2, func(t *testing.T, f *farm) {
		const count = 100
		for nonce := range count {
			go func() { assert.NoError(t, f.send(nonce, payment(testKey, uint64(nonce), 1))) }()
		}
		time.Sleep(count*(farmSlotTime+farmLag) + time.Second)
		require.EqualValues(t, count, f.nonce(0, "latest"))
	})
}

func TestOfRivalsForANonceAtSeveralServersOneGetsAHash(t *testing.T) {
	onFarm(t, 3, func(t *testing.T, f *farm) {
		var senders sync.WaitGroup
		var errs [3]error
		for i := range errs {
			senders.Go(func() { errs[i] = f.send(i, payment(testKey, 0, int64(i))) })
		}
		senders.Wait()
		time.Sleep(time.Second)
		for i, err := range errs {
			if f.isMined(payment(testKey, 0, int64(i))) {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "nonce too low")
			}
		}
		require.EqualValues(t, 1, f.nonce(2, "latest"))
	})
}

func TestAServerKnowsWhatAnotherHasJustTold(t *testing.T) {
	onFarm(t, 2, func(t *testing.T, f *farm) {
		var nonce uint64
		pay := func() (hexutil.Bytes, common.Hash) {
			raw := payment(testKey, nonce, 1)
			nonce++
			require.NoError(t, f.send(0, raw))
			return raw, crypto.Keccak256Hash(raw)
		}
		pay() // which closes a block, so that the next ones are in the open one
		_, hash := pay()
		require.Contains(t, f.text(1, "eth_getTransactionByHash", hash), `"blockNumber":null`)
		raw, hash := pay()
		require.Equal(t, fmt.Sprintf("%q", raw), f.text(1, "debug_getRawTransaction", hash))
		require.ErrorContains(t, f.send(1, raw), "already known")
		pay()
		require.ErrorContains(t, f.send(1, payment(testKey, nonce-1, 2)), "nonce too low", "a replacement")
		raw, hash = pay()
		require.Contains(t, f.text(1, "eth_sendRawTransactionSync", raw), hash.Hex())

		for _, method := range []string{"eth_getTransactionReceipt", "eth_getBlockReceipts"} {
			var receipt struct{ TransactionHash, BlockHash common.Hash }
			require.NoError(t, f.call(0, &receipt, "eth_sendRawTransactionSync", payment(testKey, nonce, 1)))
			if nonce++; method == "eth_getBlockReceipts" {
				require.Contains(t, f.text(1, method, receipt.BlockHash), receipt.TransactionHash.Hex())
			} else {
				require.Contains(t, f.text(1, method, receipt.TransactionHash), receipt.BlockHash.Hex())
			}
		}

		newcomer := crypto.ToECDSAUnsafe(word(1).Bytes())
		gift := &types.DynamicFeeTx{Nonce: nonce, To: new(crypto.PubkeyToAddress(newcomer.PublicKey)), Value: big.NewInt(1e18), Gas: 21_000}
		gift.GasFeeCap = big.NewInt(1e9)
		require.NoError(t, f.send(0, signed(testKey, gift)))
		require.NoError(t, f.send(1, payment(newcomer, 0, 1)))
	})
}

// delegation uses the next nonce too.
func delegation(t *testing.T, nonce uint64) hexutil.Bytes {
	own, err := types.SignSetCode(testKey, types.SetCodeAuthorization{Nonce: nonce + 1, Address: notepads[0]})
	require.NoError(t, err)
	return signed(testKey, &types.SetCodeTx{Nonce: nonce, Gas: 100_000, GasFeeCap: uint256.NewInt(1e9), AuthList: []types.SetCodeAuthorization{own}})
}

func TestAnAuthorizationAtAnotherServerUsesItsSendersNonce(t *testing.T) {
	onFarm(t, 2, func(t *testing.T, f *farm) {
		require.NoError(t, f.send(0, delegation(t, 0)))
		require.ErrorContains(t, f.send(1, payment(testKey, 1, 1)), "nonce too low")
		require.NoError(t, f.send(0, delegation(t, 2)))
		require.EqualValues(t, 4, f.nonce(1, "pending"))
	})
}

// No server can know another's pool, so this is a stated limit.
func TestAHashOfATransactionThatWaitsPromisesNothingAtOtherServers(t *testing.T) {
	onFarm(t, 2, func(t *testing.T, f *farm) {
		began, gapped := time.Now(), payment(testKey, 1, 1)
		require.NoError(t, f.send(1, gapped))
		require.Zero(t, time.Since(began), "its sender may be waiting to fill the gap")
		require.NoError(t, f.send(0, delegation(t, 0)))
		time.Sleep(time.Second)
		require.Equal(t, "null", f.text(1, "eth_getTransactionByHash", crypto.Keccak256Hash(gapped)))

		f.stands.Store(true)
		began, first, second := time.Now(), payment(testKey, 2, 1), payment(testKey, 2, 2)
		require.NoError(t, f.send(0, first))
		require.Equal(t, maxHashWait, time.Since(began))
		require.EqualValues(t, 2, f.nonce(1, "pending"))
		require.NoError(t, f.send(1, second))
		require.ErrorContains(t, f.call(1, nil, "eth_sendRawTransactionSync", second, 100), "still may be")
		f.stands.Store(false)
		require.ErrorContains(t, f.call(1, nil, "eth_sendRawTransactionSync", second), "nonce too low")
		time.Sleep(time.Second)
		require.True(t, f.isMined(first))
	})
}

func TestAReadOfTheNewestBlockShowsWhatAnotherServersReceiptHasTold(t *testing.T) {
	onFarm(t, 2, func(t *testing.T, f *farm) {
		for nonce, read := range [][]any{
			{"eth_blockNumber"}, {"eth_getBalance", testSender, "latest"}, {"eth_getBalance", testSender, object{"blockNumber": "finalized"}},
			{"eth_getBlockByNumber", "pending", false}, {"eth_getBlockReceipts", "safe"},
			{"eth_feeHistory", quantity(1), "latest", []int{}}, {"eth_call", object{"data": "0x435f5260205ff3"}},
		} {
			require.NoError(t, f.call(0, nil, "eth_sendRawTransactionSync", payment(testKey, uint64(nonce), 1)))
			other := f.text(1, read[0].(string), read[1:]...)
			require.Equal(t, f.text(0, read[0].(string), read[1:]...), other, read)
		}
		require.NoError(t, f.call(0, nil, "eth_sendRawTransactionSync", payment(testKey, 7, 1)))
		began := time.Now()
		f.text(1, "eth_getBalance", testSender, quantity(1))
		f.text(1, "eth_getLogs", object{"fromBlock": "earliest", "toBlock": quantity(1)})
		require.Zero(t, time.Since(began), "a read that names its block does not wait")
		f.text(1, "eth_getLogs", object{})
		require.NotZero(t, time.Since(began))
	})
}

func TestEveryReadThatNamesAReceiptsBlockWaitsForIt(t *testing.T) {
	onFarm(t, 2, func(t *testing.T, f *farm) {
		call := object{"to": notepads[0]}
		for nonce, read := range []func(block quantity) (string, []any){
			func(b quantity) (string, []any) { return "eth_getLogs", []any{object{"fromBlock": b}} },
			func(b quantity) (string, []any) {
				return "eth_getLogs", []any{object{"fromBlock": b, "toBlock": "finalized"}}
			},
			func(b quantity) (string, []any) { return "eth_getLogs", []any{object{"fromBlock": b, "toBlock": b}} },
			func(b quantity) (string, []any) { return "eth_feeHistory", []any{quantity(1), b, []int{}} },
			func(b quantity) (string, []any) { return "eth_getBalance", []any{testSender, b} },
			func(b quantity) (string, []any) { return "eth_call", []any{call, b} },
			func(b quantity) (string, []any) { return "eth_createAccessList", []any{call, b} },
			func(b quantity) (string, []any) {
				return "eth_simulateV1", []any{object{"blockStateCalls": []object{{}}}, b}
			},
			func(b quantity) (string, []any) { return "eth_getBlockTransactionCountByNumber", []any{b} },
			func(b quantity) (string, []any) { return "debug_getRawBlock", []any{b} },
			func(b quantity) (string, []any) { return "debug_traceCall", []any{call, b} },
			func(b quantity) (string, []any) { return "debug_traceBlockByNumber", []any{b} },
		} {
			var receipt struct{ BlockNumber quantity }
			require.NoError(t, f.call(0, &receipt, "eth_sendRawTransactionSync", payment(testKey, uint64(nonce), 1)))
			method, args := read(receipt.BlockNumber)
			var answer any
			require.NoError(t, f.call(1, &answer, method, args...), method)
			require.NotNil(t, answer, method)
		}
	})
}
