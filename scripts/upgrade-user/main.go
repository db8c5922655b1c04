// Command upgrade-user is the user in scripts/upgrade, which builds it against both releases. It keeps what it is told
// in a folder.
//
//	upgrade-user load NETWORK NOTES     pays from several accounts to one, until SIGTERM
//	upgrade-user roots NETWORK NOTES    notes each chain's roots
//	upgrade-user verify NETWORK NOTES   checks that all the notes still hold, and that the balances add up
//	upgrade-user outage NETWORK NOTES   prints the longest time in which the load heard of no commit
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
)

var (
	ctx    = context.Background()
	chains = []string{"payments", "points", "exchange", "tickets"}
	payee  = client.NewKey(client.Seed{1}).Public()
)

// note is one thing that the user did or was told.
type note struct {
	ID      client.ID
	Sent    []byte          `json:",omitempty"`
	Saved   *client.Place   `json:",omitempty"`
	Outcome *outcome        `json:",omitempty"`
	Chain   string          `json:",omitempty"`
	Root    client.SlotRoot `json:",omitzero"`
	At      time.Time
}

type outcome struct {
	Place client.Place
	Slot  client.Slot
	Cause client.Cause
}

type user struct {
	*client.Client
	network, notes string
	mu             sync.Mutex
	out            *json.Encoder
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	log.SetFlags(0)
	u := &user{network: os.Args[2], notes: os.Args[3]}
	u.out = json.NewEncoder(must(os.CreateTemp(u.notes, "notes")))
	options := client.Options{RetryFor: time.Minute, Timeout: 3 * time.Minute}
	if os.Args[1] == "load" {
		options = client.Options{MaxPending: 2000}
	}
	u.Client = must(client.Open(filepath.Join(u.network, layout.GenesisFile), options))
	map[string]func(){"load": u.load, "roots": u.noteRoots, "verify": u.verify, "outage": u.outage}[os.Args[1]]()
}

func (u *user) note(n note) {
	u.mu.Lock()
	defer u.mu.Unlock()
	n.At = time.Now()
	must(0, u.out.Encode(n))
}

// drafts each pay 1 on some chains.
func (u *user) drafts() []client.Draft {
	payment := bank.Payment{To: payee, Amount: 1}
	transfer := func(chain string, args any) client.Leg {
		return client.Leg{Chain: chain, Method: bank.CallTransfer, Args: args}
	}
	// Version 1 of the rules takes these names, and later ones refuse them.
	sloppy := map[string]any{"To": payee, "AMOUNT": 1}
	from, _ := u.Network().ChainNamed("payments")
	into, _ := u.Network().ChainNamed("exchange")
	flow := func(chain client.ChainID) []bank.Remittance {
		return []bank.Remittance{{Chain: chain, To: payee, Amount: 1}}
	}
	return []client.Draft{
		{Legs: []client.Leg{transfer("payments", payment)}},
		{Legs: []client.Leg{transfer("payments", payment), transfer("points", payment)}},
		{Legs: []client.Leg{transfer("payments", sloppy), transfer("points", sloppy)}},
		{
			Legs: []client.Leg{
				{Chain: "payments", Method: bank.CallSend, Args: bank.Flow{Send: flow(into)}},
				{Chain: "exchange", Method: bank.CallReceive, Args: bank.Flow{Receive: flow(from)}},
			},
			Messages: []client.Message{{From: "payments", To: "exchange", Data: bank.Message(from, into, payment).Data}},
		},
	}
}

func (u *user) key(name string) *client.Key {
	return must(layout.ReadKey(filepath.Join(u.network, "keys", name+".key")))
}

