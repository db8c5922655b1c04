package client

import (
	"context"
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// Lookup returns the verified outcome of an id. The chains named must be among the submission's. A commit is their word
// alone, so name all that matter. If some of them are down, the log speaks for those, and their legs are FromLog. An
// abort is proven for all the submission's chains, which are read from storage. Either gives CodeOutcomeUnknown if the batch was given up.
// Without an outcome, the error has CodePending if the id has a place, and otherwise CodeNotFound. The legs have no
// Signer or Method, which Fetch gives.
func (c *Client) Lookup(ctx context.Context, id ID, chains ...string) (*Outcome, error) {
	ids, err := c.chainsNamed(chains)
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, newError(CodeMalformed, "a lookup needs one of the submission's chains")
	}
	outcome, err := call(ctx, c.caller, c.routeTo(ids[0]), func(ctx context.Context, l *link) (*Outcome, error) {
		return c.verifier.lookup(ctx, l, id, ids)
	})
	if err != nil || (outcome.Committed() && len(outcome.Legs) == len(ids)) {
		return outcome, err
	}
	if outcome, err = unlessForfeited(c.confirm(ctx, id, outcome)); err != nil || !outcome.Committed() {
		return outcome, err
	}
	all := outcome.Legs
	outcome.Legs = nil
	for _, chain := range chains {
		at := slices.IndexFunc(all, func(leg LegOutcome) bool { return leg.Chain == chain })
		if at < 0 {
			return nil, newError(CodeNotFound, "the submission has no leg on %s", chain)
		}
		outcome.Legs = append(outcome.Legs, all[at])
	}
	return outcome, nil
}

// lookup asks each chain in turn. It returns their commit, or the first abort, which is only that chain's word.
// If some chains are down, so is the commit that it returns.
func (v *verifier) lookup(ctx context.Context, l *link, id ID, chains []ChainID) (outcome *Outcome, down error) {
	var shown []*pb.Outcome
	for i, chain := range chains {
		reply, err := l.unary.Lookup(ctx, &pb.LookupRequest{Id: id.String(), Chain: v.network.Chain(chain).Name})
		if err != nil {
			if e := fromCall(err); e.Code != CodeUnavailable || e.Chain == "" {
				return nil, err
			}
			down = err
			continue
		}
		p := reply.GetProgress()
		if len(p.GetOutcomes()) == 0 && outcome != nil {
			return nil, newError(CodePending, "a chain has yet to reach the slot of the commit").after(firstBackoff)
		} else if len(p.GetOutcomes()) == 0 {
			return nil, v.checkOpen(ctx, l, id, chain, p.GetPlace())
		}
		own := &pb.Progress{FinalHeader: p.GetFinalHeader(), Outcomes: p.GetOutcomes()}
		outcome, err = v.verifyProgress(ctx, l, proof.Subject{ID: id, Chains: chains[i : i+1]}, own)
		if err != nil || !outcome.Committed() || down != nil {
			return outcome, err
		}
		if shown = append(shown, own.GetOutcomes()...); i > 0 && i == len(chains)-1 {
			own.Outcomes = shown
			return v.verifyProgress(ctx, l, proof.Subject{ID: id, Chains: chains}, own)
		}
	}
	if outcome == nil {
		return nil, down
	}
	return outcome, nil
}

// checkOpen returns CodePending if storage bears out a chain's word, which is not signed, that an id is open at a place.
func (v *verifier) checkOpen(ctx context.Context, l *link, id ID, chain ChainID, at *pb.Place) error {
	name := v.network.Chain(chain).Name
	absent := newError(CodeNotFound, "%s says that the id is open at a place that does not hold it", name)
	reply, err := l.unary.Fetch(ctx, &pb.FetchRequest{Place: at, Chains: []string{name}})
	if e := refusalIn(err); e != nil && (e.Code == CodeNotFound || e.Code == CodeMalformed) {
		return absent
	} else if err != nil {
		return err
	}
	place := Place{Slot: Slot(at.GetSlot()), Batch: uint16(at.GetBatch())}
	valid, err := verifySections(v.network, place, []ChainID{chain}, reply)
	if err != nil {
		return unverified(l, err)
	} else if valid.Find(v.network, id) == nil {
		return absent
	}
	return newError(CodePending, "the id has a place, but no outcome yet")
}

