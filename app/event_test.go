package app_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestEventsAreLimitedInNumberAndBytes(t *testing.T) {
	a := app.New("loud", 1)
	app.Call(a, "emit", "", func(ctx *app.Context, args struct{ Count, Bytes int }) (app.None, error) {
		for range args.Count {
			ctx.Emit("noise", strings.Repeat("x", args.Bytes-len(`""`)))
		}
		return app.None{}, nil
	})
	for _, most := range []struct {
		rules        wire.Rules
		count, bytes int
	}{{wire.LegacyRules, 16, 2}, {wire.LegacyRules, 16, 1024}, {wire.NewestRules, 128, 2}, {wire.NewestRules, 32, 1024}} {
		emit := func(count int) app.Result {
			args := fmt.Appendf(nil, `{"Count":%d,"Bytes":%d}`, count, most.bytes)
			return a.Under(most.rules).DecodeCall("emit", args).Run(nil, app.Invocation{})
		}
		require.Len(t, emit(most.count).Events, most.count)
		require.ErrorIs(t, emit(most.count+1).Err, app.ErrTooLarge)
	}
}