func (u *user) load() {
	running, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	drafts, keys := u.drafts(), []*client.Key{u.key("alice"), u.key("bob"), u.key("carol")}
	for tick := time.Tick(2 * time.Millisecond); running.Err() == nil; <-tick {
		s := must(client.Build(u.Network(), drafts[rand.N(len(drafts))], keys[rand.N(len(keys))]))
		u.note(note{ID: s.ID(), Sent: s.Bytes()})
		_ = u.Send(s, client.Watch{ // verify sends it again
			Saved: func(place client.Place) { u.note(note{ID: s.ID(), Saved: &place}) },
			Final: func(o *client.Outcome, err error) {
				if err == nil {
					u.note(note{ID: s.ID(), Outcome: &outcome{o.Place, o.Slot, o.Reason.Cause}})
				}
			},
		})
	}
	u.mu.Lock() // so that no note is cut short
}

func (u *user) roots(chain string, executor int) map[client.SlotRoot]bool {
	all := map[client.SlotRoot]bool{}
	for from, had := client.Slot(0), -1; len(all) > had; {
		had = len(all)
		for _, root := range must(u.Roots(ctx, chain, executor, from, 1000)).Roots {
			all[root], from = true, root.Slot
		}
	}
	return all
}

func (u *user) noteRoots() {
	for _, chain := range chains {
		for root := range u.roots(chain, 0) {
			u.note(note{Chain: chain, Root: root})
		}
	}
}

func (u *user) readNotes() (all []note) {
	for _, path := range must(filepath.Glob(filepath.Join(u.notes, "notes*"))) {
		for in := json.NewDecoder(bytes.NewReader(must(os.ReadFile(path)))); ; {
			var n note
			if err := in.Decode(&n); !errors.Is(err, io.EOF) {
				all = append(all, must(n, err))
			} else {
				break
			}
		}
	}
	return all
}

func (u *user) outage() {
	var last time.Time
	var longest time.Duration
	for _, n := range u.readNotes() {
		if n.Sent != nil && !last.IsZero() {
			longest = max(longest, n.At.Sub(last))
		} else if n.Outcome != nil && n.Outcome.Cause == client.Committed {
			last = n.At
		}
	}
	fmt.Printf("The outage lasted %v.\n", longest.Round(10*time.Millisecond))
}

// unordered marks bytes as a relay does, since they are sent again in any order. The oldest releases lack that method.
func unordered(s *client.Submission) *client.Submission {
	if relayed, has := any(s).(interface{ ForOthers() *client.Submission }); has {
		return relayed.ForOthers()
	}
	return s
}

// settle sends every submission again. One without an outcome has expired, and provably never ran.
func (u *user) settle(sent map[client.ID]*client.Submission) map[client.ID]outcome {
	outcomes := map[client.ID]outcome{}
	var sending errgroup.Group
	sending.SetLimit(512)
	for id, s := range sent {
		sending.Go(func() error {
			o, err := u.Submit(ctx, s)
			if client.CodeOf(err) != client.CodeExpired {
				must(o, err)
				u.mu.Lock()
				defer u.mu.Unlock()
				outcomes[id] = outcome{o.Place, o.Slot, o.Reason.Cause}
			}
			return nil
		})
	}
	return must(outcomes, sending.Wait())
}

func (u *user) verify() {
	must(u.Refresh(ctx))
	notes, sent := u.readNotes(), map[client.ID]*client.Submission{}
	for _, n := range notes {
		if n.Sent != nil {
			sent[n.ID] = unordered(must(client.ParseSubmission(u.Network(), n.Sent)))
		}
	}
	fresh := must(client.Build(u.Network(), u.drafts()[3], u.key("alice")))
	u.note(note{ID: fresh.ID(), Sent: fresh.Bytes()})
	sent[fresh.ID()] = fresh
	must(u.Submit(ctx, fresh)) // at once, since it could expire while the others are settled
	outcomes := u.settle(sent)
	if o, ran := outcomes[fresh.ID()]; !ran || o.Cause != client.Committed {
		log.Fatalf("a new bundle did not commit: %+v", o)
	}
	u.checkNotes(notes, sent, outcomes)
	u.checkBalances(sent, outcomes)

	switched, open := u.switchTo6(), map[string]int{}
	for _, o := range outcomes {
		if o.Place.Slot < switched && o.Slot > switched {
			open[o.Cause.String()]++
		}
	}
	if len(open) > 0 {
		fmt.Printf("Bundles were open when slot %d switched the rules, and ended so: %v.\n", switched, open)
	}
}

