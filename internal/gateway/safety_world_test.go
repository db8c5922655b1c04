package gateway_test

import (
	"encoding/binary"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/testing/sim"
)

// The bundled chains trust one another. Nobody trusts the third party's.
const paymentsID, pointsID, exchangeID, thirdID wire.ChainID = 1, 2, 3, 4

func userKey(n int) *sig.Key { return sig.NewKey(sig.Seed{0xee, byte(n), byte(n >> 8)}) }

const fundedUsers, firstBalance = 400, 1_000_000

// newBankWorld runs payments, points, an exchange and a third party's chain, on the production cores of all roles.
func newBankWorld(t *testing.T, edits ...func(*wire.Genesis)) *world {
	t.Helper()
	return newWorldOfBanks(t, []app.ChainID{paymentsID, pointsID, exchangeID}, edits...)
}

// newWorldOfBanks is newBankWorld with the chains that the banks trust.
func newWorldOfBanks(t *testing.T, trusted []app.ChainID, edits ...func(*wire.Genesis)) *world {
	t.Helper()
	var accounts []app.Account
	for n := range fundedUsers {
		accounts = append(accounts, userKey(n).Public())
	}
	programs, data := map[wire.ChainID]*app.Application{thirdID: counting()}, map[wire.ChainID][]byte{}
	for id, name := range map[wire.ChainID]string{paymentsID: "payments", pointsID: "points", exchangeID: "exchange"} {
		var err error
		programs[id], err = apps.Named(name)
		require.NoError(t, err)
		data[id], err = apps.Genesis(name, trusted, accounts, firstBalance)
		require.NoError(t, err)
	}
	shape := sim.SmallShape
	shape.Gateways, shape.Chains = 2, 4
	network := sim.NewNetwork(shape, append([]func(*wire.Genesis){func(g *wire.Genesis) {
		g.Params = wire.DefaultParams()
		for i := range g.Chains {
			id, c := wire.ChainID(i+1), &g.Chains[i]
			c.App, c.AppVersion, c.Genesis = programs[id].Name(), 1, wire.ChainGenesisDigest(data[id])
			c.Contended = apps.Contended(c.App)
		}
	}}, edits...)...)
	w := &world{World: sim.NewWorld(1, network), t: t}
	starts := map[wire.Role]node.Start{
		wire.RoleSequencer: sequencer.Start,
		wire.RoleStorage:   storage.Start,
		wire.RoleGateway:   func(cfg node.Config) (node.Core, error) { return gateway.New(cfg) },
		wire.RoleExecutor: func(cfg node.Config) (node.Core, error) {
			id := cfg.Self.Chain
			return executor.Start(cfg, programs[id], func() ([]byte, error) { return data[id], nil })
		},
	}
	for _, id := range network.Nodes() {
		require.NoError(t, w.Add(id, starts[id.Role]).Start())
	}
	w.awaitReady()
	return w
}

type bankLeg struct {
	chain  wire.ChainID
	method string
	args   any
}

func (w *world) bundle(key *sig.Key, decider wire.ChainID, messages []app.Message, legs ...bankLeg) *wire.Submission {
	w.salt++
	s := &wire.Submission{Header: wire.Header{
		Network: w.Network.ID, Expiry: wire.TimeOf(w.Now().Add(time.Minute)), Decider: decider, Messages: messages,
	}}
	binary.BigEndian.PutUint64(s.Header.Salt[:], w.salt)
	for _, l := range legs {
		args, err := json.Marshal(l.args)
		require.NoError(w.t, err)
		leg := wire.Leg{Signer: key.Public(), Method: l.method, Args: args}
		s.Legs, s.Header.Legs = append(s.Legs, leg), append(s.Header.Legs, wire.LegRef{Chain: l.chain, Digest: leg.Digest()})
	}
	for i := range s.Legs {
		s.Legs[i].Signature = key.Sign(s.Header.ID())
	}
	return s
}

// move sends an amount from the signer on one chain to an account on another.
func (w *world) move(key *sig.Key, to app.Account, from, into, decider wire.ChainID, amount uint64, more ...bankLeg,
) *wire.Submission {
	return w.bundle(key, decider, []app.Message{bank.Message(from, into, bank.Payment{To: to, Amount: amount})},
		append([]bankLeg{
			{from, bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: into, To: to, Amount: amount}}}},
			{into, bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: from, To: to, Amount: amount}}}},
		}, more...)...)
}

func (w *world) balance(chain wire.ChainID, account app.Account) uint64 {
	w.t.Helper()
	args, _ := json.Marshal(bank.Holder{Account: account})
	req := gateway.ReadRequest{Questions: []gateway.Question{
		{Chain: chain, Question: wire.Question{Query: bank.QueryBalance, Args: args}},
	}}
	reply, no := ask(w, 1, func(g *gateway.Gateway, done func(*gateway.ReadReply, *refusal.Error)) { g.Read(req, done) })
	require.Nil(w.t, no)
	var b bank.Balance
	require.NoError(w.t, json.Unmarshal(reply.Readings[0].Statement.Result, &b))
	return b.Balance
}
