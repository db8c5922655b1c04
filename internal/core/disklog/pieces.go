package disklog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"

	"harborline.example/harborline/internal/core/node"
)

// A file in an archive never changes, so the open segment gets there in pieces. A piece has synced bytes, which are never written
// again. So any pieces of one segment agree with each other, and with its sealed file. Only a restore reads them.

// Pieces lie apart from the segments, whose lists they would make a hundred times as long.
const piecesSuffix = "-pieces"

// lookAhead numbers past the last segment that is found are searched for pieces, since those between may be lost. Each takes a list.
const lookAhead = 16

var pieceShape = regexp.MustCompile(`^(.*)\.from-(\d+)-to-(\d+)$`)

// segmentPiece is a segment's bytes from one offset up to another.
type segmentPiece struct {
	segmentName
	from, to int64
}

func parsePiece(name string) (p segmentPiece, ok bool) {
	parts := pieceShape.FindStringSubmatch(name)
	if parts == nil {
		return p, false
	}
	from, fromErr := strconv.ParseUint(parts[2], 10, 32)
	to, toErr := strconv.ParseUint(parts[3], 10, 32)
	p.from, p.to = int64(from), int64(to)
	p.segmentName, ok = parseName(parts[1])
	return p, ok && fromErr == nil && toErr == nil && from < to && p.fileName() == name
}

func (p segmentPiece) fileName() string {
	return fmt.Sprintf("%s.from-%d-to-%d", fileName(p.segment, p.identity), p.from, p.to)
}

// piecesOf starts the archived names of a segment's pieces.
func (s *segments) piecesOf(segment Segment) string {
	number := fileName(segment, identity{})[:numberDigits]
	return path.Join(s.fs.PathBase(s.dir)+piecesSuffix, number, number)
}

func (s *segments) pieceName(p segmentPiece) string {
	return path.Join(path.Dir(s.piecesOf(p.segment)), p.fileName())
}

// putPiece belongs in a Work.
func (s *segments) putPiece(p segmentPiece) error {
	r, err := s.acquire(p.segment, false)
	if err != nil {
		return err
	}
	defer s.release(r)
	if p.from == 0 {
		if err := s.noteSuccession(p.segmentName); err != nil {
			return err
		}
	}
	return s.archive.Put(s.pieceName(p), io.NewSectionReader(r, p.from, p.to-p.from))
}

// joined is the start of a segment, in pieces that begin in order and each go further than the last.
type joined struct {
	node.ArchivedFile
	pieces []segmentPiece
	beyond segmentPiece // the furthest that lies behind a hole, if any does
}

// joinPieces returns what the pieces of a number add up to, for each disk that has used it.
func (s *segments) joinPieces(segment Segment) (map[string]joined, error) {
	files, err := s.archive.List(s.piecesOf(segment))
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrUnreachable, err.Error())
	}
	slices.SortFunc(files, func(a, b node.ArchivedFile) int {
		first, _ := parsePiece(a.Name)
		second, _ := parsePiece(b.Name)
		return cmp.Compare(first.from, second.from)
	})
	all := map[string]joined{}
	for _, file := range files {
		p, ok := parsePiece(file.Name)
		name := fileName(p.segment, p.identity)
		j := all[name]
		if !ok || p.segment != segment || file.Size != p.to-p.from || p.to <= max(j.Size, j.beyond.to) {
			continue
		}
		if p.from <= j.Size {
			j.ArchivedFile, j.pieces = node.ArchivedFile{Name: name, Size: p.to, Stored: file.Stored}, append(j.pieces, p)
		} else {
			j.beyond = p
		}
		all[name] = j
	}
	return all, nil
}

// lastJoined returns the piece at which a restore would stop, if that is short of the one that was sent last, and otherwise that one.
func (s *segments) lastJoined(sent segmentPiece) segmentPiece {
	found, err := s.joinPieces(sent.segment)
	j := found[fileName(sent.segment, sent.identity)]
	if err != nil || j.Size >= sent.to {
		return sent
	} else if len(j.pieces) == 0 {
		return segmentPiece{}
	}
	return j.pieces[len(j.pieces)-1]
}

// withPieces adds to a list of segments those that pieces have more of, from a number on. From then on they can be read as if
// they were files. It is for a log that is not open. hole, which may be nil, is told of pieces that a lost one cuts off.
func (s *segments) withPieces(files []node.ArchivedFile, from Segment, hole func(segment string)) ([]node.ArchivedFile, error) {
	view, sizes := pieced{s.archive.Archive, s, map[string]joined{}}, map[segmentName]int64{}
	for _, file := range files {
		n, _ := parseName(file.Name)
		n.digest = 0
		sizes[n] = max(sizes[n], file.Size)
	}
	for segment, highest := max(from, 1), max(from, highestOf(files)); segment <= highest+lookAhead; segment++ {
		found, err := s.joinPieces(segment)
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Sorted(maps.Keys(found)) {
			j := found[name]
			if n := j.beyond.segmentName; hole != nil && j.beyond.to > sizes[n] {
				if onDisk, _ := s.fileSize(n); j.beyond.to > onDisk {
					hole(name)
				}
			}
			if len(j.pieces) > 0 && j.Size > sizes[j.pieces[0].segmentName] {
				view.files[path.Join(s.fs.PathBase(s.dir), name)] = j
				files, highest = append(files, j.ArchivedFile), max(highest, segment)
			}
		}
	}
	s.archive.Archive = view
	return files, nil
}

// missingFrom lists the numbers from one on that have a later one, and so were closed, but that the archive has in no whole file.
// Pieces do not make up for that, since they end at the last pack before the close.
func missingFrom(listed, withPieces []node.ArchivedFile, from Segment) (missing []Segment) {
	found := map[Segment]bool{}
	for _, file := range listed {
		if n, ok := parseName(file.Name); ok && file.Size > 0 {
			found[n.segment] = true
		}
	}
	for segment, highest := max(from, 1), highestOf(withPieces); segment < highest; segment++ {
		if !found[segment] {
			missing = append(missing, segment)
		}
	}
	return missing
}

// pieced is an archive that reads some segments from their pieces.
type pieced struct {
	node.Archive
	log   *segments
	files map[string]joined
}

func (a pieced) Get(name string, offset int64, length int) (data []byte, _ error) {
	j, found := a.files[name]
	if !found {
		return a.Archive.Get(name, offset, length)
	}
	for _, p := range j.pieces {
		at := offset + int64(len(data))
		wanted := int(min(p.to-at, int64(length-len(data))))
		if wanted <= 0 {
			continue
		}
		part, err := a.Archive.Get(a.log.pieceName(p), at-p.from, wanted)
		if err != nil {
			return nil, err
		} else if len(part) < wanted {
			return nil, fmt.Errorf("%s is shorter than the archive lists it", p.fileName())
		}
		data = append(data, part...)
	}
	return data, nil
}

// lacksPiece reports whether the archive says that a piece is not there.
func (s *segments) lacksPiece(p segmentPiece) bool {
	_, err := s.archive.Archive.Get(s.pieceName(p), 0, 1)
	return errors.Is(err, fs.ErrNotExist)
}
