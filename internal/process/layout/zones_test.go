package layout_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// inZones has two chains, and two hosts in each zone. It lists no node's host.
func inZones(keys string, zones int) string {
	text := "name = 'test'\n" + keys + "\n"
	for zone := range zones {
		text += fmt.Sprintf("[[zone]]\nname = 'z%d'\nhosts = ['a.z%[1]d', 'b.z%[1]d']\n", zone)
	}
	for _, name := range []string{"left", "right"} {
		text += fmt.Sprintf("[[chain]]\nname = %q\napp = 'payments'\ngenesis = 'pay.genesis'\n", name)
	}
	return text
}

func TestEachCommitteeIsSpreadEvenlyOverZonesAndHosts(t *testing.T) {
	for zones := 2; zones <= 4; zones++ {
		nodes, n, err := create(t, inZones("storage_groups = 2\ncounts = { sequencers = 9 }", zones))
		require.NoError(t, err)
		require.Equal(t, wire.CommonGenesisVersion, n.Genesis.Version, "zones alone need no newer clients")
		require.Equal(t, []int{9, 24, zones}, []int{n.Sequencers().Size(), n.Storage().Size(), n.Gateways().Size()})
		for _, c := range []*wire.Committee{n.Sequencers(), n.Group(0), n.Group(1), n.Gateways(), n.Executors(1), n.Executors(2)} {
			inZone, onHost := map[string]int{}, map[string]int{}
			for i, id := range c.Nodes {
				settings, err := layout.ReadSettings(layout.NodeDir(filepath.Dir(nodes), n, id))
				require.NoError(t, err)
				host, _, _ := strings.Cut(c.Members[i].Address, ":")
				require.Equal(t, host[2:], settings.Zone)
				inZone[settings.Zone]++
				onHost[host]++
				require.LessOrEqual(t, inZone[settings.Zone], (c.Size()+zones-1)/zones, n.Name(id))
				require.LessOrEqual(t, onHost[host], (c.Size()+2*zones-1)/(2*zones), n.Name(id))
			}
		}
	}
}

func TestWrongZonesAndQuorumsAreExplained(t *testing.T) {
	edited := func(old, replacement string) string { return strings.Replace(inZones("", 3), old, replacement, 1) }
	for want, text := range map[string]string{
		`sequencers: elsewhere is in no zone`:         inZones("sequencers = ['a.z0', 'elsewhere']", 3),
		`either a count or a list`:                    inZones("storage = ['a.z0']\ncounts = { storage = 4 }", 3),
		`counts: add a [[zone]] table`:                inZones("counts = { storage = 4 }", 0),
		`"z 1" is not a zone's name`:                  edited("'z1'", "'z 1'"),
		`an earlier zone has it`:                      edited("'z1'", "'z0'"),
		`the host a.z0 is listed twice`:               edited("'a.z1'", "'a.z0'"),
		`"a:1" is not a host`:                         edited("'a.z1'", "'a:1'"),
		`hosts: list at least one`:                    edited("'a.z1', 'b.z1'", ""),
		`of 7 nodes must be from 4 to 7, not 3`:       inZones("sequencer_quorum = 3", 3),
		`storage_liars: with a quorum of 8 of 12`:     inZones("storage_quorum = 8\nstorage_liars = 4", 3),
		`quorum of 5 of 7 nodes, 0 to 2 may lie, not`: inZones("sequencer_liars = 3", 3),
	} {
		_, _, err := create(t, text)
		require.ErrorContains(t, err, want)
	}
}
