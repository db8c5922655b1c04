package cli

import (
	"context"
	"fmt"
	"log/slog"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/client"
	"harborline.example/harborline/client/books"
	"harborline.example/harborline/internal/tools/observer/uplink"
)

// addFirstValues tells a report what the chains from before version 4 of the rules began with, since those do not store it.
func (in *Invocation) addFirstValues(report *books.Report, stated map[string]int64) error {
	for _, l := range report.Chains {
		if report.Asset != "" || l.Found == nil || l.First != nil {
			continue
		}
		if first, has := stated[l.Chain]; has {
			report.SetFirst(l.Chain, uint64(first))
			continue
		}
		n := in.client.Network().Clone()
		id, _ := n.ChainNamed(l.Chain)
		data, err := in.fetchGenesisData(n, id)
		if err != nil {
			return err
		}
		first, known := apps.FirstValue(n.Chain(id).App, data)
		if !known {
			continue
		}
		faults := len(report.Faults)
		report.SetFirst(l.Chain, first)
		if _, notBundled := apps.Named(n.Chain(id).App); notBundled != nil && len(report.Faults) > faults {
			in.note("If the program of %[1]s gave out more than its genesis data lists, state the sum with --first %[1]s=AMOUNT.", l.Chain)
		}
	}
	return nil
}

// fetchGenesisData gets it from one of the chain's executors, and holds it to the registry.
func (in *Invocation) fetchGenesisData(n *client.Network, id client.ChainID) ([]byte, error) {
	options, err := in.clientOptions()
	if err != nil {
		return nil, err
	}
	gateways := uplink.NewGateways(n, uplink.Options{APIKey: options.APIKey, TLS: options.TLS, Log: slog.New(slog.DiscardHandler)})
	defer gateways.Close()
	ctx, cancel := context.WithTimeout(in.ctx, in.timeout)
	defer cancel()
	data, err := gateways.Chain(id).Genesis(ctx)
	if err != nil && in.ctx.Err() == nil {
		err = &client.Error{Code: client.CodeUnavailable, Message: fmt.Sprintf("no executor gave the genesis data of %s: %v", n.Chain(id).Name, err)}
	}
	return data, err
}
