package egress

import (
	"context"
	"fmt"
	"net"
	"time"
)

// headStart is how long an address has before the next is tried beside it, as in RFC 8305.
const headStart = 250 * time.Millisecond

// direct dials without a proxy.
type direct struct{}

func (d direct) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}

// DialContext races all of a name's addresses. Package net races only the two families, so a silent address hides the rest of its own.
func (direct) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	found, err := net.DefaultResolver.LookupIPAddr(ctx, host) // unlike LookupHost, this tells a context's httptrace
	if err != nil {
		return nil, err
	}
	addresses := make([]string, len(found))
	for i := range found {
		addresses[i] = found[i].String()
	}
	return race(ctx, addresses, func(ctx context.Context, ip string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(ip, port))
	})
}

// race returns the first connection that is made, or else every address's error. It gives up no attempt, since the line may be slow.
func race(ctx context.Context, addresses []string, dial func(context.Context, string) (net.Conn, error)) (_ net.Conn, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	for begun, ended := 0, 0; ended < len(addresses); {
		var next <-chan time.Time
		if begun < len(addresses) {
			go func(address string) {
				conn, err := dial(ctx, address)
				select {
				case results <- result{conn, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}(addresses[begun])
			begun, next = begun+1, time.After(headStart)
		}
		select {
		case <-next:
		case r := <-results:
			if ended++; r.err == nil {
				return r.conn, nil
			} else if failure == nil {
				failure = r.err
			} else {
				failure = fmt.Errorf("%w; %w", failure, r.err)
			}
		}
	}
	return nil, failure
}
