package localnettest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"

	"harborline.example/harborline/internal/tools/localnet"
)

// Ports returns the first of a hundred free ports on 127.0.0.1, which no other test gets until this one ends. A node
// may start late, or be down for a while, so a port that is free may still be somebody's.
func Ports(t testing.TB) int {
	const host, count, blocks = "127.0.0.1", 100, 190 // below the ports of outgoing connections
	for _, block := range rand.Perm(blocks) {
		first := 10_000 + block*(count+1)
		// Whoever listens on the port after a block has that block, in any process.
		claim, err := net.Listen("tcp", fmt.Sprint(host, ":", first+count))
		if err != nil {
			continue
		}
		if localnet.PortsFree(host, first, count) {
			t.Cleanup(func() { claim.Close() })
			return first
		}
		claim.Close()
	}
	t.Fatal("found no run of free ports on loopback")
	return 0
}
