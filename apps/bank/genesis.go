package bank

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/quirk"
)

const (
	genesisVersion = 1
	accountBytes   = len(app.Account{})
	rosterPage     = 512 // accounts
)

// The state cannot be scanned, so the accounts of genesis are also listed, for the audit.
var (
	roster     = app.NewConstants[uint64, []byte]("roster")
	rosterSize = app.NewCounters[app.None]("roster-size")
	firstValue = app.NewConstants[app.None, uint64]("bank.first-value")
)

// Genesis is a chain's first state.
type Genesis struct {
	Trusted  []app.ChainID `json:"trusted"` // the chains that it exchanges value with
	Balance  uint64        `json:"balance"` // of each account
	Accounts []app.Account `json:"-"`
	// Keyless is how many of KeylessAccount get the balance too. They make a large state from little data, for tests of
	// capacity. The audit leaves them out.
	Keyless uint64 `json:"keyless,omitempty" legacy:"-"`
	// ReceiveOnly are chains that it trusts, but sends nothing. Their value can buy this chain's, and is never paid for it.
	ReceiveOnly []app.ChainID `json:"receive_only,omitempty" legacy:"-"`
	// Assets are the first ones. Their issuers may create more, as may the first of Accounts.
	Assets []FirstAsset `json:"assets,omitempty" legacy:"-"`
	// Unit, if set, is another chain's asset, which this chain has in place of a unit of its own. It then lists no accounts, balance or
	// chains. Its Operator, if it has one, takes the place of the first of Accounts.
	Unit     Asset       `json:"unit,omitempty" legacy:"-"`
	Operator app.Account `json:"operator,omitzero" legacy:"-"`
	// App is the application's own data, for Extension.Genesis.
	App json.RawMessage `json:"app,omitempty" legacy:"-"`

	appWasRead bool
	granted    uint64
}

// Grant gives one of Accounts more value in Extension.Genesis, so that an audit expects it.
func (g *Genesis) Grant(ctx *app.Context, to app.Account, amount uint64) error {
	if g.Unit != ownUnit {
		return fmt.Errorf("all of %s comes from its home, so the genesis can grant none", g.Unit)
	}
	g.granted += amount
	return Balances.Add(ctx, to, amount)
}

// FirstAsset is an asset that a chain has from its genesis.
type FirstAsset struct {
	Symbol string      `json:"symbol"`
	Issuer app.Account `json:"issuer"`
}

// DecodeApp reads App into the value that into points at, by the rules for arguments. Without App it leaves the value as it is.
func (g *Genesis) DecodeApp(ctx *app.Context, into any) error {
	g.appWasRead = true
	if err := ctx.DecodeJSON(g.App, into); err != nil {
		return fmt.Errorf(`reading "app": %w`, err)
	}
	return nil
}

// KeylessAccount returns an account whose key nobody has. They are numbered from 0.
func KeylessAccount(number uint64) app.Account {
	return sha256.Sum256(binary.BigEndian.AppendUint64([]byte("harborline/keyless/1"), number))
}

type genesisHeader struct {
	Local   bool `json:"local,omitempty"` // see MarkLocal
	Version int  `json:"version"`
	*Genesis
}

// localMark opens the genesis data of a local network, whose keys guard nothing.
const localMark = `{"local":true,`

// MarkLocal returns genesis data that means the same, and that IsLocal knows.
func MarkLocal(data []byte) []byte { return append([]byte(localMark), data[1:]...) }

// IsLocal reports whether genesis data came from MarkLocal.
func IsLocal(data []byte) bool { return bytes.HasPrefix(data, []byte(localMark)) }

// Encode writes a line of JSON and then the accounts' bytes, which for millions are far quicker to read.
func (g *Genesis) Encode() ([]byte, error) {
	if (g.Balance == 0 && len(g.Accounts) > 0) || g.Balance > app.MaxCounter {
		return nil, fmt.Errorf("the accounts' balance must be from 1 to %d", app.MaxCounter)
	}
	data, err := json.Marshal(genesisHeader{Version: genesisVersion, Genesis: g})
	if err != nil {
		return nil, err
	}
	data = slices.Grow(append(data, '\n'), len(g.Accounts)*accountBytes)
	for i := range g.Accounts {
		data = append(data, g.Accounts[i][:]...)
	}
	return data, nil
}

