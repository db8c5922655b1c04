package archive_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/archive"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

// changing gives other bytes each time that it is read, as if they were damaged on the way.
type changing struct{ reads byte }

func (c *changing) ReadAt(p []byte, _ int64) (int, error) {
	c.reads++
	return copy(p, bytes.Repeat([]byte{c.reads}, len(p))), nil
}

func TestTheServerChecksAnUploadsChecksum(t *testing.T) {
	t.Parallel()
	s, _ := archive.StartServer(t, localnettest.Ports(t))
	err := open(t.Context(), t, s).Put("log/1", io.NewSectionReader(new(changing), 0, 1000))
	require.ErrorContains(t, err, "Digest")
}
