package state

import (
	"crypto/sha256"
	"errors"
	"runtime"

	"harborline.example/harborline/internal/base/sig"
)

// unloaded is the ref of a subtree that is as the files have it. The tree of a state on disk has only the nodes above the keys
// that differ from the files.
const unloaded = ^ref(0)

var errHash = errors.New("a node does not have the hash that its parent has for it")

func (n node) childHash(digit int) sig.Hash { return sig.Hash(n[digit*sha256.Size:]) }

func unloadedSubtree(hash sig.Hash) subtree {
	if hash == (sig.Hash{}) {
		return subtree{}
	}
	return subtree{unloaded, hash}
}

// child returns that of a fork at a depth on a leaf's path, and loads it if need be.
func (u *updater) child(fork node, digit int, l *leaf, depth int) ref {
	if fork.child(digit) == unloaded {
		fork.setRef(digit, u.load((*path)(l[:]).prefix(depth).child(digit), fork.childHash(digit)))
	}
	return fork.child(digit)
}

// load adds a subtree's top node. After a failure, the subtree counts as empty and the tree is of no further use.
func (u *updater) load(p prefix, hash sig.Hash) ref {
	if u.err != nil {
		return 0
	}
	if u.loading, u.err = u.files.checkedNode(u.loading[:0], &u.reader, p, hash); u.err != nil {
		return 0
	}
	return u.add(u.loading)
}

// checkedNode returns the top node of a subtree that must have a hash. A fork's children are unloaded.
func (fs *Files) checkedNode(room node, r *reader, p prefix, hash sig.Hash) (node, error) {
	n, err := fs.appendNode(room, r, p)
	if err != nil {
		return nil, err
	} else if n.hash() != hash {
		return nil, fs.list[fs.find(&p.first)].failed(errHash)
	}
	if len(n) == forkHashBytes {
		n = append(n, make([]byte, forkBytes-forkHashBytes)...)
		for digit := range fanOut {
			n.setChild(digit, unloadedSubtree(n.childHash(digit)))
		}
	}
	return n, nil
}

// follow goes on from newer files, and drops the nodes that those have. A subtree that was unloaded has not changed since, so the
// newer files have it too.
func (t *Tree) follow(files *Files) {
	u := t.updater(0)
	for i, f := range files.list {
		if _, old := files.IndexIn(t.files, i); !old {
			t.root.at = u.unloadFile(t.root, f, 0)
		}
	}
	t.files = files
	if a := &t.nodes.arena; a.used < a.held/4 { // as after the move to the disk
		from := *u
		t.nodes = new(nodeStore)
		t.root.at = t.updater(0).copyFrom(&from, t.root.at)
		runtime.KeepAlive(from.store)
	}
	for i := range t.updaters {
		t.updater(i).reader.file = nil
	}
}

// unloadFile returns the new ref of a subtree that is a file's, or lies above it.
func (u *updater) unloadFile(s subtree, f *file, depth int) ref {
	if depth == f.prefix.depth {
		return u.unload(s, f, subtree{f.root(), f.hash})
	}
	if n := u.node(s.at); n.isFork() {
		digit := f.prefix.first.digit(depth)
		n.setRef(digit, u.unloadFile(n.subtree(digit), f, depth+1))
	}
	return s.at
}

func (n node) subtree(digit int) subtree { return subtree{n.child(digit), n.childHash(digit)} }

// unload compares a subtree with the same one in a file's index.
func (u *updater) unload(s subtree, f *file, filed subtree) ref {
	if s.hash == filed.hash {
		u.releaseAll(s.at)
		return unloadedSubtree(s.hash).at
	}
	if n := u.node(s.at); n.isFork() && isFork(filed.at) {
		for digit := range fanOut {
			n.setRef(digit, u.unload(n.subtree(digit), f, f.fork(filed.at).subtree(digit)))
		}
	}
	return s.at
}

func (u *updater) releaseAll(at ref) {
	n := u.node(at)
	for digit := 0; digit < fanOut && n.isFork(); digit++ {
		u.releaseAll(n.child(digit))
	}
	if n != nil {
		u.release(at)
	}
}

func (u *updater) copyFrom(from *updater, at ref) ref {
	n := from.node(at)
	if n == nil {
		return at
	}
	at = u.add(n)
	for digit := 0; digit < fanOut && n.isFork(); digit++ {
		child := u.copyFrom(from, n.child(digit))
		u.node(at).setRef(digit, child)
	}
	return at
}
