package server

import (
	"bytes"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/base/codec"
)

// viemLimit is the default of its HTTP transport's maxResponseBodySize.
const viemLimit = 10_485_760

type loggedAnswer struct {
	Result json.RawMessage
	Error  *jsonrpc.Error
}

func (a loggedAnswer) logs() int { return bytes.Count(a.Result, []byte("logIndex")) }

// likeViem asks over HTTP, and takes no larger answer than viem does.
type likeViem struct {
	*testServer
	log     *testLog
	methods http.Handler
}

func newLikeViem(t *testing.T) likeViem {
	s := newTestServer(t)
	return likeViem{s, newTestLog(t), newMethods(s.chain, newPool(s.chain, 0), newIntake())}
}

func rpcCall(method string, args ...any) object {
	return object{"jsonrpc": "2.0", "id": 1, "method": method, "params": args}
}

func (v likeViem) post(request, answer any) {
	text, err := json.Marshal(request)
	require.NoError(v.t, err)
	w := httptest.NewRecorder()
	v.methods.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(text)))
	require.LessOrEqual(v.t, w.Body.Len(), viemLimit)
	require.NoError(v.t, json.Unmarshal(w.Body.Bytes(), answer))
}

func (v likeViem) one(method string, args ...any) (answer loggedAnswer) {
	v.post(rpcCall(method, args...), &answer)
	return answer
}

func (v likeViem) addBlock(logs int) {
	r := v.log.run(notepads[0], nil, false)
	r.Logs[0].Data, r.Logs[0].Topics = make([]byte, 32), make([]common.Hash, 4)
	r.Logs = slices.Repeat(r.Logs, logs)
	v.log.slot(time.Second, client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{r})})
	v.follow(v.log)
}

func TestNoLogIsLargerThanItsEstimate(t *testing.T) {
	const most = math.MaxUint64
	text, err := json.Marshal(logView{
		placeView: placeView{BlockNumber: most, TransactionIndex: most}, BlockTimestamp: most, LogIndex: most, Topics: make([]common.Hash, 4),
	})
	require.NoError(t, err)
	require.Less(t, len(text), logSize(nil))
}

func TestPollsStayWithinWhatViemTakes(t *testing.T) {
	v := newLikeViem(t)
	filter := v.one("eth_newFilter", object{}).Result
	v.addBlock(5)
	v.addBlock(20_000)
	require.Equal(t, 5, v.one("eth_getFilterChanges", filter).logs(), "it ends with a whole block if it can")
	require.Equal(t, 20_000, v.one("eth_getFilterChanges", filter).logs()+v.one("eth_getFilterChanges", filter).logs())
}

func TestPollsInABatchLeaveRoomForItsOtherCalls(t *testing.T) {
	v := newLikeViem(t)
	var batch []object
	for range 3 {
		batch = append(batch, rpcCall("eth_getFilterChanges", v.one("eth_newFilter", object{}).Result))
	}
	v.addBlock(8000)
	got := make([]int, len(batch))
	for range 4 {
		var answers []loggedAnswer
		v.post(append(batch, rpcCall("eth_blockNumber")), &answers)
		for i, answer := range answers {
			if require.Nil(t, answer.Error); i < len(got) {
				got[i] += answer.logs()
			}
		}
	}
	require.Equal(t, []int{8000, 8000, 8000}, got)
}

func TestSuggestedRangesAndBatchesStayWithinWhatViemTakes(t *testing.T) {
	v := newLikeViem(t)
	for range 4 {
		v.addBlock(6000)
	}
	refusal := v.one("eth_getLogs", object{"fromBlock": "0x1"}).Error
	require.NotNil(t, refusal)
	ends := regexp.MustCompile(`0x\w+`).FindAllString(refusal.Message, 2)
	suggested := object{"fromBlock": ends[0], "toBlock": ends[1]}
	require.Equal(t, 12_000, v.one("eth_getLogs", suggested).logs())

	v.addBlock(20_000)
	for _, second := range []object{suggested, {}} { // the newest block's logs are too many for any batch
		var answers []loggedAnswer
		v.post([]object{rpcCall("eth_getLogs", suggested), rpcCall("eth_getLogs", second)}, &answers)
		require.Equal(t, 12_000, answers[0].logs())
		require.Equal(t, jsonrpc.CodeLimit, answers[1].Error.Code)
	}
}
