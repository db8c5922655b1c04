// Command state-speed times a chain's state by itself: its genesis, slots of payments with their roots and checkpoints, a restart,
// and a snapshot. It runs no calls. A payment reads and writes two balances.
package main

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/cputime"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/state"
)

var (
	keys     = flag.Uint64("keys", 10_000_000, "accounts")
	memory   = flag.Int("memory", 2<<30, "bytes that the state may keep in memory")
	slots    = flag.Int("slots", 1000, "slots for each kind of traffic")
	perSlot  = flag.Int("payments", 1600, "payments in a slot")
	snapshot = flag.Bool("snapshot", true, "also copy the state as a snapshot, which takes as much disk again")
	dump     = flag.String("dump", "", "folder for each kind of traffic's changes, to give to another store")
	profile  = flag.String("profile", "", "folder for a CPU profile of each step")
)

// saveEvery is how many payments a checkpoint has: those of three seconds at 25,000 a second.
const saveEvery = 75_000

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func keyOf(room []byte, account uint64) []byte {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(room[:0], account))
	return append(append(room[:0], "balance/"...), sum[:]...)
}

// draw follows Zipf's law, as a smooth curve. A skew of 0 is uniform.
func draw(random *rand.Rand, skew float64) uint64 {
	span := math.Pow(float64(*keys+1), 1-skew) - 1
	return min(uint64(math.Pow(1+random.Float64()*span, 1/(1-skew)))-1, *keys-1)
}

func step(name string, run func() string) {
	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profile + "/" + name))))
		defer pprof.StopCPUProfile()
	}
	began, used := time.Now(), cputime.Used()
	detail := run()
	fmt.Printf("%-8s %6.1f s, %6.1f s of CPU %s\n", name, time.Since(began).Seconds(), (cputime.Used() - used).Seconds(), detail)
}

// chain runs an executor's three stages, each on a goroutine of its own.
type chain struct {
	state  *state.State
	tree   *state.Tree
	series *checkpoint.Series
	slot   uint64
}

type ranSlot struct {
	changes    state.Changes
	checkpoint *checkpoint.Checkpoint
}

func (c *chain) pay(random *rand.Rand, senderSkew, payeeSkew float64) (changes state.Changes) {
	accounts := make([]uint64, 0, 2**perSlot)
	for range *perSlot {
		accounts = append(accounts, draw(random, senderSkew), draw(random, payeeSkew))
	}
	slices.Sort(accounts)
	var key, value []byte
	for _, account := range slices.Compact(accounts) {
		key = keyOf(key, account)
		value = binary.BigEndian.AppendUint64(value[:0], binary.BigEndian.Uint64(must(c.state.Read(key)))+1)
		changes = changes.Add(key, value)
	}
	c.slot++
	check(c.state.Apply(c.slot, changes))
	return changes
}

func (c *chain) finalize(ran <-chan ranSlot, saving *sync.Mutex) {
	var unsaved []state.Changes
	for s := range ran {
		check(c.tree.Apply(s.changes))
		if unsaved = append(unsaved, s.changes); s.checkpoint == nil {
			continue
		}
		s.checkpoint.End.Root, s.checkpoint.Changes, unsaved = c.tree.Root(), unsaved, nil
		go func() {
			defer saving.Unlock()
			next, _, err := c.series.Save(s.checkpoint, false)
			c.series = must(next, err)
		}()
	}
}

func (c *chain) run(name string, senderSkew, payeeSkew float64) {
	var all []state.Changes
	step(name, func() string {
		random, ran, began := rand.New(rand.NewPCG(1, 2)), make(chan ranSlot, 8), time.Now()
		readsBefore, writtenBefore := c.state.DiskUse()
		var saving sync.Mutex
		var finalizing sync.WaitGroup
		finalizing.Go(func() { c.finalize(ran, &saving) })
		for slot := 1; slot <= *slots; slot++ {
			s := ranSlot{changes: c.pay(random, senderSkew, payeeSkew)}
			if slot%max(saveEvery / *perSlot, 1) == 0 || slot == *slots {
				saving.Lock()
				s.checkpoint = &checkpoint.Checkpoint{Flush: c.state.Flush(), SweepThrough: c.series.PagesBatch()}
			}
			if ran <- s; *dump != "" {
				all = append(all, s.changes)
			}
		}
		close(ran)
		finalizing.Wait()
		saving.Lock()
		reads, written := c.state.DiskUse()
		payments := float64(*slots * *perSlot)
		return fmt.Sprintf("%.0f payments/s; for each, %.2f pages read and %.0f bytes of pages written",
			payments/time.Since(began).Seconds(), float64(reads-readsBefore)/payments, float64(written-writtenBefore)/payments)
	})
	if *dump != "" {
		out := bufio.NewWriter(must(os.Create(*dump + "/" + name)))
		for _, changes := range all {
			must(out.Write(append(binary.AppendUvarint(nil, uint64(len(changes))), changes...)))
		}
		check(out.Flush())
	}
}

func (c *chain) finish(loader *state.Loader) string {
	s, tree, err := loader.Finish(c.slot)
	if check(err); c.slot > 0 && tree.Root() != c.series.End().Root {
		panic("the loaded state has another root")
	}
	c.state, c.tree = s, tree
	return fmt.Sprint("on disk: ", s.OnDisk())
}

func main() {
	flag.Parse()
	dir := must(os.MkdirTemp("", "state-speed-"))
	defer os.RemoveAll(dir)
	genesis := func(into *state.Loader) error {
		key, balance := []byte(nil), binary.BigEndian.AppendUint64(nil, 1e9)
		into.Fill(func() {
			for account := range *keys {
				if key = keyOf(key, account); into.Get(key) == nil { // as a counter's first change does
					into.Set(key, balance)
				}
			}
		})
		return into.Err()
	}
	c := &chain{series: must(checkpoint.New(durable.OS, dir+"/own", sig.Hash{}, history.Mark{}))}
	step("genesis", func() string {
		loader := c.series.Pages(*memory).Load(nil)
		check(genesis(loader))
		return c.finish(loader)
	})
	c.run("zipf", 0.9, 1.1)
	c.run("uniform", 0, 0)
	step("restart", func() string {
		c.state, c.tree, c.series = nil, nil, must(checkpoint.Open(durable.OS, dir+"/own", sig.Hash{}))
		return c.finish(must(c.series.Load(*memory, genesis)).State)
	})
	if !*snapshot {
		return
	}
	step("snapshot", func() string {
		c.state, c.tree = nil, nil
		peer := must(checkpoint.New(durable.OS, dir+"/peer", sig.Hash{}, history.Mark{}))
		image := checkpoint.NewImage(peer.Pages(*memory).Load(nil), genesis)
		parts, _ := c.series.Parts()
		check(image.AddAll(len(parts), func(i int) ([]byte, error) { return c.series.Read(parts[i]) }))
		return c.finish(image.State)
	})
}
