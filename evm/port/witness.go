package port

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"harborline.example/harborline/app"
)

const (
	// MaxEntries keeps a Testimony's events within a call's limits.
	MaxEntries = 16
	// maxWardens is the contract's limit. An entry with so many fits one event.
	maxWardens     = 16
	signatureBytes = 65
)

// issuer has no key, so only entries make the port's assets.
var issuer = app.Account(sha256.Sum256([]byte("harborline/port/issuer/1")))

// word is a warden's latest Testimony, by its entries' digests.
type word struct {
	From    uint64
	Digests [][sha256.Size]byte
}

var (
	taken = app.NewTable[app.None, uint64]("taken")
	words = app.NewTable[Address, word]("word")
)

// Testimony is the arguments of CallWitness. It replaces the warden's last.
type Testimony struct {
	From    uint64  `json:"from" doc:"the first entry's number"`
	Entries []Entry `json:"entries" doc:"up to 16"`
}

// Taken is the data of EventEntry.
type Taken struct {
	Number uint64 `json:"number"`
	Entry  Entry  `json:"entry"`
	// Returned marks a deposit that was not credited. It is a withdrawal to its sender.
	Returned bool `json:"returned,omitempty"`
}

func (e *Entry) digest() [sha256.Size]byte {
	b := slices.Concat([]byte{byte(e.Kind)}, e.Token[:], e.Who[:], e.Account[:])
	for _, number := range []uint64{e.Amount, e.BlockNumber, e.Time, uint64(len(e.Wardens))} {
		b = binary.BigEndian.AppendUint64(b, number)
	}
	for _, warden := range e.Wardens {
		b = append(b, warden[:]...)
	}
	return sha256.Sum256(append(b, e.Symbol...))
}

// signingWarden takes only a warden's own key, since the chain's owner can name others for its account.
func signingWarden(ctx *app.Context, s *Setting) (Address, error) {
	warden, isWallet := WalletOf(ctx.Signer())
	if !isWallet || ctx.Key() != ctx.Signer() || !slices.Contains(s.Wardens, warden) {
		return warden, ErrNotWarden
	}
	return warden, nil
}

// witness takes each entry once and in order, when a threshold of those who are then the wardens has given the same.
func witness(ctx *app.Context, t Testimony) (app.None, error) {
	s, _ := setting.Get(ctx, app.None{})
	warden, err := signingWarden(ctx, &s)
	if err != nil {
		return app.None{}, err
	} else if len(t.Entries) == 0 || len(t.Entries) > MaxEntries {
		return app.None{}, app.ErrBadArguments.Withf("give 1 to %d entries", MaxEntries)
	}
	ctx.AllowGrowth(MaxEntries * 512) // strangers who fill the state must not stop the statements
	own := word{From: t.From}
	for i := range t.Entries {
		own.Digests = append(own.Digests, t.Entries[i].digest())
	}
	words.Set(ctx, warden, own)
	count, _ := taken.Get(ctx, app.None{})
	for err == nil && isAgreed(ctx, &s, &own, count+1) {
		count++
		taken.Set(ctx, app.None{}, count)
		err = take(ctx, &s, Taken{Number: count, Entry: t.Entries[count-t.From]})
	}
	return app.None{}, err
}

func (w *word) of(number uint64) *[sha256.Size]byte {
	if number < w.From || number-w.From >= uint64(len(w.Digests)) {
		return nil
	}
	return &w.Digests[number-w.From]
}

func isAgreed(ctx *app.Context, s *Setting, own *word, number uint64) bool {
	digest, agreeing := own.of(number), uint64(0)
	for i := 0; digest != nil && i < len(s.Wardens); i++ {
		if other, _ := words.Get(ctx, s.Wardens[i]); other.of(number) != nil && *other.of(number) == *digest {
			agreeing++
		}
	}
	return agreeing >= s.Threshold
}

// take fails only for an entry that the contract cannot have made.
func take(ctx *app.Context, s *Setting, t Taken) (err error) {
	switch e := &t.Entry; e.Kind {
	case Deposit:
		t.Returned, err = credit(ctx, e)
	case Token:
		err = list(ctx, e)
	case Wardens:
		if !isQuorum(e.Wardens, e.Amount) {
			return app.ErrBadArguments.Withf("entry %d has no quorum of wardens", t.Number)
		}
		s.Wardens, s.Threshold = e.Wardens, e.Amount
		setting.Set(ctx, app.None{}, *s)
	case Accepted: // by Ethereum's time, or a backlog of old entries would end a pause
		open.Set(ctx, app.None{}, term{Until: e.Time + uint64(s.PauseSeconds)})
	case Closed:
		open.Set(ctx, app.None{}, term{Closed: true})
	}
	ctx.Emit(EventEntry, t)
	return err
}

// Signature is the arguments of CallSign, and the data of its event. The port only passes it on.
type Signature struct {
	Number    uint64        `json:"number" doc:"the statement's"`
	Signature hexutil.Bytes `json:"signature"`
}

func sign(ctx *app.Context, signature Signature) (app.None, error) {
	s, _ := setting.Get(ctx, app.None{})
	if _, err := signingWarden(ctx, &s); err != nil {
		return app.None{}, err
	} else if len(signature.Signature) != signatureBytes {
		return app.None{}, app.ErrBadArguments.Withf("a signature has %d bytes", signatureBytes)
	}
	ctx.Emit(EventSign, signature)
	return app.None{}, nil
}
