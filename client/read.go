package client

import (
	"context"
	"math/rand/v2"
	"slices"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// maxReadBytes bounds one read's queries, so that they fit a message.
const maxReadBytes = 1 << 20

// read is what a request for a Snapshot asks, and what the answer is held to.
type read struct {
	proof.Read
	message *pb.ReadRequest
	done    func(*Snapshot, error)
}

// Read asks one or several chains at one slot.
func (c *Client) Read(ctx context.Context, options ReadOptions, queries ...Query) (*Snapshot, error) {
	return wait(ctx, c, func(done func(*Snapshot, error)) (*request, error) {
		return c.startRead(options, queries, done)
	})
}

// StartRead is Read without waiting. Unless it returns an error, done is called once, like a Watch's callbacks.
func (c *Client) StartRead(options ReadOptions, queries []Query, done func(*Snapshot, error)) error {
	_, err := c.startRead(options, queries, done)
	return err
}

func (c *Client) startRead(options ReadOptions, queries []Query, done func(*Snapshot, error)) (*request, error) {
	message, err := options.message()
	if err != nil {
		return nil, err
	}
	r := &request{read: &read{message: message, done: done}}
	r.read.Provisional, r.read.AtLeast, r.read.Exactly = options.Provisional, options.AtLeast, options.Exactly
	if message.State == nil {
		r.read.AtLeast, r.read.Recent = c.verifier.Newest(), true
	}
	for _, query := range queries {
		chain, err := chainNamed(c.network, query.Chain)
		if err != nil {
			return nil, err
		}
		args, err := marshalArgs(query.Args)
		if err != nil {
			return nil, err
		}
		if !validName(query.Name) {
			return nil, refused(CodeMalformed, "a query's name is text of at most %d bytes", wire.MaxNameBytes)
		}
		asked := wire.Question{Query: query.Name, Args: slices.Clone(args)}
		r.read.Questions = append(r.read.Questions, proof.Question{Chain: chain, Digest: asked.Digest()})
		message.Queries = append(message.Queries,
			&pb.Query{Chain: query.Chain, Name: query.Name, Arguments: &pb.Query_RawArgs{RawArgs: asked.Args}})
		r.size += len(query.Chain) + len(query.Name) + len(args) + itemBytes
	}
	if len(queries) == 0 {
		return nil, refused(CodeMalformed, "a read needs a query")
	}
	if r.size > maxReadBytes {
		return nil, refused(CodeTooLarge, "a read's queries have at most %d bytes in all", maxReadBytes)
	}
	r.route = c.routeFor(r.read.Questions[0].Chain, uint16(rand.Uint32()))
	return r, c.admit(r)
}

func (o ReadOptions) message() (*pb.ReadRequest, error) {
	message := new(pb.ReadRequest)
	switch {
	case o.Provisional && o != ReadOptions{Provisional: true}:
		return nil, refused(CodeMalformed, "a provisional read has no chosen slot, and cannot be verified")
	case o.AtLeast != 0 && o.Exactly != 0:
		return nil, refused(CodeMalformed, "a read is of at least a slot or of exactly one, not both")
	case o.Provisional:
		message.State = &pb.ReadRequest_Provisional{Provisional: true}
	case o.AtLeast != 0:
		message.State = &pb.ReadRequest_AtLeastSlot{AtLeastSlot: uint64(o.AtLeast)}
	case o.Exactly != 0:
		message.State = &pb.ReadRequest_ExactlySlot{ExactlySlot: uint64(o.Exactly)}
	}
	return message, nil
}
