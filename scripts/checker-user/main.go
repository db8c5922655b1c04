// Checker-user lets the checker call through the Go client: checker-user GENESIS URL. It reads one request from each
// line of its input, and prints what the client returned. The URL stands for every gateway.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"sync"
	"time"

	"harborline.example/harborline/client"
)

// request is a submission to send, a series of them to sign and send, or else queries to ask.
type request struct {
	Submission []byte
	Series     [][]byte
	Secret     client.Seed
	Queries    []client.Query
	TimeoutMs  int
}

// object is part of an entry in the checker's record.
type object = map[string]any

func submit(ctx context.Context, c *client.Client, signed []byte) (object, error) {
	s, err := client.ParseSubmission(c.Network(), signed)
	if err != nil {
		return nil, err
	}
	outcome, err := c.Submit(ctx, s)
	var refusal *client.Error
	switch {
	case errors.As(err, &refusal) && refusal.Code == "expired" && refusal.Refused:
		return object{"ending": object{"id": s.ID(), "as": "expired"}}, nil
	case err != nil:
		return nil, err
	case !outcome.Committed():
		return object{"ending": object{"id": s.ID(), "as": "aborted"}}, nil
	}
	var results []object
	for _, leg := range outcome.Legs {
		if leg.FromLog {
			results = append(results, object{"chain": leg.Chain, "fromLog": true})
		} else if len(leg.Result) > 0 {
			results = append(results, object{"chain": leg.Chain, "result": leg.Result})
		}
	}
	return object{"ending": object{"id": s.ID(), "as": "committed", "slot": outcome.Slot, "results": results}}, nil
}

// sendSeries sends each without waiting for the last, and returns their signed bytes once they or the context have ended.
func sendSeries(ctx context.Context, c *client.Client, series [][]byte, key *client.Key) (object, error) {
	var open sync.WaitGroup
	var sent [][]byte
	for _, unsigned := range series {
		s, err := client.ParseSubmission(c.Network(), unsigned)
		if err != nil {
			return nil, err
		}
		if err := s.Sign(key); err != nil {
			return nil, err
		}
		open.Add(1)
		if c.Send(s, client.Watch{Final: func(*client.Outcome, error) { open.Done() }}) != nil {
			open.Done()
		}
		sent = append(sent, s.Bytes())
	}
	ctx, ended := context.WithCancel(ctx)
	go func() {
		open.Wait()
		ended()
	}()
	<-ctx.Done()
	return object{"sent": sent}, nil
}

func read(ctx context.Context, c *client.Client, queries []client.Query) (object, error) {
	snapshot, err := c.Read(ctx, client.ReadOptions{}, queries...)
	if err != nil {
		return nil, err
	}
	var readings []object
	for i, reading := range snapshot.Readings {
		query := object{"chain": queries[i].Chain, "name": queries[i].Name, "args": queries[i].Args}
		readings = append(readings, object{"query": query, "slot": reading.Slot, "result": reading.Result})
	}
	return object{"readings": readings}, nil
}

func answer(c *client.Client, r request) object {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(r.TimeoutMs)*time.Millisecond)
	defer cancel()
	var content object
	var err error
	switch {
	case r.Submission != nil:
		content, err = submit(ctx, c, r.Submission)
	case r.Series != nil:
		content, err = sendSeries(ctx, c, r.Series, client.NewKey(r.Secret))
	default:
		content, err = read(ctx, c, r.Queries)
	}
	if err == nil {
		return content
	}
	failure := &client.Error{Code: "failed"}
	errors.As(err, &failure)
	return object{"error": object{"code": failure.Code, "message": err.Error()}}
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: checker-user GENESIS URL")
	}
	url := os.Args[2]
	c, err := client.Open(os.Args[1], client.Options{URLs: map[int]string{0: url, 1: url, 2: url}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var r request
		if in.Decode(&r) != nil || out.Encode(answer(c, r)) != nil {
			return
		}
	}
}
