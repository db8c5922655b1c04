package cards

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// The game is high card. Each turn of a round commits to a secret, and the secrets are revealed once all turns are
// taken. The deal is a hash of them all, so one random secret makes it unknown to every player until none can change it.
//
// The last to reveal knows the deal first, and could hold back. So each turn also puts up a bond, which pays every
// other turn as much as winning would have.
const (
	TurnsPerRound = 6
	Stake         = 10                              // chips, for each turn
	Bond          = (TurnsPerRound-1)*prize - prize // returned when the turn's secret is revealed
	TurnCost      = Stake + Bond

	// FillTime is how long a round waits for its next turn. RevealTime is how long a full one waits for its secrets,
	// and is long so that an outage costs nobody a bond.
	FillTime   = 10 * time.Minute
	RevealTime = 24 * time.Hour

	prize    = TurnsPerRound * Stake
	deckSize = 52
)

// Bytes32 is a secret or a hash. In JSON it is 64 hex digits.
type Bytes32 [32]byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes32) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes32) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(b)) {
		return errors.New("64 hex digits are needed")
	}
	_, err := hex.Decode(b[:], text)
	return err
}

// Commit returns a player's commitment to a secret, which must be random and used once. It covers the player, so that
// nobody can copy another's.
func Commit(player app.Account, secret Bytes32) Bytes32 { return hash(player, secret) }

func hash(first, second [32]byte) Bytes32 {
	var both [64]byte
	copy(both[copy(both[:], first[:]):], second[:])
	return sha256.Sum256(both[:])
}

type turn struct {
	Player     app.Account
	Commitment Bytes32
	Secret     []byte // until it is revealed: empty, or revealRoom bytes of padding
}

func (t turn) revealed() bool { return len(t.Secret) == len(Bytes32{}) }

// revealRoom is more than a reveal adds to the state: the secret, and a new key for the bond that is paid back.
const revealRoom = 176

// keepRoom has a round that fills take up the state that its reveals need. A chain whose state is full refuses all growth,
// and a player who cannot reveal in time loses the bond.
func (r *round) keepRoom() {
	for i := range r.Turns {
		r.Turns[i].Secret = make([]byte, revealRoom)
	}
}

// RoundID names a round. Each table counts its own from 1.
type RoundID struct {
	Table uint32 `json:"table"`
	Round uint64 `json:"round"`
}

type round struct {
	Turns    []turn
	Seed     Bytes32 // a hash of all the table's commitments up to this round's last
	Deadline int64   // in Unix milliseconds
}

// rounds holds those that are full and wait for secrets.
var rounds = app.NewTable[RoundID, round]("round")

func (r *round) full() bool { return len(r.Turns) == TurnsPerRound }

// reveal opens each turn that committed to the secret, and ends the round if no other is left. It reports whether there
// was such a turn.
func (r *round) reveal(ctx *app.Context, id RoundID, secret Bytes32) (opened bool, err error) {
	for i := range r.Turns {
		if t := &r.Turns[i]; !t.revealed() && t.Commitment == Commit(t.Player, secret) {
			t.Secret, opened = secret[:], true
			bond := bank.Payment{To: t.Player, Amount: Bond}
			if err := payOut(ctx, id.Table, bond); err != nil {
				return false, err
			}
			ctx.Emit(EventBond, bond)
		}
	}
	switch {
	case !opened:
		return false, nil
	case len(r.revealers()) < TurnsPerRound:
		rounds.Set(ctx, id, *r)
		return true, nil
	}
	rounds.Delete(ctx, id)
	draws := r.deal()
	ctx.Emit(EventDeal, Deal{id, draws})
	winner := r.Turns[slices.Index(draws, slices.Max(draws))]
	return true, award(ctx, id.Table, bank.Payment{To: winner.Player, Amount: prize})
}

func (r *round) revealers() []turn {
	return slices.DeleteFunc(slices.Clone(r.Turns), func(t turn) bool { return !t.revealed() })
}

// Deal is the data of EventDeal.
type Deal struct {
	RoundID
	Draws []int `json:"draws"` // by turn, from 1 to 52
}

// deal gives each turn another card, so that there are no ties to favour a seat.
func (r *round) deal() []int {
	seed := r.Seed
	for _, t := range r.Turns {
		seed = hash(seed, Bytes32(t.Secret))
	}
	deck, draws := make([]int, deckSize), make([]int, len(r.Turns))
	for i := range deck {
		deck[i] = i + 1
	}
	for i := range draws {
		at := int(binary.BigEndian.Uint32(seed[4*i:]) % uint32(len(deck)))
		draws[i] = deck[at]
		deck = slices.Delete(deck, at, at+1)
	}
	return draws
}

// abandon ends a round without a deal. Those who revealed share the stakes and the others' bonds. If nobody did, every
// turn is refunded.
func (r *round) abandon(ctx *app.Context, table uint32) error {
	heirs := r.revealers()
	left := uint64(len(r.Turns)*TurnCost - len(heirs)*Bond)
	if len(heirs) == 0 {
		heirs = r.Turns
	}
	for _, t := range heirs { // left divides evenly by any number of them
		if err := award(ctx, table, bank.Payment{To: t.Player, Amount: left / uint64(len(heirs))}); err != nil {
			return err
		}
	}
	return nil
}

func award(ctx *app.Context, table uint32, p bank.Payment) error {
	if err := payOut(ctx, table, p); err != nil {
		return err
	}
	ctx.Emit(EventPayout, p)
	return nil
}
