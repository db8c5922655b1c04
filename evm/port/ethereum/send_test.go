package ethereum_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/big"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/devkeys"
	"harborline.example/harborline/evm/port/ethereum"
)

const secret = "made-up-key"

// pool is a node that suggests a tip of 1 gwei, and whose blocks take only the tip that it needs. It runs in simulated time.
type pool struct {
	needs, balance int64
	// fault may fail a request, before or after the node has acted on it.
	fault          func(r *http.Request, method string, acted bool) error
	waiting, mined *types.Transaction
	earlier        uint64 // how many of the key's transactions its blocks had before
	errorPage      string // unless it is empty, the answer to every request
}

func newPool(needs int64) *pool {
	return &pool{needs: needs, balance: params.Ether, fault: func(*http.Request, string, bool) error { return nil }}
}

func (p *pool) RoundTrip(r *http.Request) (*http.Response, error) {
	var q struct {
		ID     json.RawMessage
		Method string
		Params []json.RawMessage
	}
	if err := errors.Join(json.NewDecoder(r.Body).Decode(&q), r.Context().Err()); err != nil {
		return nil, err
	} else if err := p.fault(r, q.Method, false); err != nil {
		return nil, err
	} else if p.errorPage != "" {
		return &http.Response{StatusCode: http.StatusNotFound, Status: "404 Not Found", Body: io.NopCloser(bytes.NewBufferString(p.errorPage))}, nil
	}
	answer := map[string]any{"jsonrpc": "2.0", "id": q.ID}
	if result, err := p.answer(q.Method, q.Params); err != nil {
		answer["error"] = map[string]any{"code": -32000, "message": err.Error()}
	} else {
		answer["result"] = result
	}
	text, err := json.Marshal(answer)
	if err := errors.Join(err, p.fault(r, q.Method, true)); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(text))}, nil
}

func (p *pool) answer(method string, args []json.RawMessage) (any, error) {
	var raw hexutil.Bytes
	if len(args) > 0 {
		_ = json.Unmarshal(args[0], &raw) // some methods have another argument
	}
	switch tx := new(types.Transaction); {
	case method == "eth_sendRawTransaction" && tx.UnmarshalBinary(raw) == nil:
		return tx.Hash(), p.take(tx)
	case method == "eth_getTransactionReceipt" && p.mined != nil && p.mined.Hash() == common.Hash(raw):
		return &types.Receipt{Status: types.ReceiptStatusSuccessful, TxHash: p.mined.Hash(), BlockNumber: common.Big1, Logs: []*types.Log{}}, nil
	case method == "eth_getTransactionReceipt":
		return nil, nil
	case method == "eth_getTransactionCount" && p.mined != nil:
		return hexutil.Uint64(p.earlier + 1), nil
	case method == "eth_getTransactionCount":
		return hexutil.Uint64(p.earlier), nil
	}
	return hexutil.Uint64(map[string]int64{
		"eth_chainId": 1, "eth_estimateGas": 80_000, "eth_maxPriorityFeePerGas": params.GWei, "eth_gasPrice": 3 * params.GWei, "eth_getBalance": p.balance,
	}[method]), nil
}

// take has the rules of go-ethereum's pool.
func (p *pool) take(tx *types.Transaction) error {
	outbids := func(next, old *big.Int) bool { return next.Int64()*10 >= old.Int64()*11 }
	switch {
	case p.mined != nil:
		return errors.New("nonce too low")
	case tx.Cost().Int64() > p.balance:
		return errors.New("insufficient funds for gas * price + value")
	case p.waiting != nil && p.waiting.Hash() == tx.Hash():
		return errors.New("already known")
	case p.waiting != nil && (!outbids(tx.GasTipCap(), p.waiting.GasTipCap()) || !outbids(tx.GasFeeCap(), p.waiting.GasFeeCap())):
		return errors.New("replacement transaction underpriced")
	}
	if p.waiting = tx; tx.GasTipCap().Int64() >= p.needs && tx.Nonce() == p.earlier {
		p.mined = tx
	}
	return nil
}

func (p *pool) transact(t *testing.T, within time.Duration) (*types.Receipt, error) {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	return ethereum.Transact(ctx, p.dial(t), devkeys.Accounts()[0].Private(), &common.Address{1}, nil)
}

func (p *pool) dial(t *testing.T) *ethclient.Client {
	c, err := rpc.DialOptions(t.Context(), "https://node.example/v2/"+secret, rpc.WithHTTPClient(&http.Client{Transport: p}))
	require.NoError(t, err)
	return ethclient.NewClient(c)
}

