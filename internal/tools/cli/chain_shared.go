package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

const sharedUsage = "the `group` of shared executors here that runs it; a new group is made on loopback"

// withShared is withExecutors for some seats of a group of shared executors.
func withShared(in *Invocation, chain *wire.Chain, data []byte, group string, seats []int, use func([]wire.Member) error) error {
	if !wire.ValidChainName(group) {
		return badInput("--shared: a group's name is a lower-case letter, and then up to 62 more, or digits or hyphens")
	}
	lock, err := layout.LockGroups(in.ctx, home(in)) // or another command might list a key that this one then removes
	if err != nil {
		return err
	}
	defer lock.Close()
	n := in.client.Network().Clone()
	members, port := make([]wire.Member, len(seats)), lastLocalPort(n)
	var made []string
	for i := 0; i < len(seats) && err == nil; i++ {
		dir := layout.SharedDir(home(in), group, seats[i])
		if !layout.IsNodeDir(dir) {
			port = nextFreePorts(port)
			if _, err = layout.CreateShared(dir, n, net.JoinHostPort(loopback, strconv.Itoa(port))); err != nil {
				break
			}
			made = append(made, dir)
			in.note("Made a new shared executor in %s.", dir)
		}
		members[i], err = giveSeat(n, dir, "", chain, data)
	}
	if errors.Is(err, wire.ErrRetired) {
		err = badInput("--shared: %w, since its last chain has left: remove that folder, and a new executor is made in its place", err)
	} else if err != nil {
		err = badInput("--shared: %w", err)
	} else if err = use(members); client.CodeOf(err) != client.CodeChangeRefused {
		return err
	}
	for _, folder := range made {
		_ = os.RemoveAll(folder) // one that stays is never used
	}
	return err
}

// giveSeat readies a shared executor's folder for a chain, and returns what the chain must list. The address is needed only if no
// chain lists it yet, and it does not listen on one. The chain's App may be unknown.
func giveSeat(n *wire.Network, dir, address string, chain *wire.Chain, data []byte) (member wire.Member, _ error) {
	settings, err := layout.ReadSettings(dir)
	if err != nil {
		return member, err
	} else if !settings.Shared {
		return member, fmt.Errorf(`%s is not the folder of a shared executor: make one with "harborline keygen --shared"`, dir)
	}
	key, err := layout.NodeKey(dir)
	if err != nil {
		return member, err
	}
	member = wire.Member{Key: key.Public(), Address: address}
	switch first, listed := n.Seat(member.Key); {
	case listed && address != "" && address != n.Member(first).Address:
		return member, fmt.Errorf("the registry has %s at %s, and not at %s", dir, n.Member(first).Address, address)
	case listed && chain.App != "" && !oneProgram(chain.App, n.Chain(first.Chain).App):
		return member, fmt.Errorf("%s runs the program of %s, whose application is %s, and not %s",
			dir, n.Chain(first.Chain).Name, n.Chain(first.Chain).App, chain.App)
	case listed:
		member = n.Member(first)
	case n.EverListed(member.Key):
		return member, fmt.Errorf("%s: %w", dir, wire.ErrRetired)
	case address == "" && layout.CheckAddress(settings.Listen) != nil:
		return member, fmt.Errorf("no chain lists %s yet, so give its HOST:PORT too", dir)
	case address == "":
		member.Address = settings.Listen
	}
	if err := layout.CheckAddress(member.Address); err != nil {
		return member, err
	}
	if err := checkSeatData(n, dir, chain.Name, data); err != nil {
		return member, err
	}
	return member, layout.AddSeat(dir, chain.Name, data)
}

// checkSeatData keeps a chain's genesis data, of which its executors may have the only copies, from being replaced by another's. A chain
// that the registry lacks may have been registered since, or be about to.
func checkSeatData(n *wire.Network, dir, name string, data []byte) error {
	if id, listed := n.ChainNamed(name); listed {
		if wire.ChainGenesisDigest(data) != n.Chain(id).Genesis {
			return fmt.Errorf("the name %q is taken, by a chain with other genesis data", name)
		}
		return nil
	}
	seat := layout.SeatDir(dir, name)
	if held, err := os.ReadFile(filepath.Join(seat, layout.ChainGenesisFile)); err == nil && !bytes.Equal(held, data) {
		return fmt.Errorf("%s has other genesis data: if that was never registered, remove this folder from each of the group's executors", seat)
	}
	return nil
}

// oneProgram reports whether a program can have two applications. Only Harborline's own has several.
func oneProgram(a, b string) bool {
	_, errA := apps.Named(a)
	_, errB := apps.Named(b)
	return a == b || (errA == nil && errB == nil)
}

// newSeat is "chain new-executor --into".
func newSeat(in *Invocation, name, dir, address string, data []byte) error {
	n, chain := in.client.Network().Clone(), &wire.Chain{Name: name}
	if id, listed := n.ChainNamed(name); listed {
		chain = n.Chain(id)
	}
	member, err := giveSeat(n, dir, address, chain, data)
	if err != nil {
		return badInput("%w", err)
	}
	text := fmt.Sprintf("%s@%s", member.Key, member.Address)
	return in.Print(map[string]string{"executor": text, "folder": dir}, func(w io.Writer) {
		fmt.Fprintf(w, "Give the owner: --executor %s\nOnce it is listed, the process of %s starts the chain by itself.\n", text, dir)
	})
}
