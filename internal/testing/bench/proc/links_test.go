package proc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBytesAreCountedBetweenTheTwoEndsOfEachConnection(t *testing.T) {
	const text = `0      0      127.0.0.1:39864 127.0.0.1:30975 users:(("harborline",pid=7,fd=15))
	 cubic wscale:10,10 cwnd:10 bytes_sent:1244 bytes_acked:1245 bytes_received:851
0      12     127.0.0.1:30975 127.0.0.1:39864 users:(("harborline",pid=8,fd=3))
	 cubic wscale:10,10 cwnd:10 bytes_received:1244
0      0      127.0.0.1:39866 127.0.0.1:30975 users:(("harborline",pid=7,fd=16))
	 cubic bytes_acked:5
0      0      127.0.0.1:30975 127.0.0.1:39866 users:(("harborline",pid=8,fd=4))
	 cubic bytes_acked:30
0      0      127.0.0.1:40000 127.0.0.1:22 users:(("other",pid=9,fd=4))
	 cubic bytes_acked:99
`
	require.Equal(t, map[Pair]int64{{7, 8}: 1250, {8, 7}: 30}, sentBetween(text))
}
