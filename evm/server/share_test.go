package server

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/codec"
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
