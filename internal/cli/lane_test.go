package cli

import (
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/localnet/localnettest"
	"harborline.example/harborline/internal/wire"
)

func useOwnCache(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
}

func TestCommandsShareALaneOnlyWhileAnEarlierOneIsOpen(t *testing.T) {
	useOwnCache(t)
	account, now := client.GenerateKey().Public(), time.Now()
	command := func(at time.Duration, open bool) client.Position {
		l := takeLane(account, now.Add(at), now.Add(at+time.Minute))
		defer l.release(open)
		beside := takeLane(account, now.Add(at), now.Add(at+time.Minute))
		defer beside.release(true)
		require.NotEqual(t, l.kept.Last.Lane, beside.kept.Last.Lane)
		return l.kept.Last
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

	net.Kill() // so that no gateway has it
	localnettest.Start(t, net)
	u.run(0, next+" --timeout 1m")
	u.run(exitAborted, "send "+told.Error.File, "overtaken")
	require.NoError(t, os.Remove(told.Error.File))
}

func TestACommandsNumberOutlastsAnEarlierCommandThatIsOpen(t *testing.T) {
	useOwnCache(t)
	account, now := client.GenerateKey().Public(), time.Now()
	long := takeLane(account, now, now.Add(5*time.Minute))
	long.release(true)
	next := takeLane(account, now, now.Add(time.Minute))
	next.release(false)
	require.Equal(t, long.kept.Last.Next().Lasting(), next.kept.Last)
}

func TestACommandFollowsOneThatStillRuns(t *testing.T) {
	useOwnCache(t)
	account, now := client.GenerateKey().Public(), time.Now()
	first := takeLane(account, now, now.Add(time.Minute))
	defer first.release(false)
	second := takeLane(account, now.Add(time.Second), now.Add(time.Minute))
	defer second.release(false)
	var broken error
	if first.kept.Last.Lane != second.kept.Last.Lane {
		broken = errors.New("the two commands have different lanes, so the first can run last")
	}
	knownbug.Shows(t, broken)
}