// decodeGenesis also reads the JSON as editors save it: over several lines, after a byte order mark, or with blank
// lines after it. It returns the accounts' bytes too.
func decodeGenesis(ctx *app.Context, data []byte) (*Genesis, []byte, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	header := genesisHeader{Genesis: new(Genesis)}
	rest, err := ctx.DecodeJSONPrefix(data, &header)
	if err != nil {
		return nil, nil, fmt.Errorf("reading the data's JSON as UTF-8: %w", err)
	} else if header.Version != genesisVersion {
		return nil, nil, fmt.Errorf("the data has version %d, but this program reads %d",
			header.Version, genesisVersion)
	}
	g := header.Genesis
	if len(bytes.TrimSpace(rest)) == 0 {
		return g, nil, nil
	}
	accounts, ok := bytes.CutPrefix(rest, []byte{'\n'})
	if !ok || len(accounts)%accountBytes != 0 || g.Balance == 0 {
		return nil, nil, errors.New("only a newline and 32 bytes for each account with a balance may follow the JSON")
	}
	g.Accounts = make([]app.Account, 0, len(accounts)/accountBytes)
	for account := range slices.Chunk(accounts, accountBytes) {
		g.Accounts = append(g.Accounts, app.Account(account))
	}
	return g, accounts, nil
}

// ListedValue is the sum of the balances in genesis data that a chain has started from. It leaves out what Grant adds. It is not
// known if there are keyless accounts, which an audit cannot tell from others.
func ListedValue(data []byte) (_ uint64, known bool) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	header, decoder := genesisHeader{Genesis: new(Genesis)}, json.NewDecoder(bytes.NewReader(data))
	if decoder.Decode(&header) != nil || header.Version != genesisVersion || header.Keyless > 0 {
		return 0, false
	}
	rest := data[decoder.InputOffset():]
	if len(bytes.TrimSpace(rest)) == 0 {
		return 0, true
	}
	return header.Balance * uint64(len(rest)/accountBytes), true
}

func (e Extension) load(ctx *app.Context, data []byte) error {
	g, accounts, err := decodeGenesis(ctx, data)
	if err != nil {
		return err
	}
	if err := g.takeUnit(ctx); err != nil {
		return err
	} else if err := g.fund(ctx); err != nil {
		return err
	}
	if g.Operator != (app.Account{}) {
		accounts = g.Operator[:]
	}
	page := uint64(0)
	for listed := range slices.Chunk(accounts, rosterPage*accountBytes) {
		roster.Set(ctx, page, listed)
		page++
	}
	for _, a := range g.Assets {
		if err := NewAsset(a.Symbol, ctx.Chain()).create(ctx, a.Issuer); err != nil {
			return fmt.Errorf("the asset %+.20q: %w", a.Symbol, err)
		}
		firstIssuers.Set(ctx, a.Issuer, app.None{})
	}
	if e.Genesis != nil {
		err = e.Genesis(ctx, g)
	}
	if err == nil && len(g.App) > 0 && !g.appWasRead {
		return errors.New(`the data has "app", which this program does not read: see bank.Genesis.DecodeApp`)
	}
	if g.Keyless == 0 && g.Unit == ownUnit && !quirk.Of(ctx).NoFirstValue { // an audit cannot tell keyless accounts from others
		firstValue.Set(ctx, app.None{}, g.Balance*uint64(len(g.Accounts))+g.granted)
	}
	return err
}

// MaxGenesisValue bounds the sum of a new chain's balances. With all that the chain can issue, and room for what an
// application adds at genesis, its value then fits one counter. So nobody can fill a balance to make payments to it fail.
const MaxGenesisValue = 4_000_000_000_000_000_000

func (g *Genesis) fund(ctx *app.Context) error {
	if n := uint64(len(g.Accounts)) + min(g.Keyless, MaxGenesisValue); n > 0 && g.Balance > MaxGenesisValue/n && !quirk.Of(ctx).UnboundedGenesis {
		return fmt.Errorf("%d accounts with %d each have more than %d in all", n, g.Balance, MaxGenesisValue)
	}
	for _, account := range g.Accounts {
		if Balances.Get(ctx, account) != 0 {
			return fmt.Errorf("account %s is listed twice", account)
		}
		if err := Balances.Add(ctx, account, g.Balance); err != nil {
			return err
		}
	}
	for number := range g.Keyless {
		if err := Balances.Add(ctx, KeylessAccount(number), g.Balance); err != nil {
			return err
		}
	}
	for _, chain := range g.Trusted {
		trusted.Set(ctx, chain, app.None{})
	}
	for _, chain := range g.ReceiveOnly {
		if slices.Contains(g.Trusted, chain) {
			return fmt.Errorf("chain %d is both trusted and receive_only: list it once", chain)
		}
		sources.Set(ctx, chain, app.None{})
	}
	return errors.Join(
		rosterSize.Add(ctx, app.None{}, uint64(len(g.Accounts))), reserve.Add(ctx, app.None{}, reserveBase),
	)
}
