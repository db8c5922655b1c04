package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/tools/turns"
)

func TestOneCallersFiltersLeaveRoomForAnothers(t *testing.T) {
	c := newTestServer(t).chain
	methods := newMethods(c, newPool(c, 0), newIntake())
	getsFilter := func(address string) bool {
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"eth_newBlockFilter"}`))
		r.RemoteAddr = address
		w := httptest.NewRecorder()
		methods.ServeHTTP(w, r)
		return strings.Contains(w.Body.String(), "result")
	}
	for range maxFilters {
		getsFilter("192.0.2.1:1")
	}
	require.False(t, getsFilter("192.0.2.1:1"))
	require.True(t, getsFilter("192.0.2.2:1"))
}

func TestASubscriberGetsLargeReceiptsAFewAtATime(t *testing.T) {
	l, s, notices := newTestLog(t), newTestServer(t), make(chan []json.RawMessage)
	subscription, err := s.EthSubscribe(t.Context(), notices, "transactionReceipts")
	require.NoError(t, err)
	outcomes := make([]client.ChainOutcome, 70)
	for i := range outcomes {
		r := l.run(notepads[0], nil, false)
		r.Logs = slices.Repeat(r.Logs, 490)
		outcomes[i] = client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{r})}
	}
	l.slot(time.Second, outcomes...)
	s.follow(l)
	for left := len(outcomes); left > 0; {
		select {
		case receipts := <-notices:
			require.Less(t, len(receipts)*len(receipts[0]), 2<<20)
			left -= len(receipts)
		case err := <-subscription.Err():
			t.Fatal(err)
		}
	}
}

// stuckAPI has work that takes its turn, and keeps it if it is stuck.
type stuckAPI struct {
	dryRuns *dryRuns
	readers diskReaders
}

func (a stuckAPI) Prepare(ctx context.Context, chains []string) (bool, error) {
	return true, a.dryRuns.run(ctx, turns.Cost{Route: fmt.Sprint(chains)}, func() (uint64, error) {
		if slices.Contains(chains, "stuck") {
			<-ctx.Done()
		}
		return 0, nil
	})
}

func (a stuckAPI) Subscribe(stuck bool) jsonrpc.Stream {
	return func(ctx context.Context, notify notifier) error {
		_ = a.readers.run(ctx, func() error {
			if stuck {
				<-ctx.Done()
			}
			return notify(true)
		})
		<-ctx.Done()
		return nil
	}
}

func TestDryRunsForAStoppedChainDelayNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := jsonrpc.NewServer()
		defer s.Close()
		s.Register("t", jsonrpc.Waiting, stuckAPI{dryRuns: newDryRuns()})
		prepare := func(caller int, chain string) string {
			call := `{"jsonrpc":"2.0","id":1,"method":"t_prepare","params":[["a","` + chain + `"]]}`
			r, w := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(call)), httptest.NewRecorder()
			r.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", caller)
			s.ServeHTTP(w, r)
			return w.Body.String()
		}
		for i := range 2000 {
			go prepare(max(i%100, 50), "stuck")
		}
		synctest.Wait()
		began := time.Now()
		require.Contains(t, prepare(50, "b"), "true")
		require.Zero(t, time.Since(began))
	})
}

func TestASlowSocketKeepsNoOtherFromTheDisk(t *testing.T) {
	s := jsonrpc.NewServer()
	s.Register("t", jsonrpc.Quick, stuckAPI{readers: newDiskReaders()})
	web, told := httptest.NewServer(s), make(chan bool, 1)
	defer web.Close()
	defer s.Close()
	for _, streams := range []int{1000, 1} {
		socket, err := rpc.Dial(strings.Replace(web.URL, "http", "ws", 1))
		require.NoError(t, err)
		t.Cleanup(socket.Close)
		for range streams {
			_, err = socket.Subscribe(t.Context(), "t", told, streams > 1)
			require.NoError(t, err)
		}
	}
	select {
	case <-told:
	case <-time.After(time.Minute):
		t.Fatal("the second socket got nothing")
	}
}
