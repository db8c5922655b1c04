package explorer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/base/sig"
)

var errNoChain = errors.New("no chain has that name")

// search is a request that puts questions to chains, and so draws on the budget of searches.
type search struct {
	key      string // the same for all requests that may share an answer
	chains   int    // how many it may ask
	repeated bool   // for as long as its page is open, or until its subject is final
	find     func(context.Context) (any, error)
}

func (e *explorer) searching(parse func(*http.Request) (search, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s, err := parse(r)
		if err != nil {
			write(w, newAnswer(nil, connect.NewError(connect.CodeInvalidArgument, err)))
			return
		}
		caller := e.callerOf(r.Context())
		cost := searchCost + time.Duration(s.chains)*searchCostPerChain
		var refreshCost time.Duration
		if s.repeated {
			refreshCost = cost
		}
		e.serve(w, r, s.key, refreshCost, func(ctx context.Context) (any, error) {
			if !e.searches.take(caller, cost) {
				e.limited()
				return nil, errBusy
			}
			return s.find(ctx)
		})
	}
}

func (e *explorer) submissionSearch(r *http.Request) (search, error) {
	var id sig.Hash
	err := id.UnmarshalText([]byte(r.PathValue("subject")))
	return search{
		key: "submission " + id.String(), chains: e.network.ChainCount(), repeated: true,
		find: func(ctx context.Context) (any, error) { return e.submission(ctx, id) },
	}, err
}

func (e *explorer) accountSearch(r *http.Request) (search, error) {
	only := r.URL.Query().Get("chain")
	if _, known := e.network.ChainNamed(only); only != "" && !known {
		return search{}, errNoChain
	}
	var key sig.Hash
	before, err := e.parseBookmark(r.URL.Query().Get("before"))
	err = errors.Join(err, key.UnmarshalText([]byte(r.PathValue("subject"))))
	return search{
		key: fmt.Sprintf("account %s %s %s", key, only, before), chains: e.network.ChainCount(), repeated: true,
		find: func(ctx context.Context) (any, error) { return e.account(ctx, sig.PublicKey(key), only, before) },
	}, err
}

func (e *explorer) chainSearch(r *http.Request) (search, error) {
	id, known := e.network.ChainNamed(r.PathValue("subject"))
	if !known {
		return search{}, errNoChain
	}
	before, err := e.parseBookmark(r.URL.Query().Get("before"))
	return search{
		key: fmt.Sprintf("chain %d %s", id, before), chains: 1, repeated: true,
		find: func(ctx context.Context) (any, error) { return e.chain(ctx, id, before) },
	}, err
}

func (e *explorer) shortIDSearch(r *http.Request) (search, error) {
	digits := r.PathValue("subject")
	if !shortID.MatchString(digits) {
		return search{}, errors.New("a short id has 8 to 63 hex digits")
	}
	return search{
		key: "id " + digits, chains: e.network.ChainCount(),
		find: func(ctx context.Context) (any, error) { return e.complete(ctx, digits), nil },
	}, nil
}
