package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func sponsorSteps(u *user) {
	const pay = "call points transfer to=alice amount=1 --from bob"
	u.run(exitBadInput, "chain set points --max-leg-bytes 100", "from 512")
	u.run(0, "chain set points --sponsors carol --max-leg-bytes 4KiB")
	defer u.run(0, "chain set points --sponsors= --max-leg-bytes 0")
	since := time.Now().Format(time.RFC3339Nano)
	require.Regexp(u, `payments .* anyone .*\n(.*\n)*points .* with a pass`, u.run(0, "status"))
	u.run(exitDeclined, pay, "no_pass", "--pass")

	u.run(exitBadInput, "pass issue points bob --from carol --per 1500ms", "whole number of seconds")
	u.run(0, "pass issue points bob --from alice", "alice is not a sponsor")
	u.write("bob.pass", "\ufeff"+u.run(0, "pass issue points bob --from carol --calls 2")+"\r\n")
	u.run(0, "pass show @bob.pass", "carol lets bob send 2 calls and 1.0 MiB to points")
	u.run(exitBadInput, pay+" --pass bob.pass", "is not a whole pass")
	u.run(exitAborted, "call points transfer to=alice amount=99000000 --from bob --pass @bob.pass")
	u.run(0, pay+" --out unsponsored.json")
	u.Setenv(envPasses, "@bob.pass")
	u.run(0, "send unsponsored.json")
	u.run(0, "send unsponsored.json")
	u.run(0, "call points transfer to=bob amount=1 --from carol")

	var bytes, submissions, quickBytes uint64
	for _, row := range runJSON[usageView](u, 0, "usage points --since "+since).Rows {
		require.Zero(u, row.Unsponsored)
		bytes, submissions = bytes+row.Bytes, submissions+row.Submissions
	}
	for _, row := range runJSON[usageView](u, 0, "usage --bytes-only --by month --since "+since).Rows {
		quickBytes += row.Bytes
	}
	require.GreaterOrEqual(u, submissions, uint64(3), "a client that turns to another gateway leaves a copy")
	require.GreaterOrEqual(u, quickBytes, bytes)
	require.InDelta(u, 380, bytes/submissions, 100)
	u.run(0, "usage", "exchange", "Verified, for slots 1 to")
	u.run(0, "usage --since 2001-01-01 --until 2001-02-01", "nothing in that time")
	u.run(exitBadInput, "usage --since yesterday", "such as")
}

func TestAPassThatIsUsedUpSaysHowLongToWait(t *testing.T) {
	used := &client.Error{Code: client.CodePassUsedUp, RetryAfter: 89*time.Second + time.Millisecond}
	require.Contains(t, failureOf(used).Message, "Wait 1m30s")
}
