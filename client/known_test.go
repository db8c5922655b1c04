package client_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

func TestAnAnswerThatTakesOverHalfOfTheTimeoutArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &sharedLine{byteTime: 20 * time.Microsecond}
		c, _ := behindLines(t, 30_000, line, line)
		broken := readWithin(t, c, time.Hour, "long", 128) // the line carries it in 77 s, of the 90
		if broken != nil {
			require.Equal(t, client.CodeTimeout, client.CodeOf(broken))
		}
		knownbug.Shows(t, broken)
	})
}

func TestALookupDoesNotWaitOutAGatewayThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		gateways[1].lookup = prove(1, finalSlot, wire.Outcome{ID: wire.ID{7}})
		gateways[0].refusal = func() error {
			time.Sleep(10 * time.Second)
			return errors.New("too few executors answer")
		}
		began := time.Now()
		_, err := dial(t, gateways, client.Options{}).Lookup(t.Context(), wire.ID{7}, "chain-1")
		require.NoError(t, err)
		var broken error
		if took := time.Since(began); took > 5*time.Second {
			broken = fmt.Errorf("the lookup took %v beside a good gateway", took)
		}
		knownbug.Shows(t, broken)
	})
}
