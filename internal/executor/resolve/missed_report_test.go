package resolve_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

// The holder's report misses the log, and by its next run it needs more than there is.
func TestAConflictAfterAMissedReportBlamesNoLaterCall(t *testing.T) {
	t.Parallel()
	a := app.New("purse", 1)
	app.Call(a, "add", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, ctx.Add("purse", 1) })
	app.Call(a, "take", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, ctx.Take("purse", uint64(ctx.Time().Sub(timeOf(1).Std())/(slotMicros*time.Microsecond)))
	})
	sinceSixth(t, func(t *testing.T, rules wire.Rules) {
		l := newLone(t, a.Under(rules), resolve.Map{})
		l.digests = pinned.Sum(t, rules)
		l.order(false, 1, "add", nil)
		l.order(true, 2, "take", nil)
		l.own = nil
		for range l.config.Params.ReportAge + 5 {
			l.step(resolve.Input{})
			l.restore()
		}
		reason := l.outcomes[1].Reason
		require.Equal(t, wire.Conflict, reason.Cause)
		require.Equal(t, rules.Since7(), strings.HasPrefix(reason.Detail, "its verdict missed the log"), reason.Detail)
	})
}
