package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/testing/bench/proc"
)

func (o *operator) awaitMetric(seat, name string) {
	o.eventually(seat+" has "+name, func() bool {
		value, _ := proc.Gauge(o.Context(), o.nodes[seat].AdminURL(), "harborline_"+name)
		return value > 0
	})
}

// empty gives a node an empty disk, and waits until it has caught up.
func (o *operator) empty(seat string) {
	o.nodes[seat].Kill()
	require.NoError(o, os.RemoveAll(o.nodes[seat].DataDir()))
	o.start(seat)
}

func TestANetworkGrowsUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("it adds a storage group and a gateway to a network of processes")
	}
	o := newOperator(t)
	c := o.dial(filepath.Join(LocalDir, layout.GenesisFile), client.Options{})
	stop := o.load(c)

	group := o.keygen(false) + o.keygen(false) + o.keygen(false)
	o.run(exitRefused, "member add-group"+group+byTwoAdmins, "needs 4 nodes or more")
	o.run(0, "member add-group"+group+o.keygen(false)+" --key ann --out next.change", "a new storage group of")
	o.run(0, "member sign next.change --key ben")
	o.run(0, "member submit next.change")
	o.awaitStatus(0, "Storage group 1 takes no batches yet")
	o.run(exitRefused, "member use-groups"+byTwoAdmins, "3 nodes of storage group 1 must be up")
	o.run(exitBadInput, "member use-groups 2"+byTwoAdmins, "a number from 0 to 1")
	for seat := 6; seat < 10; seat++ {
		o.start(fmt.Sprint("storage:", seat))
	}
	o.change("member use-groups" + byTwoAdmins)
	o.change("member add gateway" + o.keygen(true) + byTwoAdmins)
	o.start("gateway:2")
	o.change("member use-groups 1" + byTwoAdmins)
	o.awaitMetric("storage:6", "storage_receipts_total")
	o.empty("storage:6")
	o.awaitMetric("storage:6", "storage_repaired_batches_total")
	outcomes := stop()

	// An executor without a peer has only the two groups to go by.
	o.empty("executor:right:0")
	snapshot, err := c.Read(t.Context(), client.ReadOptions{},
		client.Query{Chain: "right", Name: bank.QueryBalance, Args: bank.Holder{Account: o.payer.Public()}})
	require.NoError(t, err)
	var answer bank.Balance
	require.NoError(t, snapshot.Readings[0].Decode(&answer))
	require.EqualValues(t, startingFunds+len(outcomes), answer.Balance)
	o.run(0, "audit")
	o.awaitStatus(0, "is healthy", "storage group 1")

	for seat := range 5 {
		o.nodes[fmt.Sprint("storage:", seat)].Kill()
	}
	o.awaitStatus(exitUnavailable, "that group's batches cannot be read")
}
