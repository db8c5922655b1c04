package phases

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/steps"
)

func TestAPhaseHasItsTailAndTheCauseOfThat(t *testing.T) {
	const ms, batch = 1_000_000, 7
	nodes := []Node{{"gateway", []steps.Mark{{Step: steps.Sent, Key: batch, At: 100 * ms}}}}
	// Each node waits for 1 ms, and computes for 1 ms while its write begins. Writes take 2 ms more, and 1 ms more at each further node.
	for i := range int64(10) {
		end := (104 + i) * ms
		nodes = append(nodes, Node{fmt.Sprint("storage:", i), []steps.Mark{
			{Step: steps.Computing, Key: 5 * ms, At: 90 * ms},
			{Step: steps.Computing, Key: ms, At: 102 * ms},
			{Step: steps.Writing, Key: uint64(end - 101*ms), At: end},
			{Step: steps.Stored, Key: batch, At: end},
			{Step: steps.Stored, Key: batch, At: end + 50*ms}, // a receipt that was asked for again
		}})
	}
	require.Equal(t, []Phase{{
		Name: "receipts", WaitsFor: plans[1].waitsFor, Count: 1, Nodes: 10,
		Half: Span{8, 8}, Ninety: Span{12, 12}, Last: Span{13, 13},
		Spent: Shares{0.13, 0, 0.75, 0.13}, Late: Shares{0, 0, 1, 0}, OftenLast: "storage:9", LastShare: 1,
	}}, Of(nodes))
}
