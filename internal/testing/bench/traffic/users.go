package traffic

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"

	"harborline.example/harborline/internal/base/sig"
)

// keyring holds the users' public keys. They are slow to derive, and a generator meets few of millions of users, so
// each is derived on first use. Their secrets are one hash away, so are not kept.
type keyring struct {
	seed  uint64
	users []lazyKey
}

type lazyKey struct {
	once   sync.Once
	public sig.PublicKey
}

func (k *keyring) public(user int) sig.PublicKey {
	u := &k.users[user]
	u.once.Do(func() { u.public = sig.NewKey(k.secret(user)).Public() })
	return u.public
}

// publics derives on all cores.
func (k *keyring) publics(users []int) []sig.PublicKey {
	keys, workers := make([]sig.PublicKey, len(users)), runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for w := range workers {
		group.Go(func() {
			for i := len(users) * w / workers; i < len(users)*(w+1)/workers; i++ {
				keys[i] = k.public(users[i])
			}
		})
	}
	group.Wait()
	return keys
}

func (k *keyring) secret(user int) sig.Seed {
	text := append(make([]byte, 0, 64), "harborline/bench-user/1\x00"...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(text, k.seed), uint64(user)))
}

func (k *keyring) key(user int) (key sig.Key) {
	secret, public := k.secret(user), k.public(user)
	copy(key[copy(key[:], secret[:]):], public[:])
	return key
}

// operator is the account that runs the exchanges. It is no user, and never sends.
func (k *keyring) operator() sig.PublicKey { return sig.NewKey(k.secret(-1)).Public() }

const (
	regulars      = 1024 // the busiest users, whom every chain funds
	chainsPerUser = 2    // of each of the others
	minBlock      = 1024
)

// members says whom one chain funds. Users are numbered by rank. Past the regulars they come in blocks, and the
// chain has the same run of places in every block, as long as its share of the traffic warrants. A sender that is
// drawn for the chain but is no member gives way to a member of the same block, whose rank is nearly the same. So
// senders and chains both keep their skew, without funding everyone everywhere.
type members struct {
	users, block  int
	start, places int // the run, which may wrap around
}

// allot gives each chain, by rank, its run. The runs lie end to end and cover every place chainsPerUser times.
func allot(users, chains int, skew float64) []members {
	ranks := newZipf(0, chains, skew)
	block := max(minBlock, 2*chains)
	all := make([]members, chains)
	left, weight, start := chainsPerUser*block, ranks.total, 0
	for i := range all {
		own := ranks.weight(float64(i))
		places := left
		if own < weight && i < chains-1 {
			places = int(float64(left)*own/weight + 0.5)
		}
		places = min(max(places, 1), block)
		all[i] = members{users: users, block: block, start: start, places: places}
		left, weight, start = left-places, weight-own, (start+places)%block
	}
	return all
}

func (m members) has(user int) bool {
	return user < regulars || (user-regulars+m.block-m.start)%m.block < m.places
}

// near returns the user if the chain funds it, and otherwise a member of about its rank.
func (m members) near(user int, r *random) int {
	if m.has(user) {
		return user
	}
	member := user - (user-regulars)%m.block + (m.start+r.below(m.places))%m.block
	if member >= m.users {
		member -= m.block
	}
	if member < regulars {
		return r.below(regulars)
	}
	return member
}

// each calls visit for every member, by rank.
func (m members) each(visit func(user int)) {
	for user := range min(m.users, regulars) {
		visit(user)
	}
	wrapped := max(m.start+m.places-m.block, 0)
	for base := regulars; base < m.users; base += m.block {
		for _, run := range [][2]int{{0, wrapped}, {m.start, m.start + m.places - wrapped}} {
			for user := base + run[0]; user < min(base+run[1], m.users); user++ {
				visit(user)
			}
		}
	}
}
