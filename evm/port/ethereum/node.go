package ethereum

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// answerWithin bounds each request, since a node or its proxy may take one and never answer.
	answerWithin = 20 * time.Second
	// A failed request is made so often in all, with pauses that double.
	attempts, firstPause = 4, 250 * time.Millisecond
)

// Dial connects to a node. No error of this package has more of its URL than the host, since providers put their keys there.
func Dial(ctx context.Context, address string) (*ethclient.Client, error) {
	node, err := askOnce(ctx, func(ctx context.Context) (*ethclient.Client, error) { return ethclient.DialContext(ctx, address) })
	if err != nil && !strings.Contains(address, "://") { // it was taken for a file's path, which the error repeats
		return nil, errors.New("this is neither a URL that starts with http://, https://, ws:// or wss://, nor the socket of a running node")
	}
	return node, err
}

// Ask makes a request that is safe to repeat. It bears a refusal or a silence that passes.
func Ask[T any](ctx context.Context, request func(context.Context) (T, error)) (T, error) {
	for attempt := 0; ; attempt++ {
		answer, err := askOnce(ctx, request)
		_, isFinal := errors.AsType[final](err)
		if err == nil || isFinal || IsRevert(err) || attempt+1 == attempts || !outlasts(ctx, firstPause<<attempt) {
			return answer, err
		}
	}
}

// final is a failure that Ask returns at once.
type final struct{ error }

func askOnce[T any](ctx context.Context, request func(context.Context) (T, error)) (T, error) {
	limited, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	answer, err := request(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		return answer, fmt.Errorf("the Ethereum node has not answered within %v", answerWithin)
	}
	return answer, withoutURL(err)
}

func withoutURL(err error) error {
	if failure, is := errors.AsType[*url.Error](err); is {
		if parsed, err := url.Parse(failure.URL); err == nil {
			return fmt.Errorf("the Ethereum node at %s: %w", parsed.Host, failure.Err)
		}
		return errors.New("the Ethereum node's URL is malformed")
	} else if failure, is := errors.AsType[rpc.HTTPError](err); is { // a server's page of error may repeat the path
		var body struct{ Error struct{ Message string } }
		_ = json.Unmarshal(failure.Body, &body) // then the status is all that it shows
		return errors.New(strings.TrimSpace("the Ethereum node answers " + failure.Status + " " + body.Error.Message))
	}
	return err
}

// IsRevert tells a call that has run and failed from one that the node has not run. Nodes agree only on the words for that.
func IsRevert(err error) bool {
	answer, is := errors.AsType[rpc.Error](err)
	return is && says(answer, "revert", "invalid opcode", "evm error")
}

func says(err error, phrases ...string) bool {
	for _, phrase := range phrases {
		if err != nil && strings.Contains(strings.ToLower(err.Error()), phrase) {
			return true
		}
	}
	return false
}

// outlasts reports whether ctx has outlasted a pause.
func outlasts(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
	return ctx.Err() == nil
}
