package resolve

import (
	"hash/maphash"

	"harborline.example/harborline/app"
)

// sender has the indexes that keep one signer's calls in order. It lasts while any of them is kept. Each item points at its own, so
// a call takes one look-up, however many rules it meets.
type sender struct {
	account app.Account
	hash    uint64
	items   int // the kept ones
	stacked int
	keys    int // that its legs which stand aside have forecast

	waiting    line        // the calls that wait in its line
	unforecast line        // legs that stand aside, and have no forecast yet
	straying   line        // holders that could use other keys in another run, and have not been passed
	squeezable line        // waiting calls whose funds an earlier call may still use up
	uncertain  [kinds]line // calls whose forecast may miss keys that they will use
	passed     [kinds]line // the uncertain calls that keep a list of what later calls have used
}

// senders has those with any kept call.
type senders struct {
	index[sender]
	seed  maphash.Seed
	spare pool[sender]
	// nobody stands for all others. It stays empty, since an item gets a sender of its own before it enters any line.
	nobody sender
}

func (all *senders) hash(account *app.Account) uint64 { return maphash.Bytes(all.seed, account[:]) }

func (all *senders) find(account *app.Account) *sender {
	if all.count == 0 {
		return &all.nobody
	}
	hash := all.hash(account)
	for s, at := all.next(hash, hash); s != nil; s, at = all.next(hash, at) {
		if s.account == *account {
			return s
		}
	}
	return &all.nobody
}

// join counts an item as it is first kept. No other item has ended or been kept since it found its sender.
func (all *senders) join(it *item) {
	if it.sender == &all.nobody {
		s := all.spare.take()
		s.account, s.hash, it.sender = it.signer, all.hash(&it.signer), s
		all.add(s.hash, s)
	}
	it.sender.items++
}

// leave follows the end of a kept item, which is in none of the lines by then.
func (all *senders) leave(it *item) {
	s := it.sender
	it.sender = &all.nobody
	if s.items--; s.items > 0 {
		return
	}
	all.remove(s.hash, s)
	room := cap(s.waiting) + cap(s.unforecast) + cap(s.straying) + cap(s.squeezable)
	for of := range kinds {
		room += cap(s.uncertain[of]) + cap(s.passed[of])
	}
	if room <= shortLine {
		all.spare.put(s)
	}
}
