package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Whoever recovers a network must reach its nodes while the log stands, gateways are gone, or nodes are in different eras.
// So a node answers a few questions from anyone. Each has a connection of its own, with a protocol name that is the same in
// all eras: one frame with the question, and one with the answer, which is empty if the node has none.

// answerTimeout is how long a node's core may take over a question, and its answer over the way back.
const answerTimeout = 30 * time.Second

// questionPause lies between two questions, which bounds the work that strangers can cause.
const questionPause = 20 * time.Millisecond

// ErrNoAnswer says that a question is not for the node's role.
var ErrNoAnswer = errors.New("the node has no answer to this question")

func questioning(n *wire.Network) string { return protocolName(wire.LinkVersion, n.ID) + "/question" }

// Ask puts a question to a node of n's genesis, and returns its answer.
func Ask(ctx context.Context, n *wire.Network, to wire.Member, question wire.Message) (answer wire.Message, err error) {
	err = visit(ctx, to, questioning(n), func(conn *tls.Conn) error {
		if _, err := conn.Write(appendFrame(nil, question)); err != nil {
			return err
		}
		frame, err := new(frameReader).next(conn)
		if err != nil {
			return err
		} else if len(frame) == 0 {
			return ErrNoAnswer
		}
		if answer, _, err = wire.DecodeNewer(frame); answer == nil {
			return cmp.Or(err, ErrNoAnswer)
		}
		return err
	})
	return answer, err
}

func (t *Transport) hearQuestion(c *conn) error {
	place, cancel := context.WithTimeout(t.questions.admit(t.ctx), answerTimeout)
	defer cancel()
	defer context.AfterFunc(place, func() { c.Close() })()
	answers := make(chan wire.Message, 1)
	if err := t.questions.read(place, c.tls, func(frame []byte) error {
		question, _, err := wire.DecodeNewer(frame)
		if err == nil { // an unknown one is nil, which no role has an answer to
			t.loop.Respond(question, func(answer wire.Message) { answers <- answer })
		}
		time.Sleep(questionPause)
		return err
	}); err != nil {
		return err
	}
	frame := make([]byte, lengthBytes)
	select {
	case answer := <-answers:
		if answer != nil {
			frame = appendFrame(nil, answer)
		}
	case <-place.Done():
		return place.Err()
	}
	_ = c.SetDeadline(time.Time{}) // the place bounds the time
	_, err := c.tls.Write(frame)
	return err
}
