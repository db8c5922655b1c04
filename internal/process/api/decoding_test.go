package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/message"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestACallersLongRequestsAreDecodedOneAtATime(t *testing.T) {
	read := func(queries int) []byte {
		data, err := proto.Marshal(&pb.ReadRequest{Queries: slices.Repeat([]*pb.Query{{Name: "q"}}, queries)})
		require.NoError(t, err)
		return data
	}
	short, long := read(1), read(400) // both too light for the budget
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		guard := access.New(access.Settings{}, access.Room{}, registry, newMetrics(registry).limited)
		decode := func(caller *access.Caller, data []byte) error {
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callerKey{}, caller), time.Minute)
			defer cancel()
			m, request := &meter{lease: caller.Lease(), budget: newBudget(callCores)}, new(pb.ReadRequest)
			defer m.lease.Close()
			request.ProtoReflect().SetUnknown(append([]byte{0}, data...)) // as the binary codec leaves it
			return m.decode(ctx, request)
		}
		heavy := guard.Internal("heavy")
		<-heavy.Decoding // one is being decoded
		require.ErrorIs(t, decode(heavy, long), context.DeadlineExceeded)
		require.ErrorIs(t, decode(heavy, read(message.MaxItems+1)), context.DeadlineExceeded, "counting its items waits too")
		require.NoError(t, decode(heavy, short))
		require.NoError(t, decode(guard.Internal("other"), long))

		time.AfterFunc(time.Second, func() { heavy.Decoding <- struct{}{} })
		require.NoError(t, decode(heavy, long))
		require.ErrorContains(t, decode(heavy, append(long, 0xff)), "malformed")
		require.NoError(t, decode(heavy, long), "one that failed has made way too")
	})
}
