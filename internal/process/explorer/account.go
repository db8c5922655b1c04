package explorer

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// Up to maxChainQueries of one chain are asked, so that no chain's description can make a search costly.
	maxChainQueries = 4
	accountRows     = 20
	// chainWait is how long a chain may take before the page goes without it.
	chainWait = 3 * time.Second
	// extraWait bounds a search whose findings are kept, so that the page's next refresh goes on with it.
	extraWait = time.Second
)

type account struct {
	Slot     uint64       `json:"slot"` // of the final readings
	Readings []readingRow `json:"readings"`
	// Skipped lists the chains that are behind or down, or did not answer.
	Skipped []string `json:"skipped,omitempty"`
	// Searching lists the chains whose history has yet to be searched whole for the account's assets.
	Searching []string `json:"searching,omitempty"`
	// TooMany lists the chains on which it has had more than maxChainAssets.
	TooMany []string `json:"too_many,omitempty"`
	History history  `json:"history"`
}

// chainReadings is one chain's part of an account.
type chainReadings struct {
	rows               []readingRow
	searching, tooMany bool
}

type readingRow struct {
	Chain string `json:"chain"`
	Query string `json:"query"`
	Asset string `json:"asset,omitempty"`
	Final string `json:"final"`
	// Provisional is set if unresolved or newer work gives another answer.
	Provisional string `json:"provisional,omitempty"`
}

// account asks each chain those of its queries that take just an account or also an asset, and for a page of its history.
// That is of all chains, unless only names one.
func (e *explorer) account(ctx context.Context, key sig.PublicKey, only string, before bookmark) (*account, error) {
	status, err := e.source.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	chains, skipped := e.readable(status)
	ctx, cancel := context.WithTimeout(ctx, chainWait)
	defer cancel()
	shown := &account{Slot: status.GetSlot(), Skipped: skipped}
	parts, errs := make([]chainReadings, len(chains)), make([]error, len(chains))
	var asking sync.WaitGroup
	for i, chain := range chains { // each apart, so that one that fails takes nothing from the others
		asking.Go(func() { parts[i], errs[i] = e.readings(ctx, key, chain, shown.Slot) })
	}
	if only != "" {
		shown.History = e.history(ctx, key, []chainVersion{{name: only}}, before)
	} else {
		shown.History = e.history(ctx, key, chains, before, skipped...)
	}
	asking.Wait()
	for i, chain := range chains {
		if shown.Readings = append(shown.Readings, parts[i].rows...); errs[i] != nil {
			shown.Skipped = append(shown.Skipped, chain.name)
		} else if parts[i].tooMany {
			shown.TooMany = append(shown.TooMany, chain.name)
		} else if parts[i].searching {
			shown.Searching = append(shown.Searching, chain.name)
		}
	}
	return shown, nil
}

func (e *explorer) readings(
	ctx context.Context, key sig.PublicKey, chain chainVersion, slot uint64,
) (chainReadings, error) {
	shown, queries, err := e.questions(ctx, key, chain)
	if err != nil || len(queries) == 0 {
		return shown, err
	}
	final, err := read(ctx, e.source, &pb.ReadRequest{Queries: queries, State: &pb.ReadRequest_ExactlySlot{ExactlySlot: slot}})
	if err != nil {
		return chainReadings{}, err
	}
	provisional, err := read(ctx, e.source, &pb.ReadRequest{Queries: queries, State: &pb.ReadRequest_Provisional{Provisional: true}})
	if err != nil {
		return chainReadings{}, err
	}
	for i := range shown.rows {
		shown.rows[i].Final = textOf(&final[i])
		if text := textOf(&provisional[i]); text != shown.rows[i].Final {
			shown.rows[i].Provisional = text
		}
	}
	return shown, nil
}

// questions returns a chain's queries about an account, each with a row for its answer.
func (e *explorer) questions(ctx context.Context, key sig.PublicKey, chain chainVersion) (shown chainReadings, queries []*pb.Query, _ error) {
	ask := func(q accountQuery, asset string) {
		fields := map[string]any{q.argument: key}
		if asset != "" {
			fields["asset"] = asset
		}
		args, _ := json.Marshal(fields) // keys and strings always encode
		queries = append(queries, &pb.Query{Chain: chain.name, Name: q.name, Arguments: &pb.Query_RawArgs{RawArgs: args}})
		shown.rows = append(shown.rows, readingRow{Chain: chain.name, Query: q.name, Asset: asset})
	}
	known, err := e.descriptions.of(ctx, e.source, chain)
	for _, q := range known.queries {
		ask(q, "")
	}
	if known.hasAssets {
		found, whole := e.assetsOf(ctx, key, chain.name)
		shown.searching, shown.tooMany = !whole, found.tooMany
		for _, asset := range found.assets {
			ask(assetBalance, asset)
		}
	}
	return shown, queries, err
}

func (e *explorer) readable(status *pb.StatusResponse) (chains []chainVersion, skipped []string) {
	answering := map[string]bool{}
	for _, node := range status.GetNodes() {
		answering[node.GetName()] = node.GetAnswering() && !node.GetUnready()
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

func read(ctx context.Context, source Source, req *pb.ReadRequest) ([]wire.Reading, error) {
	req.CanonicalOnly = true
	reply, err := source.Read(ctx, req)
	readings := make([]wire.Reading, len(req.GetQueries()))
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

// descriptions remembers what pages need of the description of each chain's present version.
type descriptions struct {
	byChain sync.Map // a description by its chain's name
}

type description struct {
	version uint32
	queries []accountQuery
	methods *methods

	hasAssets bool
}

func (d *descriptions) of(ctx context.Context, source Source, chain chainVersion) (description, error) {
	kept, _ := d.byChain.Load(chain.name)
	if known, ok := kept.(description); ok && known.version == chain.version {
		return known, nil
	}
	readings, err := read(ctx, source, &pb.ReadRequest{Queries: []*pb.Query{{Chain: chain.name, Name: app.DescribeQuery}}})
	if err != nil {
		return description{}, err
	}
	known := description{chain.version, accountQueries(readings[0].Result), methodsOf(readings[0].Result), hasAssets(readings[0].Result)}
	d.byChain.Store(chain.name, known)
	return known, nil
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
