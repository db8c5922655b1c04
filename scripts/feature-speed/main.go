// Command feature-speed times accounts, passes, assets, ordered tables and scheduled calls through both clients, on small and large inputs.
// It starts a whole network. Run it from the repository's root, after "npx tsc" in clients/typescript.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/executor"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet"
)

const tries = 21

func main() {
	if len(os.Args) > 1 && os.Args[1] == "node" && strings.HasPrefix(filepath.Base(os.Args[len(os.Args)-1]), "executor") {
		executor.Main(newShop())
	}
	roles.RunIfChild()
	dir := must(os.MkdirTemp("", "feature-speed-"))
	defer os.RemoveAll(dir)
	net := start(filepath.Join(dir, "network"))
	defer net.Kill()
	c := must(client.New(net.Network, client.Options{}))
	defer c.Close()

	mint := bank.Mint{Asset: "usd@1", To: owner.Public(), Amount: 1 << 40}
	for _, legs := range [][]client.Leg{call("small", bank.CallAssetMint, mint), grants(31, "small")} {
		check(request{Signer: owner.Public(), Legs: legs}.send(c))
	}
	all := requests(must(client.IssuePass(net.Network, sponsor, client.PassTerms{
		Chain: "sponsored", Signer: owner.Public(), Expiry: time.Now().Add(time.Hour), Calls: 1 << 20, Bytes: 1 << 30, Period: time.Hour,
	})))
	fmt.Printf("medians of %d, in ms\tGo\tNode\n", tries)
	inGo := make([]time.Duration, len(all))
	for i, r := range all {
		inGo[i] = r.median(c)
	}
	for i, inNode := range timeInNode(net.GenesisPath, all) {
		fmt.Printf("%s\t%.1f\t%.1f\n", all[i].Name, inGo[i].Seconds()*1000, inNode)
	}
}

func start(dir string) *localnet.Net {
	var list []layout.Chain
	for _, chain := range chains {
		g := bank.Genesis{
			Accounts: []client.PublicKey{owner.Public(), wallet.Signer(), passkey.Signer()}, Balance: 1 << 40,
			Assets: []bank.FirstAsset{{Symbol: "usd", Issuer: owner.Public()}}, App: fmt.Append(nil, chain.offers),
		}
		list = append(list, layout.Chain{Name: chain.name, App: "shop", AppVersion: 1, Genesis: must(g.Encode())})
	}
	list[len(list)-1].Sponsors = []client.PublicKey{sponsor.Public()}
	net := must(localnet.Create(dir, must(localnet.Shape{Sequencers: 7, Storage: 12, Gateways: 1, Executors: 3}.Scratch("shops", list))))
	check(net.Start())
	check(net.WaitReady(context.Background()))
	return net
}

func (r request) median(c *client.Client) time.Duration {
	var times []time.Duration
	for range tries {
		began, group := time.Now(), new(errgroup.Group)
		for range max(r.AtOnce, 1) {
			group.Go(func() error { return r.send(c) })
		}
		check(group.Wait())
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	return times[tries/2]
}

func (r request) send(c *client.Client) error {
	if r.Query != nil {
		return must(c.Read(context.Background(), client.ReadOptions{}, *r.Query)).Readings[0].Decode(new(any))
	}
	outcome, err := c.Submit(context.Background(), r.sign(c))
	if err == nil && !outcome.Committed() {
		return fmt.Errorf("%s: %+v", r.Name, outcome.Reason)
	}
	return err
}

func (r request) sign(c *client.Client) *client.Submission {
	draft := client.Draft{Legs: slices.Clone(r.Legs), Passes: r.Passes}
	for i := range draft.Legs {
		draft.Legs[i].Signer = r.Signer
	}
	keys := slices.DeleteFunc([]*client.Key{owner, session}, func(k *client.Key) bool { return k.Public() != r.Signer })
	if r.AtOnce > 0 {
		s, _, err := c.Prepare(context.Background(), draft, keys...)
		return must(s, err)
	}
	s := must(client.Build(c.Network(), draft, keys...))
	switch r.Signer {
	case wallet.Signer():
		var body wire.Submission
		check(codec.Decode(s.Bytes(), &body))
		check(s.AddEthereumSignature(r.Signer, wallet.SignRaw(body.Header.DigestToSign(s.ID(), &body.Legs[0]))))
	case passkey.Signer():
		a := passkey.Assert(s.ID())
		check(s.AddPasskeySignature(client.PasskeyAssertion{
			PublicKey: passkey.PublicKey(), AuthenticatorData: a.AuthenticatorData, ClientDataJSON: a.ClientData, Signature: passkey.SignRaw(a),
		}))
	}
	return s
}

func timeInNode(genesisPath string, all []request) (medians []float64) {
	node := exec.Command("node", "clients/typescript/dist/test/speed/features.js", genesisPath, fmt.Sprint(tries))
	node.Stdin, node.Stderr = bytes.NewReader(must(json.Marshal(all))), os.Stderr
	check(json.Unmarshal(must(node.Output()), &medians))
	return medians
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
