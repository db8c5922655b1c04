package daemon

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogThatIsNotReadHoldsNobodyUpAndGoesOnLater(t *testing.T) {
	reader, pipe := io.Pipe()
	defer reader.Close()
	w := newLossyWriter(pipe)
	for i := range 3 * maxUnwrittenLines {
		fmt.Fprintln(w, i)
	}
	lines := bufio.NewScanner(reader)
	for i := range maxUnwrittenLines {
		require.True(t, lines.Scan())
		require.Equal(t, fmt.Sprint(i), lines.Text())
	}
	fmt.Fprintln(w, "later")
	for lines.Text() != "later" {
		require.True(t, lines.Scan())
	}
}
