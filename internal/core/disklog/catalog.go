package disklog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
)

// The catalog lists the segments that have left the disk. Each has an entry at a place that follows from its
// number, so neither opening nor memory depends on how many there are. An entry is
//
//	salt: 4 | size: 4 | digest: 4 | CRC-32C of those and the segment's number: 4
//
// The checksum starts from the segment's era, or in the first era from its version, and so tells those too.
//
// A power cut can ruin the block that an entry is going into. So there are two copies, and a block is written in one
// only while the other has its entries. What both lack is found again in the archive (search.go). A copy that cannot be
// read may have any entry, so nothing but sound entries is written there, and nothing at all while neither can be read.
// A block that stays so gets a stand-in (standin.go).
const (
	entryBytes   = 16
	blockEntries = diskBlockBytes / entryBytes
	// spareBytes are kept allocated past the last entry, so that a full disk can still be emptied.
	spareBytes = 2 * diskBlockBytes
)

var catalogNames = [...]string{"archived.v1", "archived-copy.v1"}

type catalog struct {
	fs   vfs.FS
	dir  string
	eras eras
	last atomic.Uint32 // the highest segment with a place, which is zero if the log has no archive

	writing sync.Mutex
	opening sync.Mutex
	files   [len(catalogNames)]vfs.File // each is nil until it has been opened

	standIns sync.Map // blocks, by their first segments
}

// listing is an entry. A segment that was dropped has no size.
type listing struct {
	identity
	size int64
}

var (
	errUnlisted = errors.New("the catalog has no sound entry")
	errHalfRead = fmt.Errorf("%w: a copy of the catalog cannot be read, and no other has the entry", ErrUnreadable)
	errStoodIn  = fmt.Errorf("%w, nor has its stand-in", errHalfRead)
	errRefused  = fmt.Errorf("%w: the disk refuses both copies of the catalog", ErrUnreachable)
)