func (p *pool) requireMined(t *testing.T, within time.Duration) {
	receipt, err := p.transact(t, within)
	require.NoError(t, err)
	require.Equal(t, p.mined.Hash(), receipt.TxHash)
}

func TestFeesRiseThoughRequestsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, requests := newPool(5*params.GWei), 0
		p.fault = func(*http.Request, string, bool) error {
			if requests++; requests%7 == 0 {
				return io.ErrUnexpectedEOF
			}
			return nil
		}
		p.requireMined(t, 15*time.Minute)
	})
}

func TestATransactionIsFollowedThroughAnOutageThatSwallowedItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, until := newPool(0), time.Now().Add(10*time.Minute)
		p.fault = func(*http.Request, string, bool) error {
			if p.mined != nil && time.Now().Before(until) {
				return io.ErrUnexpectedEOF
			}
			return nil
		}
		p.requireMined(t, time.Hour)
	})
}

func TestARequestThatGetsNoAnswerIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, asked := newPool(0), map[string]bool{}
		p.fault = func(r *http.Request, method string, _ bool) error {
			if !asked[method] {
				asked[method] = true
				<-r.Context().Done()
			}
			return r.Context().Err()
		}
		p.requireMined(t, 5*time.Minute)
	})
}

func TestARestartLosesNoRaise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(10 * params.GWei)
		for restarts := 0; p.mined == nil; restarts++ {
			require.Less(t, restarts, 24) // twenty raises make ten times the tip
			if _, err := p.transact(t, time.Minute); err != nil {
				require.ErrorContains(t, err, p.waiting.Hash().Hex())
			}
		}
	})
}

func TestFeesStopAtTheirCeiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(params.Ether)
		_, err := p.transact(t, 3*time.Hour)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.InDelta(t, 212, p.waiting.GasTipCap().Int64()/params.GWei, 13)
	})
}

func TestAKeyOffersNoMoreThanItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(0)
		p.balance = 100_000 * 2 * params.GWei
		_, err := p.transact(t, time.Minute)
		require.ErrorContains(t, err, "cost more than the key's")
		p.balance *= 2
		p.requireMined(t, time.Minute)
	})
}

func TestATransactionThatLosesItsNonceFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(params.Ether)
		p.fault = func(*http.Request, string, bool) error {
			if p.waiting != nil {
				p.mined = types.NewTx(&types.LegacyTx{})
			}
			return nil
		}
		_, err := p.transact(t, time.Hour)
		require.ErrorContains(t, err, "has taken the place")
	})
}

func TestATransactionBehindALostOneFails(t *testing.T) {
	for gap, isLost := range map[time.Duration]bool{30 * time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			p, until := newPool(0), time.Now().Add(gap)
			p.earlier = 4
			p.fault = func(_ *http.Request, method string, _ bool) error {
				if time.Now().After(until) {
					p.earlier = 4
				} else if method == "eth_sendRawTransaction" {
					p.earlier = 3
				}
				return nil
			}
			if !isLost {
				p.requireMined(t, 2*time.Minute)
				return
			}
			_, err := p.transact(t, 2*time.Minute)
			require.ErrorContains(t, err, "has lost an earlier transaction")
			p.requireMined(t, time.Minute) // the next one fills the gap
		})
	}
}

func TestNoErrorHasTheKeyInANodesURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(0)
		p.fault = func(*http.Request, string, bool) error { return io.ErrUnexpectedEOF }
		_, err := p.transact(t, time.Minute)
		require.ErrorContains(t, err, "node.example")
		require.NotContains(t, err.Error(), secret)
	})
	for page, shown := range map[string]string{"Cannot POST /v2/" + secret: "404", `{"error":{"message":"no such plan"},"path":"/v2/` + secret + `"}`: "no such plan"} {
		synctest.Test(t, func(t *testing.T) {
			p := newPool(0)
			p.errorPage = page
			_, err := p.transact(t, time.Minute)
			require.ErrorContains(t, err, shown)
			require.NotContains(t, err.Error(), secret)
		})
	}
	for _, url := range []string{"node.example/v2/", "https://node.example:port/v2/", "htps://node.example/v2/"} {
		_, err := ethereum.Dial(t.Context(), url+secret)
		require.Error(t, err)
		require.NotContains(t, err.Error(), secret)
	}
}
