package cli

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func useOwnCache(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
}

func takeLane(t *testing.T, signer client.PublicKey, now, expiry time.Time, chains ...string) *commandLane {
	lanes, err := takeLanes(t.Context(), map[client.PublicKey]laneCall{signer: {Chains: chains, Expiry: expiry, GivesUp: expiry}}, now)
	require.NoError(t, err)
	t.Cleanup(lanes[signer].endTurn)
	return lanes[signer]
}

func TestCommandsShareALaneOnlyWhileAnEarlierOneIsOpen(t *testing.T) {
	useOwnCache(t)
	account, now := client.GenerateKey().Public(), time.Now()
	command := func(at time.Duration, open bool) client.Position {
		l := takeLane(t, account, now.Add(at), now.Add(at+time.Minute))
		defer l.release(t.Context(), open)
		return l.At
	}
	ended, open := command(0, false), command(time.Second, true)
	require.NotEqual(t, ended.Lane, open.Lane)
	require.Equal(t, open.Next(), command(2*time.Second, false))
	require.Equal(t, open.Next().Next(), command(60*time.Second, false))
	require.Equal(t, open.Lane, command(118*time.Second, false).Lane, "this clock may be a minute ahead of the log")
	require.NotEqual(t, open.Lane, command(122*time.Second, false).Lane)
}

func TestACallThatWasGivenUpDoesNotRunAfterTheNextCommand(t *testing.T) {
	t.Run("a call", func(t *testing.T) { requireOvertakenBy(t, "call points transfer to=bob amount=1 --from alice") })
	t.Run("a bundle with another first signer", func(t *testing.T) { requireOvertakenBy(t, "bundle both.toml") })
}

func requireOvertakenBy(t *testing.T, next string) {
	u := newUser(t)
	u.write("both.toml", `legs = [
		{ chain = "payments", call = "transfer", signer = "bob", args = { to = "alice", amount = 1 } },
		{ chain = "points", call = "transfer", signer = "alice", args = { to = "bob", amount = 1 } }]`)
	useOwnCache(t)
	net := u.startNetwork()
	for _, node := range net.Nodes {
		if node.ID.Role == wire.RoleStorage {
			node.Kill()
		}
	}
	const pay = "call points transfer to=bob amount=1 --from alice"
	code, stdout, _ := u.try(pay + " --timeout 2s --json")
	require.Contains(t, []int{exitUnknown, exitDeclined}, code, stdout)
	var told struct{ Error failure }
	require.NoError(t, json.Unmarshal([]byte(stdout), &told))

	require.NotContains(t, told.Error.Message, "can still run after")

	net.Kill() // so that no gateway has it
	localnettest.Start(t, net)
	u.run(0, next+" --timeout 1m")
	u.run(exitAborted, "send "+told.Error.File, "overtaken")
	require.NoError(t, os.Remove(told.Error.File))
}

func TestACommandThatNoLaterOneCanKeepOutSaysSo(t *testing.T) {
	u := newUser(t)
	useOwnCache(t)
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(cache, "harborline"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(cache, "harborline", "lanes"), nil, 0o600))
	const pay = "call points transfer to=bob amount=1 --from alice"
	net := u.startNetwork()
	u.run(0, pay+" --out signed.json")
	for _, node := range net.Nodes {
		if node.ID.Role == wire.RoleStorage {
			node.Kill()
		}
	}
	for _, command := range []string{pay, "send signed.json"} {
		code, stdout, _ := u.try(command + " --timeout 1s --json")
		require.Contains(t, []int{exitUnknown, exitDeclined}, code, stdout)
		var told struct{ Error failure }
		require.NoError(t, json.Unmarshal([]byte(stdout), &told))
		require.Contains(t, told.Error.Message, "can still run after its signer's later")
		_ = os.Remove(told.Error.File)
	}
}

func TestACommandsNumberOutlastsAnEarlierCommandThatIsOpen(t *testing.T) {
	useOwnCache(t)
	account, now := client.GenerateKey().Public(), time.Now()
	long := takeLane(t, account, now, now.Add(5*time.Minute))
	long.release(t.Context(), true)
	next := takeLane(t, account, now, now.Add(time.Minute))
	next.release(t.Context(), false)
	require.Equal(t, long.At.Next().Lasting(), next.At)
}

func TestACommandFollowsOneThatStillRuns(t *testing.T) {
	for name, end := range map[string]func(*commandLane){
		"is saved":     (*commandLane).endTurn,
		"gives up":     func(l *commandLane) { l.release(context.Background(), true) },
		"is refused":   func(l *commandLane) { l.release(context.Background(), false) },
		"is killed":    func(l *commandLane) { _ = l.unsaved.Unlock() },
		"is suspended": func(*commandLane) { time.Sleep(time.Minute) },
	} {
		t.Run("until that "+name, func(t *testing.T) {
			useOwnCache(t)
			synctest.Test(t, func(t *testing.T) {
				signer := client.GenerateKey().Public()
				command := func(chains ...string) *commandLane {
					return takeLane(t, signer, time.Now(), time.Now().Add(time.Minute), chains...)
				}
				leaves := func(l *commandLane) bool {
					ctx, stop := context.WithTimeout(t.Context(), time.Second)
					defer stop()
					return l.awaitTurn(ctx) == nil
				}
				first, interrupted, third := command("a", "b"), command("a"), command("a")
				require.Equal(t, first.At.Next().Next(), third.At)
				interrupted.release(t.Context(), false)
				require.True(t, leaves(first))
				require.False(t, leaves(third))
				require.True(t, leaves(command("c")))
				end(first)
				require.True(t, leaves(third))
			})
		})
	}
}

func TestACommandFollowsOneThatRelease040LeftOpen(t *testing.T) {
	useOwnCache(t)
	signer, now := client.GenerateKey().Public(), time.Now()
	old := takeLane(t, signer, now, now.Add(time.Minute))
	text, err := json.Marshal(map[string]any{"Last": old.At, "OpenUntil": old.Expiry})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(old.path, text, 0o600))
	takeLane(t, signer, now, old.Expiry).release(t.Context(), false)
	require.Equal(t, old.At.Next().Next(), takeLane(t, signer, now, old.Expiry).At)
}

func TestCommandsAtOnceLeaveInTheOrderOfTheirPositions(t *testing.T) {
	useOwnCache(t)
	alice, bob, now := client.GenerateKey().Public(), client.GenerateKey().Public(), time.Now()
	call := laneCall{Chains: []string{"a"}, Expiry: now.Add(time.Hour), GivesUp: now.Add(time.Hour)}
	last := takeLane(t, alice, now, call.Expiry).At
	left := make(chan client.Position, 20)
	var commands sync.WaitGroup
	for range cap(left) {
		commands.Go(func() {
			lanes, err := takeLanes(t.Context(), map[client.PublicKey]laneCall{alice: call, bob: call}, now)
			if err == nil && lanes[alice].awaitTurn(t.Context()) == nil && lanes[bob].awaitTurn(t.Context()) == nil {
				left <- lanes[alice].At
			}
			for _, l := range lanes {
				l.release(t.Context(), false)
			}
		})
	}
	commands.Wait()
	require.Len(t, left, cap(left))
	for range cap(left) {
		last = last.Next()
		require.Equal(t, last, <-left)
	}
}
