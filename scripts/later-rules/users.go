package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

// stage is what the users must find. user.mjs has the same names.
type stage string

const (
	before stage = "works before the upgrade"
	goesOn stage = "goes on under the later rules"
	stops  stage = "stops as outdated"
)

// users are the programs of this release. The two clients stay connected through the upgrade.
type users struct {
	client       *client.Client
	program, dir string
	node         *exec.Cmd
	toNode       io.WriteCloser
	fromNode     *bufio.Reader
}

func connect(ctx context.Context, program, dir string) (_ *users, err error) {
	u := &users{program: program, dir: dir, node: exec.CommandContext(ctx, "node", "scripts/later-rules/user.mjs", dir)}
	if u.client, err = client.Open(filepath.Join(dir, "genesis.json"), client.Options{}); err != nil {
		return nil, err
	}
	if u.toNode, err = u.node.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := u.node.StdoutPipe()
	if err != nil {
		return nil, err
	}
	u.fromNode, u.node.Stderr = bufio.NewReader(output), os.Stderr
	return u, u.node.Start()
}

func (u *users) close() {
	_ = errors.Join(u.client.Close(), u.toNode.Close(), u.node.Wait()) // check has reported any failure
}

func (u *users) check(ctx context.Context, s stage) error {
	for _, user := range []struct {
		name  string
		check func(context.Context, stage) error
	}{{"The Go client", u.checkGo}, {"The TypeScript client", u.checkTypeScript}, {"The command line", u.checkCommands}} {
		if err := user.check(ctx, s); err != nil {
			return fmt.Errorf("%s, at %q: %w", user.name, s, err)
		}
		fmt.Printf("%s %s.\n", user.name, s)
	}
	return nil
}

func (u *users) checkTypeScript(_ context.Context, s stage) error {
	fmt.Fprintln(u.toNode, s)
	_, err := u.fromNode.ReadString('\n') // it exits if it fails
	return err
}

func (u *users) checkCommands(ctx context.Context, s stage) error {
	for _, line := range []string{"call payments transfer to=bob amount=1 --from alice", "read payments balance account=bob"} {
		said, err := exec.CommandContext(ctx, u.program, append(strings.Fields(line), "--dir", u.dir)...).CombinedOutput()
		if outdated := strings.Contains(string(said), "install a newer release"); outdated != (s == stops) || outdated != (err != nil) {
			return fmt.Errorf("%s: %s", line, said)
		}
	}
	return nil
}

func (u *users) checkGo(ctx context.Context, s stage) error {
	switch s {
	case before:
		return u.pay(ctx)
	case goesOn:
		return errors.Join(u.changeRegistry(ctx), u.pay(ctx), u.overdraw(ctx), u.getLargeResult(ctx))
	default:
		_, unread := u.balanceOf(ctx, client.PublicKey{1})
		for _, err := range []error{unread, u.pay(ctx)} {
			if client.CodeOf(err) != client.CodeOutdated {
				return errors.Join(errors.New("a call did not fail as outdated"), err)
			}
		}
		return nil
	}
}

func (u *users) key(name string) (*client.Key, error) {
	var seed client.Seed
	text, err := os.ReadFile(filepath.Join(u.dir, "keys", name+".key"))
	err = errors.Join(err, seed.UnmarshalText([]byte(strings.TrimSpace(string(text)))))
	return client.NewKey(seed), err
}

func transfer(chain string, to client.PublicKey, amount uint64) client.Leg {
	return client.Leg{Chain: chain, Method: "transfer", Args: map[string]any{"to": to, "amount": amount}}
}

// submit also verifies that the submission is saved.
func (u *users) submit(ctx context.Context, legs ...client.Leg) (*client.Outcome, error) {
	alice, err := u.key("alice")
	if err != nil {
		return nil, err
	}
	s, err := client.Build(u.client.Network(), client.Draft{Legs: legs}, alice)
	if err != nil {
		return nil, err
	}
	outcome, err := u.client.Submit(ctx, s)
	if err == nil {
		_, err = u.client.Fetch(ctx, s.ID(), outcome.Place, legs[0].Chain)
	}
	return outcome, err
}

func (u *users) balanceOf(ctx context.Context, account client.PublicKey) (uint64, error) {
	query := client.Query{Chain: "points", Name: "balance", Args: map[string]any{"account": account}}
	snapshot, err := u.client.Read(ctx, client.ReadOptions{}, query)
	var answer struct{ Balance uint64 }
	if err == nil {
		err = snapshot.Readings[0].Decode(&answer)
	}
	return answer.Balance, err
}

func (u *users) pay(ctx context.Context) error {
	shop := client.GenerateKey().Public()
	outcome, err := u.submit(ctx, transfer("payments", shop, 3), transfer("points", shop, 3))
	if err != nil {
		return err
	}
	balance, err := u.balanceOf(ctx, shop)
	if err == nil && (!outcome.Committed() || balance != 3) {
		return fmt.Errorf("a payment of 3 ended as %v, and gave %d", outcome.Reason, balance)
	}
	return err
}

func (u *users) overdraw(ctx context.Context) error {
	outcome, err := u.submit(ctx, transfer("payments", client.PublicKey{1}, 1), transfer("points", client.PublicKey{1}, 1<<50))
	if err == nil && (outcome.Reason.Cause.String() != "cause_60" || !outcome.Reason.Cause.Retryable() || outcome.Culprit != "points") {
		return fmt.Errorf("an overdraft ended as %v, due to %q", outcome.Reason, outcome.Culprit)
	}
	return err
}

// getLargeResult wants it whole from the submission, from history, and from the chain's events.
func (u *users) getLargeResult(ctx context.Context) error {
	outcome, err := u.submit(ctx, client.Leg{Chain: "points", Method: "large"})
	if err != nil {
		return err
	}
	page, err := u.client.History(ctx, "points", client.HistoryOptions{})
	if err != nil {
		return err
	}
	for span, err := range u.client.Events(ctx, "points", outcome.Slot) {
		if err != nil {
			return err
		}
		if size := min(len(outcome.Legs[0].Result), len(page.Outcomes[0].Result), len(span.Outcomes[0].Result)); size != 4<<20 {
			return fmt.Errorf("a large result has %d bytes (%v)", size, outcome.Reason)
		}
		break
	}
	return nil
}

// changeRegistry stands in for the later release's tools, and makes the changes that only that release knows.
func (u *users) changeRegistry(ctx context.Context) error {
	admin, err := u.key("operator")
	if err != nil {
		return err
	}
	n := u.client.Network()
	points, _ := n.ChainNamed("points")
	entry := *n.Chain(points)
	entry.Options.Unknown = []byte("an option")
	for _, change := range []client.Change{
		{Unknown: &wire.UnknownChange{Kind: 200, Body: []byte("a change")}}, {Revision: n.Revision(points) + 1, Chain: entry},
	} {
		change.Expiry = wire.TimeOf(time.Now().Add(time.Minute))
		signed := &client.SignedChange{Change: change}
		signed.Approve(n, admin)
		if _, err := u.client.ChangeRegistry(ctx, signed); err != nil {
			return err
		}
	}
	return nil
}