// confirm finds the header where one chain says that the id ended, and gets the word of its other chains.
func (c *Client) confirm(ctx context.Context, id ID, said *Outcome) (*Outcome, error) {
	own := said.Legs[0]
	chain, _ := c.network.ChainNamed(own.Chain)
	if wire.IsScheduled(id, chain, own.Place) {
		return said, nil
	}
	timeout := c.dispatcher.options.Timeout
	reading, cancel := context.WithTimeoutCause(ctx, timeout, errReadTooLong)
	defer cancel()
	if proof.GivenUpAt(reading, c.network, own.Place, c.Overview) {
		return nil, errBatchGivenUp(said)
	}
	section, err := c.verifier.log().reader(reading).Section(chain, own.Place)
	if err != nil && errors.Is(context.Cause(reading), errReadTooLong) {
		return nil, c.verifier.log().tooLong(timeout)
	}
	if err != nil {
		return nil, err
	}
	found := sections.Sections{chain: section}.Find(c.network, id)
	if found == nil {
		e := newError(CodeUnverified, "the chain says that it ended, but was not given it at the place that it names")
		e.Chain = own.Chain
		return nil, e
	}
	if len(found.Header.Legs) == 1 {
		return said, nil
	}
	if err := checkCoversLegs(c.network, &found.Header); err != nil {
		return nil, err
	}
	return c.ending(ctx, id, &found.Header)
}

// errBatchGivenUp is for a word that cannot be confirmed: only the lost header says which chains the submission has.
func errBatchGivenUp(said *Outcome) *Error {
	word, advice := "aborted", "send the same bytes again to get the proof"
	if said.Committed() {
		word, advice = "committed", "name only chains that are up, or "+advice
	}
	return newError(CodeOutcomeUnknown, "%s says that it %s, but its batch was given up, so the id proves nothing of other chains: %s",
		said.Legs[0].Chain, word, advice)
}

var errReadTooLong = errors.New("the time for reading the log is up")

// ending asks how the submission with this header ended on all its chains. Reading the log is no part of a gateway's
// time to answer, and has all of Timeout.
func (c *Client) ending(ctx context.Context, id ID, header *wire.Header) (*Outcome, error) {
	req, timeout := &pb.LookupRequest{Header: codec.Encode(header)}, c.dispatcher.options.Timeout
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	reading, cancel := context.WithTimeoutCause(ctx, timeout, errReadTooLong)
	defer cancel()
	outcome, err := call(ctx, c.caller, c.routeTo(header.LastChain()), func(asking context.Context, l *link) (*Outcome, error) {
		reply, err := l.unary.Lookup(asking, req)
		if err != nil {
			return nil, err
		}
		noteAnswered(asking)
		outcome, err := c.verifier.verifyProgress(reading, l, proof.SubjectOf(c.network, id, header), reply.GetProgress())
		if err != nil && errors.Is(context.Cause(reading), errReadTooLong) {
			stop(c.verifier.log().tooLong(timeout))
		}
		return outcome, err
	})
	if own, ok := errors.AsType[*Error](context.Cause(ctx)); ok && err != nil && errors.Is(context.Cause(reading), errReadTooLong) {
		return nil, own
	}
	return outcome, err
}

func (v *verifier) verifyProgress(ctx context.Context, l *link, s proof.Subject, p *pb.Progress) (*Outcome, error) {
	judge, err := v.judge(p.GetFinalHeader())
	if err != nil {
		return nil, unverified(l, err)
	}
	var claim proof.Claim
	var attestations [][]byte
	for i, o := range p.GetOutcomes()[:min(len(p.GetOutcomes()), MaxLegs+1)] {
		claim.Outcomes, claim.Positions = append(claim.Outcomes, o.GetProvenOutcome()), append(claim.Positions, uint32(i))
		attestations = append(attestations, o.GetSignedAttestation())
	}
	claim.Attestations = judge.Attestations(attestations)
	ending, err := judge.Ending(s, claimOf(claim, p))
	if err != nil {
		return nil, unverified(l, err)
	}
	outcome, err := v.settle(ctx, s.ID, ending, Timing{})
	switch _, unread := errors.AsType[*Error](err); {
	case err != nil && (unread || ctx.Err() != nil):
		return outcome, err
	case err != nil:
		return nil, unverified(l, err)
	case outcome == nil:
		return nil, errExpired()
	}
	return outcome, nil
}
