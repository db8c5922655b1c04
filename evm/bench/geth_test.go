package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/tools/localnet"
)

// startGeth returns the address of a development node with this chain's first accounts.
func startGeth(b *testing.B, c *chain, period int) string {
	geth, dir := os.Getenv("GETH"), b.TempDir()
	dev := []string{"--dev", "--dev.gaslimit=4000000000"}
	var genesis, ours map[string]any
	require.NoError(b, json.Unmarshal(must(exec.CommandContext(b.Context(), geth, append(dev, "dumpgenesis")...).Output()), &genesis))
	require.NoError(b, json.Unmarshal(c.genesis, &ours))
	maps.Copy(genesis["alloc"].(map[string]any), ours["alloc"].(map[string]any))
	config := genesis["config"].(map[string]any)
	genesis["gasLimit"], config["chainId"] = "4000000000", c.options.ChainID
	delete(config, "bogotaTime") // which leaves Osaka, as on our chains
	file := filepath.Join(dir, "genesis.json")
	require.NoError(b, os.WriteFile(file, must(json.Marshal(genesis)), 0o644))
	require.NoError(b, exec.CommandContext(b.Context(), geth, "--datadir", dir, "init", file).Run())

	port := fmt.Sprint(must(localnet.FreePorts("127.0.0.1", 1)))
	node := exec.CommandContext(b.Context(), geth, append(dev, "--datadir", dir, fmt.Sprint("--dev.period=", period), "--ipcdisable", "--verbosity=1",
		"--http", "--http.port", port, "--ws", "--ws.port", port, "--cache=4096", "--miner.gaslimit=4000000000", "--miner.gasprice=1",
		"--txpool.globalslots=100000", "--txpool.globalqueue=100000", "--txpool.accountslots=10000", "--txpool.accountqueue=10000")...)
	node.Stderr = os.Stderr
	require.NoError(b, node.Start())
	b.Cleanup(func() { _ = node.Wait() })
	require.Eventually(b, func() bool {
		conn, err := net.Dial("tcp", "127.0.0.1:"+port)
		return err == nil && conn.Close() == nil
	}, time.Minute, retryPause)
	return "127.0.0.1:" + port
}

// BenchmarkGeth finds how many of the workload's swaps "geth --dev" mines in a second. It asks for no receipts and makes no reads, and
// lets each swap wait as long as it must. GETH names the program.
func BenchmarkGeth(b *testing.B) {
	if os.Getenv("GETH") == "" {
		b.Skip("GETH is not set")
	}
	for _, period := range []int{0, 1} {
		b.Run(fmt.Sprint("period=", period), func(b *testing.B) {
			if b.N == 1 {
				return
			}
			r, _ := newRun(b, 20_000, 1, b.N)
			c := r.chains[0]
			c.server, c.dollars = startGeth(b, c, period), []common.Address{dollar}
			require.NoError(b, r.transact(b.Context(), c, r.marketCalls(c)))
			r.planRows()
			var sockets [socketsPerServer]*socket
			for i := range sockets {
				sockets[i] = newSocket(c.server)
				go sockets[i].run(b.Context())
			}
			node := must(rpc.Dial("http://" + c.server))
			var block hexutil.Uint64
			require.NoError(b, node.Call(&block, "eth_blockNumber"))
			b.ResetTimer()
			for sent, mined, window := 0, 0, cmp.Or(period*20_000, 4000); mined < len(r.raw); {
				for ; sent < min(mined+window, len(r.raw)); sent++ {
					through := sockets[r.traffic.Plan(uint64(sent)).User%socketsPerServer]
					through.call("eth_sendRawTransaction", fmt.Appendf(nil, `"%#x"`, r.raw[sent]), func(*answer) {})
				}
				var count *hexutil.Uint64
				require.NoError(b, node.Call(&count, "eth_getBlockTransactionCountByNumber", block+1))
				if count == nil {
					time.Sleep(5 * time.Millisecond)
				} else {
					block, mined = block+1, mined+int(*count)
				}
			}
			b.StopTimer()
			b.ReportMetric(float64(len(r.raw))/b.Elapsed().Seconds(), "swaps/s")
			var receipts []answer
			require.NoError(b, node.Call(&receipts, "eth_getBlockReceipts", block))
			require.EqualValues(b, 1, receipts[0].Status)
		})
	}
}
