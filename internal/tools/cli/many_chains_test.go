package cli

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet"
)

func TestANetworkOfTwoChainsGrowsTo400UnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("it registers 398 chains on a network of processes")
	}
	o := newOperator(t)
	c := o.dial(filepath.Join(LocalDir, layout.GenesisFile), client.Options{})
	stop := o.load(c)
	nobody, err := net.Listen("tcp", "127.0.0.1:0") // the address of the executors that never start
	require.NoError(t, err)
	defer nobody.Close()
	var admins []*sig.Key
	for _, name := range []string{"ann", "ben"} {
		key, err := layout.ReadKey(LocalKeyPath(LocalDir, name))
		require.NoError(t, err)
		admins = append(admins, key)
	}
	register := func(name string, executor wire.Member) error {
		change := &client.SignedChange{Change: client.Change{
			Expiry: wire.TimeOf(time.Now().Add(time.Minute)), Chain: *c.Network().Chain(1),
		}}
		chain := &change.Change.Chain
		chain.Name, chain.Owner, chain.Executors = name, admins[0].Public(), []wire.Member{executor}
		for _, key := range admins {
			change.Approve(c.Network(), key)
		}
		_, err := c.ChangeRegistry(t.Context(), change)
		return err
	}
	var registering errgroup.Group
	registering.SetLimit(8)
	for i := range 397 {
		registering.Go(func() error {
			return register(fmt.Sprint("idle-", i), wire.Member{Key: wire.GenerateNodeKey(false).Public(), Address: nobody.Addr().String()})
		})
	}
	require.NoError(t, registering.Wait())

	data, _ := layout.FindChainGenesis(LocalDir, c.Network(), 1)
	executor, err := layout.CreateExecutor(LocalDir, c.Network(), "last", fmt.Sprint("127.0.0.1:", o.freePort()), data)
	require.NoError(t, err)
	require.NoError(t, register("last", executor))
	node, err := localnet.OpenNode(LocalDir, c.Network(), c.Network().Executors(400).Nodes[0])
	require.NoError(t, err)
	t.Cleanup(node.Kill)
	require.NoError(t, node.Start())
	o.eventually("the last chain runs", func() bool { return node.Ready(t.Context()) })

	for gateway := range c.Network().Gateways().Size() { // Refresh takes the word of one that is up to a second behind
		o.eventually("every gateway has the slot that registered the chain", func() bool {
			slot, err := c.Refresh(t.Context(), client.Via(gateway))
			return err == nil && slot > c.Network().Registered(400)
		})
	}
	for _, only := range [][]string{nil, {"left", "last"}} {
		late := o.dial(filepath.Join(LocalDir, layout.GenesisFile), client.Options{Chains: only})
		_, err = late.Refresh(t.Context())
		require.NoError(t, err)
		require.Len(t, late.Network().Amendments(), map[bool]int{true: 401, false: 4}[only == nil]) // with the three switches of the rules
		payment := bank.Payment{To: o.payer.Public(), Amount: 1}
		s, err := client.Build(late.Network(), client.Draft{Legs: []client.Leg{
			{Chain: "left", Method: bank.CallTransfer, Args: payment}, {Chain: "last", Method: bank.CallTransfer, Args: payment},
		}}, o.payer)
		require.NoError(t, err)
		outcome, err := late.Submit(t.Context(), s)
		require.NoError(t, err)
		require.True(t, outcome.Committed(), outcome.Reason)
	}
	require.NotEmpty(t, stop())
}