// switchTo6 returns the slot of the switch that ends an outage. It goes by JSON, since the first releases' changes lack the field.
func (u *user) switchTo6() client.Slot {
	for _, a := range u.Network().Amendments() {
		var change struct{ Rules int }
		if must(0, json.Unmarshal(must(json.Marshal(a.Change)), &change)); change.Rules == 6 {
			return a.Slot
		}
	}
	return 0
}

// fetchBatches returns the submissions of each batch in which one was said to be saved.
func (u *user) fetchBatches(notes []note) map[client.Place]map[client.ID][]*client.Submission {
	batches := map[client.Place]map[client.ID][]*client.Submission{}
	var fetching errgroup.Group
	fetching.SetLimit(8)
	for _, n := range notes {
		if n.Saved == nil || batches[*n.Saved] != nil {
			continue
		}
		batch := map[client.ID][]*client.Submission{}
		batches[*n.Saved] = batch
		fetching.Go(func() error {
			for _, s := range must(u.FetchBatch(ctx, *n.Saved)) {
				batch[s.ID()] = append(batch[s.ID()], s)
			}
			return nil
		})
	}
	return must(batches, fetching.Wait())
}

func (u *user) checkNotes(notes []note, sent map[client.ID]*client.Submission, outcomes map[client.ID]outcome) {
	batches, roots := u.fetchBatches(notes), map[string][]map[client.SlotRoot]bool{}
	for _, chain := range chains {
		roots[chain] = append(roots[chain], u.roots(chain, 0), u.roots(chain, 1), u.roots(chain, 2))
	}
	var saved, final, rooted int
	for _, n := range notes {
		switch now, ran := outcomes[n.ID]; {
		case n.Saved != nil:
			// After a call that was given up, Send signs the same id at a later position. So the signatures alone may differ
			// from those that were noted, and the outcome shows that they hold.
			same := func(stored *client.Submission) bool { return reflect.DeepEqual(stored.Draft(), sent[n.ID].Draft()) }
			if saved++; !ran {
				log.Fatalf("%s was saved at %+v, and is now said to have expired", n.ID, *n.Saved)
			} else if !slices.ContainsFunc(batches[*n.Saved][n.ID], same) {
				log.Fatalf("%s was saved at %+v, and that batch lacks it", n.ID, *n.Saved)
			}
		case n.Outcome != nil:
			if final++; now != *n.Outcome {
				log.Fatalf("%s ended with %+v, and now with %+v", n.ID, *n.Outcome, now)
			}
		case n.Chain != "":
			rooted++
			for executor, has := range roots[n.Chain] {
				if !has[n.Root] {
					log.Fatalf("executor %d of %s lacks the root %+v", executor, n.Chain, n.Root)
				}
			}
		}
	}
	if min(saved, final, rooted) == 0 {
		log.Fatal("the notes lack saved submissions, outcomes or roots")
	}
	fmt.Printf("Of %d submissions, the %d saved and the %d final are as they were told, as are %d roots.\n",
		len(sent), saved, final, rooted)
}

func (u *user) checkBalances(sent map[client.ID]*client.Submission, outcomes map[client.ID]outcome) {
	paid := map[string]uint64{}
	for id, o := range outcomes {
		for _, leg := range sent[id].Draft().Legs {
			if o.Cause == client.Committed && leg.Method != bank.CallSend {
				paid[leg.Chain]++
			}
		}
	}
	for _, chain := range chains[:3] { // the script counts the tickets
		query := client.Query{Chain: chain, Name: bank.QueryBalance, Args: bank.Holder{Account: payee}}
		var has bank.Balance
		must(0, must(u.Read(ctx, client.ReadOptions{}, query)).Readings[0].Decode(&has))
		if has.Balance != paid[chain] {
			log.Fatalf("the payee has %d on %s, but %d payments committed", has.Balance, chain, paid[chain])
		}
	}
	fmt.Printf("The payee's balances are those of the commits: %v.\n", paid)
}
