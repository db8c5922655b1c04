package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/protocol/wire"
)

// bundlesAPI lets a wallet that knows only JSON-RPC send bundles, whose legs may be on any chains of the network.
type bundlesAPI struct {
	chain   *chain
	dryRuns *dryRuns
}

type chainView struct {
	Name   string         `json:"name"`
	Number client.ChainID `json:"number"`
	App    string         `json:"app"`
	EVMID  uint64         `json:"evmId,omitempty"`
}

// Chains lists those of the network.
func (a bundlesAPI) Chains() (chains []chainView) {
	n := a.chain.client.Network()
	for id := client.ChainID(1); n.HasChain(id); id++ {
		c := n.Chain(id)
		chains = append(chains, chainView{c.Name, id, c.App, n.EVMID(id)})
	}
	return chains
}

// Coin tells of the chain that the native coin is tied to.
func (a bundlesAPI) Coin() (object, error) {
	n, coin := a.chain.client.Network(), a.chain.config.Coin
	if !n.HasChain(coin.Chain) {
		return nil, errors.New("this chain's coin is tied to no other")
	}
	tie := object{"chain": n.Chain(coin.Chain).Name, "number": coin.Chain, "weiPerUnit": coin.WeiPerUnit}
	if coin.Asset != "" {
		tie["asset"] = coin.Asset
	}
	return tie, nil
}

type bundleArgs struct {
	From    common.Address
	Legs    []legArgs
	Amounts []struct {
		Name, Setter string
		Min, Max     math.HexOrDecimal64
	}
	Decider string
	Passes  []client.Pass
}

type legArgs struct {
	Chain, Method string
	Args          string // JSON, which as a string keeps its large numbers
	Account       client.PublicKey
	Memo          hexutil.Bytes
	Then          []struct{ Method, Args string }
}

// UnmarshalJSON refuses an unknown field at any depth, since the bundle would commit without it.
func (b *bundleArgs) UnmarshalJSON(text []byte) error {
	type plain bundleArgs
	return decodeStrictly(text, (*plain)(b))
}

func (a bundlesAPI) legOf(given legArgs, signer client.PublicKey) (client.Leg, error) {
	leg := client.Leg{
		Chain: given.Chain, Method: given.Method, Args: []byte(given.Args), Signer: signer, Account: given.Account, Memo: given.Memo,
	}
	for _, call := range given.Then {
		if a.hasCalls(leg.Chain, leg.Method) || a.hasCalls(leg.Chain, call.Method) {
			return leg, fmt.Errorf("the leg on %s must have all its EVM calls in the arguments of its only call", leg.Chain)
		}
		leg.Then = append(leg.Then, client.Call{Method: call.Method, Args: []byte(call.Args)})
	}
	return leg, nil
}

type preparedBundle struct {
	Submission hexutil.Bytes   `json:"submission"`
	TypedData  json.RawMessage `json:"typedData"`
}

// PrepareBundle completes a bundle by a dry run, which finds its messages and the gas of the calls that state none.
func (a bundlesAPI) PrepareBundle(ctx context.Context, args bundleArgs) (*preparedBundle, error) {
	signer := client.EthereumSigner(args.From)
	draft := client.Draft{Decider: cmp.Or(args.Decider, defaultDecider(&args)), Passes: args.Passes}
	for _, amount := range args.Amounts {
		draft.Amounts = append(draft.Amounts,
			client.Amount{Name: amount.Name, Setter: amount.Setter, Min: uint64(amount.Min), Max: uint64(amount.Max)})
	}
	var estimates []*estimate
	for i, given := range args.Legs {
		leg, err := a.legOf(given, signer)
		if err != nil {
			return nil, err
		}
		draft.Legs = append(draft.Legs, leg)
		if a.hasCalls(leg.Chain, leg.Method) {
			e, err := newEstimate(i, given.Args)
			if err != nil {
				return nil, fmt.Errorf("the leg on %s: %w", leg.Chain, err)
			}
			draft.Legs[i].Args, estimates = &e.leg, append(estimates, e)
		}
	}
	s, run, err := prepareWithGas(estimates, func() (*client.Submission, *client.DryRun, error) { return a.prepare(ctx, draft) })
	if client.CodeOf(err) == client.CodeWouldAbort {
		at := run.Failure()
		reason := reasonView{draft.Legs[at].Chain, client.Failed.String(), run.Legs[at].Code, run.Legs[at].Detail}
		return nil, &jsonrpc.Error{Code: codeReverted, Message: err.Error(), Data: reason}
	} else if err != nil {
		return nil, err
	}
	typed, err := s.ForOthers().TypedData(signer) // anyone may ask, for any signer
	return &preparedBundle{s.Bytes(), typed}, err
}

// prepare is the client's, in the caller's turn.
func (a bundlesAPI) prepare(ctx context.Context, draft client.Draft) (s *client.Submission, run *client.DryRun, err error) {
	c := a.chain.client
	given, err := client.Build(c.Network(), draft)
	if err != nil {
		return nil, nil, err
	}
	err = a.dryRuns.runOf(ctx, c.Network(), given, func() (_ *client.DryRun, err error) {
		s, run, err = c.Prepare(ctx, draft)
		return run, err
	})
	return s, run, err
}

// defaultDecider is the leg that sets the first amount, or else the last one. That is where a swap usually is.
func defaultDecider(args *bundleArgs) string {
	switch {
	case len(args.Legs) < 2:
		return ""
	case len(args.Amounts) > 0:
		return args.Amounts[0].Setter
	}
	return args.Legs[len(args.Legs)-1].Chain
}

