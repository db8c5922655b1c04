package cli

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/courier"
)

// credentials are a courier's key and passes. Both can end while it runs.
type credentials struct {
	in     *Invocation
	signer signer
	locks  *keyEntry // nil unless an agent signs
	files  []string  // of passes, which can be read again
	passes atomic.Pointer[passesByChain]
}

type passesByChain map[string]timedPass

type timedPass struct {
	client.Pass
	expiry time.Time
}

func (in *Invocation) credentials(name string) (*credentials, error) {
	account, err := in.keys.account(name)
	if err != nil {
		return nil, err
	}
	c := &credentials{in: in}
	if err := c.open(account); err != nil {
		return nil, err
	}
	for _, text := range in.givenPasses() {
		if path, isFile := strings.CutPrefix(text, "@"); isFile && path != "-" {
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
				c.files = append(c.files, text)
			}
		}
	}
	passes, err := in.passes()
	if c.passes.Store(&passesByChain{}); err == nil {
		err = c.take(passes)
	}
	if err != nil {
		return nil, err
	}
	return c, c.check()
}

// open uses an agent only if the environment lacks the key's passphrase, since an agent signs only for a while.
func (c *credentials) open(account client.PublicKey) (err error) {
	keys := c.in.keys
	e := keys.byAccount[account]
	hasAgent := e != nil && !e.unlockedUntil().IsZero()
	if !hasAgent || os.Getenv(envPassphrase) != "" {
		key, err := keys.unlock(c.in.ctx, account)
		if err == nil || !hasAgent {
			c.signer = signer{account, func(digest client.Hash) (client.Signature, error) { return key.Sign(digest), nil }}
			return err
		}
	}
	c.in.note("The courier ends when %s locks, at %s. To keep it running, set %s.", e.Name, e.unlockedUntil().Format(time.DateTime), envPassphrase)
	c.locks = e
	c.signer, err = keys.signer(c.in.ctx, account)
	return err
}

// take keeps the key's last pass for each chain. One that has ended replaces none.
func (c *credentials) take(passes []client.Pass) error {
	kept, n := maps.Clone(*c.passes.Load()), c.in.client.Network()
	for _, pass := range passes {
		terms, _, err := pass.Terms(n)
		if client.CodeOf(err) == client.CodeMalformed {
			return err
		} else if err == nil && terms.Signer == c.signer.account && (kept[terms.Chain].Pass == "" || terms.Expiry.After(client.Now(n))) {
			kept[terms.Chain] = timedPass{pass, terms.Expiry}
		}
	}
	c.passes.Store(&kept)
	return nil
}

// renew leaves the passes as they are if a file cannot be read, as while it is being written.
func (c *credentials) renew() {
	for _, file := range c.files {
		if passes, err := c.in.readPasses([]string{file}); err == nil {
			_ = c.take(passes)
		}
	}
}

// check says why the courier can no longer carry errands.
func (c *credentials) check() error {
	if c.locks != nil && c.locks.unlockedUntil().IsZero() {
		return badInput("%s has locked, so the courier cannot sign: unlock it again, or set %s", c.locks.Name, envPassphrase)
	}
	passes := *c.passes.Load()
	for _, chain := range slices.Sorted(maps.Keys(passes)) {
		if expiry := passes[chain].expiry; !client.Now(c.in.client.Network()).Before(expiry) {
			return badInput("the courier's pass for %s has ended at %s: give it a new one. It takes one from its @FILE while it runs",
				chain, expiry.Local().Format(time.DateTime))
		}
	}
	return nil
}

// run ends with the credentials, so that a supervisor or a standby knows before errands lapse.
func (c *credentials) run(carrier *courier.Courier) error {
	carrier.Signer = &courier.Signer{Account: c.signer.account, Sign: c.signer.sign}
	carrier.Passes = func() (passes []client.Pass, _ error) {
		for _, pass := range *c.passes.Load() {
			passes = append(passes, pass.Pass)
		}
		return passes, nil
	}
	var carrying sync.WaitGroup
	defer carrying.Wait()
	ctx, stop := context.WithCancel(c.in.ctx)
	defer stop()
	carrying.Go(func() { carrier.Run(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
		c.renew()
		if err := c.check(); err != nil {
			return err
		}
	}
}
