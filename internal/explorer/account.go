package explorer

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// Up to maxChainQueries of one chain are asked, so that no chain's description can make a search costly.
	maxChainQueries = 4
	accountRows     = 20
)

type account struct {
	Slot     uint64       `json:"slot"` // of the final readings
	Readings []readingRow `json:"readings"`
	// Skipped lists the chains that are behind or down, and would hold up a read of all at one slot.
	Skipped []string `json:"skipped,omitempty"`
	History history  `json:"history"`
}

type readingRow struct {
	Chain string `json:"chain"`
	Query string `json:"query"`
	Final string `json:"final"`
	// Provisional is set if unresolved or newer work gives another answer.
	Provisional string `json:"provisional,omitempty"`
}

// account asks each chain those of its queries that take an account and nothing else, and for a page of its history.
func (e *explorer) account(ctx context.Context, key sig.PublicKey, before mark) (*account, error) {
	status, err := e.source.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	chains, skipped := e.readable(status)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listed := make(chan history, 1)
	go func() { listed <- e.history(ctx, key, chains, before) }()
	shown, err := e.readings(ctx, key, chains)
	if err != nil {
		return nil, err
	}
	shown.Skipped, shown.History = skipped, <-listed
	return shown, nil
}

func (e *explorer) readings(ctx context.Context, key sig.PublicKey, chains []chainVersion) (*account, error) {
	shown := new(account)
	queries, err := e.descriptions.queries(ctx, e.source, chains, key)
	if err != nil || len(queries) == 0 {
		return shown, err
	}
	final, err := read(ctx, e.source, queries, false)
	if err != nil {
		return nil, err
	}
	provisional, err := read(ctx, e.source, queries, true)
	if err != nil {
		return nil, err
	}
	for i, query := range queries {
		row := readingRow{Chain: query.GetChain(), Query: query.GetName(), Final: textOf(&final[i])}
		if text := textOf(&provisional[i]); text != row.Final {
			row.Provisional = text
		}
		shown.Slot, shown.Readings = uint64(final[i].Slot), append(shown.Readings, row)
	}
	return shown, nil
}

func (e *explorer) readable(status *pb.StatusResponse) (chains []chainVersion, skipped []string) {
	answering := map[string]bool{}
	for _, node := range status.GetNodes() {
		answering[node.GetName()] = node.GetAnswering()
	}
	for i, chain := range status.GetChains() {
		id, up := wire.ChainID(i+1), 0
		for _, executor := range e.network.Executors(id).Nodes {
			if answering[e.network.Name(executor)] {
				up++
			}
		}
		if chain.GetLagging() || up < e.network.Executors(id).Quorum ||
			len(chains) == gateway.MaxQuestions/maxChainQueries {
			skipped = append(skipped, chain.GetName())
		} else {
			chains = append(chains,
				chainVersion{chain.GetName(), e.network.Chain(id).VersionAt(wire.Slot(status.GetSlot()))})
		}
	}
	return chains, skipped
}

func read(ctx context.Context, source Source, queries []*pb.Query, provisional bool) ([]wire.Reading, error) {
	reply, err := source.Read(ctx,
		&pb.ReadRequest{
			Queries: queries, State: &pb.ReadRequest_Provisional{Provisional: provisional}, CanonicalOnly: true,
		})
	readings := make([]wire.Reading, len(queries))
	for i, shown := range reply.GetReadings() {
		var signed wire.SignedReading
		err = errors.Join(err, codec.Decode(shown.GetSignedReading(), &signed))
		readings[i] = signed.Statement
	}
	return readings, err
}

func textOf(r *wire.Reading) string {
	if r.Reason.Cause != wire.Committed {
		return r.Reason.Name + ": " + r.Reason.Detail
	}
	return excerpt(r.Result)
}

type chainVersion struct {
	name    string
	version uint32
}

// accountQuery is a query whose one argument is an account.
type accountQuery struct{ name, argument string }

// descriptions remembers the account queries of each chain's present version.
type descriptions struct {
	mu      sync.Mutex
	byChain map[chainVersion][]accountQuery
}

func (d *descriptions) queries(
	ctx context.Context, source Source, chains []chainVersion, key sig.PublicKey,
) ([]*pb.Query, error) {
	d.mu.Lock()
	known := d.byChain // it is replaced, never changed
	d.mu.Unlock()
	next, questions := map[chainVersion][]accountQuery{}, []*pb.Query(nil)
	unknown := slices.DeleteFunc(slices.Clone(chains), func(chain chainVersion) (ok bool) {
		next[chain], ok = known[chain]
		return ok
	})
	for _, chain := range unknown {
		questions = append(questions, &pb.Query{Chain: chain.name, Name: app.DescribeQuery})
	}
	if len(unknown) > 0 {
		readings, err := read(ctx, source, questions, false)
		if err != nil {
			return nil, err
		}
		for i, chain := range unknown {
			next[chain] = accountQueries(readings[i].Result)
		}
		d.mu.Lock()
		d.byChain = next
		d.mu.Unlock()
	}
	var queries []*pb.Query
	for _, chain := range chains {
		for _, q := range next[chain] {
			args, _ := json.Marshal(map[string]sig.PublicKey{q.argument: key}) // a key always encodes
			queries = append(queries,
				&pb.Query{Chain: chain.name, Name: q.name, Arguments: &pb.Query_RawArgs{RawArgs: args}})
		}
	}
	return queries, nil
}

// accountQueries trusts nothing in a description, since a chain's owner wrote it.
func accountQueries(description []byte) (found []accountQuery) {
	var d app.Description
	if json.Unmarshal(description, &d) != nil {
		return nil
	}
	for _, query := range d.Queries {
		if query.Args == nil || len(query.Args.Properties) != 1 || len(found) == maxChainQueries {
			continue
		}
		for argument, schema := range query.Args.Properties {
			if schema != nil && schema.Format == "account" && max(len(query.Name), len(argument)) <= wire.MaxNameBytes {
				found = append(found, accountQuery{query.Name, argument})
			}
		}
	}
	return found
}
