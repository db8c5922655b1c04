package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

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

func publish(folder string, sheet *books.Sheet) error {
	text, err := json.Marshal(sheet)
	if err == nil {
		err = durable.MkdirAll(durable.OS, filepath.Join(folder, LeavesDir), 0o755)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(folder, LeavesDir, FileOf(sheet.Statement)), text, 0o644)
}

// tidy deletes the files before the accepted statement, if that is a true one. Otherwise the governor may need an earlier one.
func (p *Port) tidy(ctx context.Context) error {
	files, _ := os.ReadDir(filepath.Join(p.Folder, LeavesDir)) // there may be none yet
	if len(files) <= 2 {
		return nil
	}
	view := p.Contract.Final(ctx)
	accepted, isOurs := ethereum.Read[ethereum.Statement](view, "getAccepted"), false
	err := errors.Join(view.Err, p.look(func(h *history) { isOurs = h.marks[accepted.Number].Statement == accepted }))
	for i := 0; err == nil && isOurs && i < len(files); i++ {
		var number uint64
		if _, unnamed := fmt.Sscanf(files[i].Name(), "%d-", &number); unnamed == nil && number < accepted.Number {
			err = os.RemoveAll(filepath.Join(p.Folder, LeavesDir, files[i].Name()))
		}
	}
	return err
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