func (c *catalog) open(files vfs.FS, dir string, hasArchive bool) error {
	c.fs, c.dir = files, dir
	for _, name := range catalogNames {
		if info, err := files.Stat(files.PathJoin(dir, name)); err == nil {
			c.last.Store(max(c.last.Load(), uint32(info.Size()/entryBytes)))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := c.loadStandIns(); err != nil {
		return err
	}
	if hasArchive {
		for i := range c.files {
			_, _ = c.file(i) // each use tries again
		}
		return nil
	}
	for segment := Segment(c.last.Load()); segment > 0; segment-- {
		// An entry was written at the last place. Earlier ones may be of segments that were dropped without one.
		l, err := c.get(segment)
		if l.size > 0 || (errors.Is(err, errUnlisted) && uint32(segment) == c.last.Load()) {
			return errors.New("part of it is in an archive, so node.toml needs its [archive] table back")
		} else if err != nil && !errors.Is(err, errUnlisted) {
			return err
		}
	}
	c.last.Store(0)
	return nil
}

func (c *catalog) file(i int) (vfs.File, error) {
	c.opening.Lock()
	defer c.opening.Unlock()
	if c.files[i] == nil {
		file, err := c.fs.OpenReadWrite(c.fs.PathJoin(c.dir, catalogNames[i]), vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		if err := durable.SyncDir(c.fs, c.dir); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		c.files[i] = file
		keepSpare(file, Segment(c.last.Load()))
	}
	return c.files[i], nil
}

func keepSpare(file vfs.File, last Segment) {
	_ = file.Preallocate(entryOffset(last+1), spareBytes) // without it, only a full disk is harder to empty
}

func (c *catalog) close() {
	c.opening.Lock()
	defer c.opening.Unlock()
	for _, file := range c.files {
		if file != nil {
			_ = file.Close() // each write was synced
		}
	}
}

func entryOffset(segment Segment) int64 { return int64(segment-1) * entryBytes }

func (l listing) encode(segment Segment) []byte {
	entry := make([]byte, 0, entryBytes)
	for _, word := range [...]uint32{l.salt, uint32(l.size), l.digest} {
		entry = binary.LittleEndian.AppendUint32(entry, word)
	}
	return binary.LittleEndian.AppendUint32(entry, guard(l.seed(), Position(segment), entry))
}

// seed starts the checksum of an entry. No era's tag is as low as a version.
func (id identity) seed() uint32 { return cmp.Or(uint32(id.era), id.version, 1) }

// decode takes the entry of an unknown era for damaged.
func (c *catalog) decode(segment Segment, entry []byte) (listing, bool) {
	word := binary.LittleEndian.Uint32
	l := listing{identity{salt: word(entry), digest: word(entry[8:])}, int64(word(entry[4:]))}
	sound := func() bool { return word(entry[12:]) == guard(l.seed(), Position(segment), entry[:12]) }
	for l.version = 1; l.version <= formatVersion; l.version++ {
		if sound() {
			return l, true
		}
	}
	for _, era := range c.eras {
		if l.version, l.era = formatVersion, era.tag; sound() {
			return l, true
		}
	}
	return listing{}, false
}

// read returns entries of one copy. Those past its end are zeros. It returns nil if the disk refuses them.
func (c *catalog) read(i int, first Segment, count int) ([]byte, error) {
	entries := make([]byte, count*entryBytes)
	file, err := c.file(i)
	if err == nil {
		_, err = file.ReadAt(entries, entryOffset(first))
	}
	if errors.Is(Explain(err), ErrUnreadable) {
		return nil, nil
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: reading the catalog: %s", ErrUnreachable, err.Error())
	}
	return entries, nil
}

func (c *catalog) get(segment Segment) (listing, error) {
	var failure error
	refused, lacking := 0, [...]error{errUnlisted, errHalfRead, errRefused}
	if block := c.standIn(blockOf(segment)); block != nil {
		if l, sound := c.decode(segment, block[entryOffset(segment)%diskBlockBytes:]); sound {
			return l, nil
		}
		lacking[len(c.files)] = errStoodIn
	}
	for i := 0; i < len(c.files) && segment > 0 && uint32(segment) <= c.last.Load(); i++ {
		if entry, err := c.read(i, segment, 1); err != nil {
			failure = err
		} else if entry == nil {
			refused++
		} else if l, sound := c.decode(segment, entry); sound {
			return l, nil
		}
	}
	return listing{}, cmp.Or(failure, lacking[refused])
}

// blockOf is the first segment whose entry shares a block with this one's.
func blockOf(segment Segment) Segment { return (segment-1)/blockEntries*blockEntries + 1 }

// set is durable when it returns.
func (c *catalog) set(segment Segment, l listing) error {
	_, err := c.mend(blockOf(segment), map[Segment]listing{segment: l}, false)
	return err
}

// mend gives both copies of a block every sound entry that either has, and those of added that belong in it. It
// returns the entries, also if they could not be written. With giveUp, a block that both copies refuse gets a stand-in.
func (c *catalog) mend(first Segment, added map[Segment]listing, giveUp bool) (merged []byte, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	var copies [len(catalogNames)][]byte
	for i := range copies {
		if copies[i], err = c.read(i, first, blockEntries); err != nil {
			return nil, err
		}
	}
	standIn, refused := c.standIn(first), copies[0] == nil && copies[1] == nil
	if refused && standIn == nil && !giveUp && uint32(first) <= c.last.Load() { // a later block has no entry to wait for
		return nil, errRefused
	}
	merged = make([]byte, diskBlockBytes)
	var sound [len(catalogNames)]int
	length := 0
	for at, segment := 0, first; at < len(merged); at, segment = at+entryBytes, segment+1 {
		for i, entries := range slices.Backward(copies[:]) {
			if entries == nil {
				continue
			}
			if _, ok := c.decode(segment, entries[at:]); ok {
				sound[i]++
				length = at + copy(merged[at:], entries[at:][:entryBytes])
			}
		}
		if standIn != nil {
			if _, ok := c.decode(segment, standIn[at:]); ok {
				length = at + copy(merged[at:], standIn[at:][:entryBytes])
			}
		}
		if l, ok := added[segment]; ok {
			length = at + copy(merged[at:], l.encode(segment))
		}
	}
	order := []int{0, 1} // the copy that is known to have less goes first
	if sound[1] < sound[0] {
		slices.Reverse(order)
	}
	last := first + Segment(length/entryBytes) - 1
	whole := copies[0] != nil && copies[1] != nil
	single := false
	for _, i := range order {
		// To write a part of a block the system must read it, so that may fail too.
		if copies[i] == nil && (refused || standIn != nil || c.writeSound(i, first, merged[:length], last) != nil) {
			err = c.saveStandIn(first, merged)
		}
		// An entry that a copy seems to have may be left from a sync that failed.
		unsure := len(added) > 0 || (whole && standIn != nil)
		if copies[i] != nil && (unsure || !bytes.Equal(copies[i][:length], merged[:length])) {
			err = c.write(i, first, merged[:length], last)
		}
		// A copy that an upgrade has added has no spare room. It gets its block once a segment has left the disk.
		if IsFull(err) && whole && standIn == nil && sound[i] == 0 && !single {
			single, err = true, nil
		}
		if err != nil {
			return merged, err
		}
	}
	if length > 0 {
		c.last.Store(max(c.last.Load(), uint32(last)))
	}
	if whole && standIn != nil {
		return merged, c.removeStandIn(first)
	}
	return merged, nil
}

// writeSound writes each run of sound entries, and leaves what lies between them.
func (c *catalog) writeSound(i int, first Segment, entries []byte, last Segment) error {
	start := 0
	for at := 0; at <= len(entries); at += entryBytes {
		if at < len(entries) {
			if _, sound := c.decode(first+Segment(at/entryBytes), entries[at:]); sound {
				continue
			}
		}
		if start < at {
			if err := c.write(i, first+Segment(start/entryBytes), entries[start:at], last); err != nil {
				return err
			}
		}
		start = at + entryBytes
	}
	return nil
}

func (c *catalog) write(i int, first Segment, entries []byte, last Segment) error {
	file, err := c.file(i)
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(bytes.Clone(entries), entryOffset(first)); err != nil {
		return err
	}
	keepSpare(file, last)
	return file.Sync()
}