func (a bundlesAPI) hasCalls(chain, method string) bool {
	if method != record.MethodCalls {
		return false
	}
	n := a.chain.client.Network()
	id, listed := n.ChainNamed(chain)
	return listed && n.Chain(id).App == machine.Name
}

type reasonView struct {
	Chain  string `json:"chain,omitempty"`
	Cause  string `json:"cause"`
	Code   string `json:"code"` // the application's, or else the cause
	Detail string `json:"detail,omitempty"`
}

type bundleOutcome struct {
	ID        common.Hash               `json:"id"`
	Committed bool                      `json:"committed"`
	Slot      hexutil.Uint64            `json:"slot"`
	Reason    *reasonView               `json:"reason,omitempty"`
	Amounts   map[string]hexutil.Uint64 `json:"amounts"`
	Legs      []legOutcome              `json:"legs"`
}

type legOutcome struct {
	Chain        string          `json:"chain"`
	FromLog      bool            `json:"fromLog,omitempty"` // so its result, its transactions and the amounts that it has set are unknown
	Result       json.RawMessage `json:"result,omitempty"`
	Transactions []common.Hash   `json:"transactions,omitempty"` // as which an EVM leg's calls appear in its chain's blocks
	FailedThen   []int           `json:"failedThen,omitempty"`   // the positions of those in Then that failed or were left out
}

// takeCalls takes the result of an EVM leg.
func (l *legOutcome) takeCalls(result []byte, id client.ID, rules wire.Rules) (err error) {
	var calls record.LegResult
	if err := json.Unmarshal(result, &calls); err != nil {
		return err
	}
	for i, call := range calls.Then {
		if call.Failed {
			l.FailedThen = append(l.FailedThen, i)
		}
	}
	l.Transactions, err = hashesOf(result, id, rules)
	return err
}

// codeDeclined is EIP-1474's code for a rejected transaction. Its data is the client's code.
const codeDeclined = -32003

// SendBundle adds a wallet's signature to a prepared bundle, and waits for its verified outcome. To call it again is safe.
func (a bundlesAPI) SendBundle(ctx context.Context, submission, signature hexutil.Bytes) (*bundleOutcome, error) {
	s, err := client.ParseSubmission(a.chain.client.Network(), submission)
	if err != nil {
		return nil, err
	}
	unsigned := s.Unsigned()
	if len(unsigned) != 1 {
		return nil, errors.New("the bundle must lack just one signer's signature")
	}
	atStake, err := stakeOf(a.chain.client.Network(), submission)
	if err != nil {
		return nil, err
	}
	o, err := a.chain.failures.limit(ctx, jsonrpc.CallerOf(ctx), atStake, func() (*client.Outcome, error) {
		if err := s.AddEthereumSignature(unsigned[0], signature); err != nil {
			return nil, err
		}
		return a.chain.submitBundle(ctx, a.dryRuns, s.ForOthers(), unsigned[0])
	})
	if client.IsDeclined(err) || client.CodeOf(err) == client.CodeExpired {
		return nil, &jsonrpc.Error{Code: codeDeclined, Message: err.Error(), Data: client.CodeOf(err)}
	} else if err != nil {
		return nil, err
	}
	return a.viewOutcome(o)
}

func (a bundlesAPI) viewOutcome(o *client.Outcome) (*bundleOutcome, error) {
	view := &bundleOutcome{
		ID: common.Hash(o.ID), Committed: o.Committed(), Slot: hexutil.Uint64(o.Slot), Amounts: map[string]hexutil.Uint64{}, Legs: []legOutcome{},
	}
	if !o.Committed() {
		view.Reason = &reasonView{o.Culprit, o.Reason.Cause.String(), cmp.Or(o.Reason.Name, o.Reason.Cause.String()), o.Reason.Detail}
		return view, nil
	}
	for _, leg := range o.Legs {
		out := legOutcome{Chain: leg.Chain, FromLog: leg.FromLog}
		if !leg.FromLog && a.hasCalls(leg.Chain, leg.Method) {
			n := a.chain.client.Network()
			id, _ := n.ChainNamed(leg.Chain)
			// A chain that has upgraded before this server may give its calls other hashes, so they are left out.
			if err := out.takeCalls(leg.Result, o.ID, n.ChainRulesAt(id, leg.Slot)); err != nil && !errors.Is(err, wire.ErrNewerRules) {
				return nil, fmt.Errorf("bundle %s has committed, but its result on %s is malformed: %w", o.ID, leg.Chain, err)
			}
		} else if json.Valid(leg.Result) {
			out.Result = leg.Result
		}
		for _, event := range leg.Events {
			var amount app.AmountValue
			if event.Name == app.AmountEvent && json.Unmarshal(event.Data, &amount) == nil {
				view.Amounts[amount.Name] = hexutil.Uint64(amount.Value)
			}
		}
		view.Legs = append(view.Legs, out)
	}
	return view, nil
}

func hashesOf(result []byte, id client.ID, rules wire.Rules) (hashes []common.Hash, _ error) {
	records, err := record.Of(record.MethodCalls, result)
	if err != nil {
		return nil, err
	}
	for i := range records {
		if records[i].Tx == nil {
			continue
		}
		tx, err := records.Transaction(i, record.MethodCalls, id, rules)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, tx.Hash())
	}
	return hashes, nil
}
