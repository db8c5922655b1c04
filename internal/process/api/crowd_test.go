package api

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestAnIdleClientTakesUnder8KiBAndNoGoroutine(t *testing.T) {
	const clients = 300
	f := serve(t)
	inUse := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc + stats.StackInuse)
	}
	before, goroutines := inUse(), runtime.NumGoroutine()
	for range clients {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		fmt.Fprint(conn, "GET /stream HTTP/1.1\r\nHost: test\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n",
			"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: ", frame.Protocol, "\r\n\r\n")
		_, err = bufio.NewReader(conn).ReadBytes(0x82) // with which the greeting begins
		require.NoError(t, err)
	}
	if runtime.GOOS != "linux" {
		t.Skip("only Linux parks sockets")
	}
	require.Eventually(t, func() bool { return runtime.NumGoroutine() < goroutines+clients/10 }, time.Minute, parkAfter)
	each := (inUse() - before) / clients
	t.Log(each, "bytes each")
	require.Less(t, each, 8<<10)
}

func TestClientsLeaveTheNodeItsDescriptorsAndHalfOfItsMemory(t *testing.T) {
	const plenty = 1 << 40
	for _, chains := range []int{1, 40} {
		n := sim.NewNetwork(sim.Shape{Sequencers: 7, Storage: 12, Gateways: 1, Chains: chains, Executors: 3})
		for _, descriptors := range []int{1024, 20_000, 1 << 20} {
			room := roomFor(n, plenty, descriptors)
			require.Greater(t, descriptors-room.Connections-room.TurnedAway, 3*len(n.Nodes())+100)
			require.Greater(t, room.Connections, descriptors*9/10-600)
		}
		require.Equal(t, 8192, roomFor(n, 1<<30, 1<<20).Connections)
	}
}

func TestAFullGatewaySaysSo(t *testing.T) {
	f := serveTo(t, access.Settings{Connections: 2})
	first := f.socket(t, "")
	require.Nil(t, ping(t, f.socket(t, "")).End)
	no := awaitReply(t, f.socket(t, ""), never).End
	require.Equal(t, refusal.Overloaded, no.Code)
	require.Equal(t, `the gateway is full: it has 2 of the 2 connections that its setting "connections" allows`, no.Message)
	reply, _ := f.post(t, "Read", "{}")
	require.Equal(t, "overloaded", reply.Header.Get(codeHeader))

	c, err := client.New(network, client.Options{URLs: map[int]string{0: f.url}})
	require.NoError(t, err)
	defer c.Close()
	status, err := c.Status(t.Context(), client.Via(0))
	require.NoError(t, err)
	require.Equal(t, no.Message, status.Full.Message)

	require.Nil(t, ping(t, first).End)
	first.Break()
	require.NoError(t, c.Send(transaction(t, "chain-1", 0), client.Watch{}))
	f.awaitOpen(t, 1)
}

func TestAPlannedStopAnswersWhatItHasTaken(t *testing.T) {
	f := serve(t)
	busy, idle, called := f.socket(t, ""), f.socket(t, ""), make(chan error, 1)
	submit := func(tag uint64) {
		require.NoError(t, busy.Send(&frame.Request{Submits: []frame.Submit{{Tag: tag, Submission: transaction(t, "chain-1", 0).Bytes()}}}))
	}
	submit(1)
	service, call := f.grpc(t), &pb.SubmitRequest{Submission: transaction(t, "chain-1", 0).Bytes()}
	go func() {
		_, err := service.Submit(t.Context(), call)
		called <- err
	}()
	f.awaitOpen(t, 2)
	drained, done := context.WithCancel(t.Context())
	go func() { f.server.Drain(); done() }()

	require.Equal(t, errStopping.Message, awaitReply(t, idle, never).End.Message)
	idle.Break()
	submit(2)
	refused := awaitReply(t, busy, func(r *frame.Reply) bool { return len(r.Refused) > 0 }).Refused
	require.Equal(t, []frame.Refused{{Refusal: frame.Refusal(*errStopping), Tags: []uint64{2}}}, refused)
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
		return err != nil || conn.Close() != nil
	}, drainFor, time.Millisecond)
	require.NoError(t, drained.Err())

	f.finish()
	require.NoError(t, <-called)
	require.Nil(t, awaitReply(t, busy, func(r *frame.Reply) bool { return len(r.Endings) > 0 }).End)
	require.Equal(t, errStopping.Message, awaitReply(t, busy, never).End.Message)
	busy.Break()
	<-drained.Done()
}
