package cli

import (
	"encoding/json"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// offlineAdmin has the key ann, the genesis files real.json and drill.json, and a lossless plan of the real network.
type offlineAdmin struct {
	*user
	network *wire.Network
	plan    *wire.Recovery
}

func newOfflineAdmin(t *testing.T) *offlineAdmin {
	a := &offlineAdmin{user: newUser(t)}
	a.run(0, "keys new ann")
	var ann sig.PublicKey
	require.NoError(t, ann.UnmarshalText([]byte(strings.TrimSpace(a.run(0, "keys show ann")))))
	a.network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1}, func(g *wire.Genesis) {
		g.Admins = wire.Admins{Keys: []sig.PublicKey{ann}, Threshold: 1}
	})
	a.writeJSON("real.json", a.network.Genesis)
	drill, err := layout.DrillGenesis(a.network)
	require.NoError(t, err)
	a.write("drill.json", string(drill))

	final := wire.FinalHeader{Header: wire.BlockHeader{Slot: 9, View: 9, Registry: a.network.Registry()}}
	digest := wire.Ballot{Kind: wire.Finalize, View: 9, Block: final.Header.Hash()}.Digest(a.network)
	for _, id := range a.network.Sequencers().Nodes[:3] {
		final.Finality.Votes = append(final.Finality.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	a.plan, err = a.network.PlanRecovery(wire.Era{Kept: wire.LogEnd{Final: final}, Time: wire.TimeOf(time.Now()), Lossless: true}, nil)
	require.NoError(t, err)
	return a
}

func (a *offlineAdmin) writeJSON(path string, value any) string {
	text, err := json.Marshal(value)
	require.NoError(a, err)
	a.write(path, string(text))
	return string(text)
}

func (a *offlineAdmin) file(edit func(*wire.Recovery)) recoveryFile {
	r := *a.plan
	edit(&r)
	return recoveryFile{Version: recoveryFileVersion, Network: a.network.ID, Recovery: codec.Encode(&r)}
}

// sign requires that a file changes just if the command succeeds.
func (a *offlineAdmin) sign(want int, file recoveryFile, genesis string, texts ...string) {
	a.Helper()
	before := a.writeJSON("plan", file)
	a.run(want, "recover sign plan --key ann --genesis "+genesis, texts...)
	after, err := os.ReadFile("plan")
	require.NoError(a, err)
	require.Equal(a, want == 0, before != string(after))
}

func TestADrillsGenesisSignsOnlyADrillsRecovery(t *testing.T) {
	a := newOfflineAdmin(t)
	live, drill := a.file(func(*wire.Recovery) {}), a.file(func(r *wire.Recovery) { r.Era.Drill = true })
	a.sign(exitBadInput, live, "drill.json", "do not mix")
	a.sign(exitBadInput, drill, "real.json", "do not mix")
	a.sign(0, live, "real.json", "of the real network", "That is enough")
	a.sign(0, drill, "drill.json", "of a drill", "That is enough")
}

func TestNobodySignsAnEditedRecoveryUnawares(t *testing.T) {
	a := newOfflineAdmin(t)
	a.sign(exitRefused, a.file(func(r *wire.Recovery) { r.Era.Time = math.MaxUint64 }), "real.json", "in the future")
	a.sign(exitRefused, a.file(func(r *wire.Recovery) { r.Era.Time = r.Era.Time.Add(24 * time.Hour) }), "real.json", "in the future")
	a.sign(exitBadInput, a.file(func(r *wire.Recovery) { r.Era.LostUntil = math.MaxUint64 }), "real.json", "damaged")
	a.sign(exitBadInput, a.file(func(r *wire.Recovery) {
		r.Approve(a.network, sim.AdminKey)
		r.Era.Nonce[0]++
	}), "real.json", "does not hold")
	file := a.file(func(*wire.Recovery) {})
	file.Registry = []byte{1}
	a.sign(exitBadInput, file, "real.json", "damaged")
}

func TestEachSignerSeesTheWarningsOfThePlansSurvey(t *testing.T) {
	a := newOfflineAdmin(t)
	file := a.file(func(*wire.Recovery) {})
	file.Warnings = []string{"Too few nodes answer."}
	a.sign(0, file, "real.json", file.Warnings...)
	a.run(0, "recover sign plan --genesis real.json", file.Warnings...)
}
