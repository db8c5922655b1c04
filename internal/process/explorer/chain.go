package explorer

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// maxShownMethods of a chain's calls and queries are listed.
const maxShownMethods = 100

// directory is what every page needs to know of the network.
type directory struct {
	Name   string           `json:"name"`
	Chains []directoryEntry `json:"chains"` // by id, from 1
}

type directoryEntry struct {
	Name string `json:"name"`
	EVM  bool   `json:"evm,omitzero"`
}

func (e *explorer) directory() directory {
	d := directory{Name: e.network.Genesis.Name, Chains: make([]directoryEntry, e.network.ChainCount())}
	for i := range d.Chains {
		id := wire.ChainID(i + 1)
		d.Chains[i] = directoryEntry{e.chainName(id), e.isEVM(id)}
	}
	return d
}

func (e *explorer) isEVM(id wire.ChainID) bool {
	return e.network.HasChain(id) && e.network.Chain(id).Options.EVM.ChainID != 0
}

// chain is what a chain's page shows besides its row of the overview.
type chain struct {
	Number     wire.ChainID  `json:"number"`
	Version    uint32        `json:"version"`
	Owner      sig.PublicKey `json:"owner,omitzero"`
	EVMID      uint64        `json:"evm_id,omitzero,string"`
	Sponsors   int           `json:"sponsors"`
	Quota      uint64        `json:"quota_bytes_per_second"`
	StateBytes uint64        `json:"state_bytes"`
	StateLimit uint64        `json:"state_limit_bytes"` // zero if its executors have not told it
	Executors  []string      `json:"executors"`
	Quorum     int           `json:"quorum"`
	Methods    *methods      `json:"methods"` // nil if the chain did not describe itself
	History    history       `json:"history"`
}

type methods struct {
	Rows []methodRow `json:"rows"`
	More int         `json:"more,omitzero"`
}

type methodRow struct {
	Kind      string `json:"kind"`
	Name      string `json:"name"`
	Arguments string `json:"arguments"`
	Doc       string `json:"doc"`
}

func (e *explorer) chain(ctx context.Context, id wire.ChainID, before bookmark) (*chain, error) {
	status, err := e.source.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	entry, executors := e.network.Chain(id), e.network.Executors(id)
	shown := &chain{
		Number: id, Version: entry.VersionAt(wire.Slot(status.GetSlot())), Owner: entry.Owner, Quota: entry.Quota,
		EVMID: entry.Options.EVM.ChainID, Sponsors: len(entry.Options.Sponsors), Quorum: executors.Quorum,
	}
	for _, node := range executors.Nodes {
		shown.Executors = append(shown.Executors, e.network.Name(node))
	}
	for _, c := range status.GetChains() {
		if c.GetName() == entry.Name {
			shown.StateBytes, shown.StateLimit = c.GetStateBytes(), c.GetStateLimitBytes()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, chainWait)
	defer cancel()
	version := chainVersion{entry.Name, shown.Version}
	var asking sync.WaitGroup
	asking.Go(func() { shown.History = e.outcomes(ctx, sig.PublicKey{}, []chainVersion{version}, before) })
	known, _ := e.descriptions.of(ctx, e.source, version) // a chain that is down still has a page
	shown.Methods = known.methods
	asking.Wait()
	return shown, nil
}

// methodsOf trusts nothing in a description, since a chain's owner wrote it.
func methodsOf(description []byte) *methods {
	var d app.Description
	if json.Unmarshal(description, &d) != nil {
		return nil
	}
	found := new(methods)
	add := func(kind string, list []app.Method) {
		for _, m := range list {
			if len(found.Rows) == maxShownMethods {
				found.More++
				continue
			}
			var arguments string
			if m.Args != nil {
				arguments = strings.Join(slices.Sorted(maps.Keys(m.Args.Properties)), ", ")
			}
			found.Rows = append(found.Rows,
				methodRow{kind, excerpt([]byte(m.Name)), excerpt([]byte(arguments)), excerpt([]byte(m.Doc))})
		}
	}
	add("call", d.Calls)
	add("query", d.Queries)
	return found
}
