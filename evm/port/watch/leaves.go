package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"harborline.example/harborline/evm/port/books"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/textfile"
)

// LeavesDir is where a watcher's folder has a file for each statement from the accepted one on.
const LeavesDir = "leaves"

// FileOf names a statement's leaves. The roots are in it, since a recovery can give one number a second statement.
func FileOf(s ethereum.Statement) string {
	return fmt.Sprintf("%d-%x%x.json", s.Number, s.Withdrawals[:4], s.Exits[:4])
}

// shelf has the statements whose files could not be written yet. A full disk must not keep them from being checked.
type shelf struct {
	sync.Mutex
	unwritten map[uint64]*books.Sheet
}

// publish leaves a failure to keepLeaves.
func (p *Port) publish(sheet *books.Sheet) {
	err := writeLeaves(p.Folder, sheet)
	p.shelf.Lock()
	defer p.shelf.Unlock()
	if delete(p.shelf.unwritten, sheet.Statement.Number); err == nil {
		return
	} else if p.shelf.unwritten == nil {
		p.shelf.unwritten = map[uint64]*books.Sheet{}
	}
	p.shelf.unwritten[sheet.Statement.Number] = sheet
}

func (p *Port) isPublished(number uint64) bool {
	p.shelf.Lock()
	defer p.shelf.Unlock()
	return p.shelf.unwritten[number] == nil
}

func writeLeaves(folder string, sheet *books.Sheet) error {
	text, err := json.Marshal(sheet)
	if err == nil {
		err = durable.MkdirAll(durable.OS, filepath.Join(folder, LeavesDir), 0o755)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(folder, LeavesDir, FileOf(sheet.Statement)), text, 0o644)
}

// keepLeaves deletes the files that nobody needs any more, and writes those that are missing.
func (p *Port) keepLeaves(ctx context.Context) error {
	files, _ := os.ReadDir(filepath.Join(p.Folder, LeavesDir)) // there may be none yet
	p.shelf.Lock()
	count := len(p.shelf.unwritten)
	p.shelf.Unlock()
	if len(files) <= 2 && count == 0 {
		return nil
	}
	oldest, err := p.oldestNeeded(ctx)
	for _, file := range files {
		var number uint64
		if _, unnamed := fmt.Sscanf(file.Name(), "%d-", &number); unnamed == nil && number < oldest {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(p.Folder, LeavesDir, file.Name())))
		}
	}
	p.shelf.Lock()
	defer p.shelf.Unlock()
	for _, number := range slices.Sorted(maps.Keys(p.shelf.unwritten)) {
		if number >= oldest {
			if err := writeLeaves(p.Folder, p.shelf.unwritten[number]); err != nil {
				return fmt.Errorf("statement %d: %w", number, cmp.Or(errors.Unwrap(err), err)) // without a temporary file's name
			}
		}
		delete(p.shelf.unwritten, number)
	}
	return err
}

// oldestNeeded is the accepted statement's number, if that is a true one. Otherwise it is zero, since the governor may need an earlier one.
func (p *Port) oldestNeeded(ctx context.Context) (uint64, error) {
	h, err := p.known()
	if err != nil {
		return 0, err
	}
	final, err := p.Contract.Final(ctx).State()
	if err != nil || h.marks[final.Accepted.Number].Statement != final.Accepted {
		return 0, err
	}
	return final.Accepted.Number, nil
}

// ReadLeaves returns those of a statement, from its file or from a folder that has that. It trusts nothing in the file.
func ReadLeaves(path string, s ethereum.Statement) (*books.Sheet, error) {
	if s == (ethereum.Statement{}) {
		return new(books.Sheet), nil
	} else if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, FileOf(s))
	}
	text, err := textfile.Read(path)
	sheet := new(books.Sheet)
	if err == nil {
		err = json.Unmarshal(text, sheet)
	}
	if err == nil && (ethereum.NewTree(sheet.Withdrawals, false).Root() != s.Withdrawals || ethereum.NewTree(sheet.Exits, true).Root() != s.Exits) {
		err = fmt.Errorf("%s has other leaves", path)
	}
	if err != nil {
		return nil, fmt.Errorf("statement %d needs the file %s, which every warden publishes: %w", s.Number, FileOf(s), err)
	}
	sheet.Statement = s
	return sheet, nil
}
