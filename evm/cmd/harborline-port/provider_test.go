//go:build unix

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/books"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
)

// habits are those of a hosted Ethereum node. The zero value has none.
type habits struct {
	refuseEvery uint64 // so many requests
	mostBlocks  uint64 // in one question for logs
	oldest      uint64 // the first block whose logs it has
	lag         uint64 // how many blocks its newest is behind
}

// provider stands before the first Ethereum node, and returns its URL.
func (r *rig) provider(h habits) string {
	var requests atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var q struct {
			Version string            `json:"jsonrpc"`
			ID      json.RawMessage   `json:"id"`
			Method  string            `json:"method"`
			Params  []json.RawMessage `json:"params,omitempty"`
		}
		if json.NewDecoder(request.Body).Decode(&q) != nil || (h.refuseEvery > 0 && requests.Add(1)%h.refuseEvery == 0) {
			http.Error(w, "too many requests", http.StatusTooManyRequests)
			return
		}
		var logs struct{ FromBlock, ToBlock hexutil.Uint64 }
		if q.Method == "eth_getLogs" && json.Unmarshal(q.Params[0], &logs) == nil &&
			(uint64(logs.FromBlock) < h.oldest || (h.mostBlocks > 0 && uint64(logs.ToBlock-logs.FromBlock) >= h.mostBlocks)) {
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32600,"message":"not in this plan"}}`, q.ID)
			return
		} else if h.lag > 0 && q.Method == "eth_getBlockByNumber" && string(q.Params[0]) == `"latest"` {
			head, _ := r.contract.Node.BlockNumber(request.Context()) // the request then fails too
			q.Params[0] = fmt.Appendf(nil, `"%#x"`, head-h.lag)
		}
		body, _ := json.Marshal(q) // it was JSON
		if answer, err := http.Post(r.url(0), "application/json", bytes.NewReader(body)); err == nil {
			defer answer.Body.Close()
			_, _ = io.Copy(w, answer.Body) // the caller may be gone
		}
	}))
	r.Cleanup(server.Close)
	return server.URL
}

func (r *rig) behind(h habits) *ethereum.Contract {
	node, err := ethereum.Dial(r.Context(), r.provider(h))
	require.NoError(r, err)
	return &ethereum.Contract{Node: node, Address: r.contract.Address}
}

func (r *rig) state() *ethereum.State {
	state, err := r.contract.Latest(r.Context()).State()
	require.NoError(r, err)
	return state
}

// acceptClaimOf has a statement accepted that counts all entries so far, and has one withdrawal. It returns a payer with its leaves.
func (r *rig) acceptClaimOf(amount uint64, through *ethereum.Contract) *payer {
	leaf := r.proposeTheft(amount)
	r.tick()
	require.NoError(r, r.contract.Send(r.Context(), user(5), "accept"))
	r.mine(r.contract, 5)
	text, err := json.Marshal(books.Sheet{Withdrawals: []ethereum.Leaf{leaf}})
	require.NoError(r, err)
	require.NoError(r, os.WriteFile(r.path("leaves.json"), text, 0o600))
	return &payer{Contract: through, key: user(6), leaves: r.path("leaves.json")}
}

func TestEntriesAreReadThroughALimitOnRanges(t *testing.T) {
	r := newEthereumRig(t)
	for range 3 {
		r.deposit(r.contract, 1, 1)
		r.mine(r.contract, 20)
	}
	view, state := r.behind(habits{mostBlocks: 5, refuseEvery: 11}).Latest(t.Context()), r.state()
	scan, hash := ethereum.Scan{Next: 1, Block: state.FirstBlock}, [32]byte{}
	for scan.Next <= state.Entries {
		entries, err := scan.More(view, state.Entries)
		require.NoError(t, err)
		for _, e := range entries {
			hash = ethereum.HashAfter(hash, e)
		}
	}
	require.Equal(t, ethereum.Read[[32]byte](view, "hashAfter", state.Entries), hash)
}

func TestDepositsGoBackThroughANodeWithFewLogs(t *testing.T) {
	r := newEthereumRig(t)
	r.deposit(r.contract, 1, 7)
	r.mine(r.contract, 20)
	oldest := r.contract.Latest(t.Context()).Block.Number.Uint64()
	p := r.acceptClaimOf(7, r.behind(habits{mostBlocks: 16, oldest: oldest, refuseEvery: 11}))
	for range 2 {
		r.deposit(r.contract, 1, 250)
		r.mine(r.contract, 40)
	}
	r.rpc(r.contract, "evm_increaseTime", defaultPlan().Silence)
	r.mine(r.contract, 1)
	require.NoError(t, p.Send(t.Context(), p.key, "close"))
	for range 2 {
		require.NoError(t, p.refund(t.Context(), func(port.Address) bool { return true }))
	}
	require.Empty(t, p.failures)
	require.Len(t, p.made, 2)
	require.EqualValues(t, 7, r.tokens(r.contract.Address))
}

func TestAClaimGoesByItsOwnReceipt(t *testing.T) {
	r := newEthereumRig(t)
	r.deposit(r.contract, 1, 400)
	p := r.acceptClaimOf(400, r.behind(habits{lag: 2}))
	_, err := p.payLeaves(t.Context(), false, func(ethereum.Leaf) bool { return true })
	require.NoError(t, err)
	require.Equal(t, []ethereum.Payment{{Token: port.Address(r.token), To: ethereum.AddressOf(user(5)), Amount: 400}}, p.made)
}

// guard runs a guardian that has no observer.
func (r *rig) guard() {
	log, err := os.Create(r.path("guardian.log"))
	require.NoError(r, err)
	p := &watch.Port{Contract: r.contract, Pause: 20 * time.Millisecond, Log: slog.New(slog.NewTextHandler(log, nil))}
	ended := make(chan error)
	go func(ctx context.Context) { ended <- p.Guard(ctx, guardian.Private()) }(r.Context())
	r.Cleanup(func() {
		require.NoError(r, <-ended)
		require.NoError(r, log.Close())
	})
}

func (r *rig) untilLogged(name, text string) {
	r.Helper()
	r.until(name+" has logged "+text, func() bool {
		log, _ := os.ReadFile(r.path(name + ".log")) // it may not have started
		return strings.Contains(string(log), text)
	})
}

func TestAGuardianSaysThatItsNodeStandsStill(t *testing.T) {
	r := newEthereumRig(t, "--timestamp", fmt.Sprint(time.Now().Add(-4*time.Hour).Unix()))
	r.proposeTheft(1)
	r.guard()
	r.untilLogged("guardian", "has had no block since")
	r.until("it has vetoed by its own clock", func() bool { return r.state().Proposed == nil })
}

func TestAGuardianSaysThatItHasNoEther(t *testing.T) {
	r := newEthereumRig(t)
	r.rpc(r.contract, "anvil_setBalance", guardian.Address, (*hexutil.Big)(big.NewInt(1000)))
	r.rpc(r.contract, "evm_increaseTime", 3600) // so that its node is not stale, however slow the test
	r.mine(r.contract, 1)
	r.guard()
	r.untilLogged("guardian", "has too little ether")
}
