package wire

import "harborline.example/harborline/internal/base/codec"

// GenesisPieceBytes is the length of every piece of genesis data but the last.
const GenesisPieceBytes = 1 << 20

// ComparedSlots is how many of the newest slots have signed roots that observers can ask for.
const ComparedSlots = 1024

// AskGenesisPiece asks an executor for a piece of its chain's genesis data, which an observer starts from.
type AskGenesisPiece struct{ Index uint32 }

// GenesisPiece answers AskGenesisPiece. The registry has the digest of all the pieces together.
type GenesisPiece struct {
	AskGenesisPiece
	Data []byte
}

// Code implements codec.Value.
func (a *AskGenesisPiece) Code(c *codec.Coder) { codec.Uint(c, &a.Index) }

// Code implements codec.Value.
func (p *GenesisPiece) Code(c *codec.Coder) {
	p.AskGenesisPiece.Code(c)
	c.Bytes(&p.Data, GenesisPieceBytes)
}

// Relayed reports whether gateways put a question to executors in an observer's place.
func Relayed(question Message) bool {
	switch question.(type) {
	case *AskSnapshot, *AskSnapshotPart, *AskSignedRoot, *AskRecords, *AskCheckpointPiece, *AskGenesisPiece:
		return true
	}
	return false
}

// QuestionOf returns the relayed question that a message answers, or nil.
func QuestionOf(answer Message) Message {
	switch m := answer.(type) {
	case *Snapshot:
		return new(AskSnapshot)
	case *SnapshotPart:
		return &m.AskSnapshotPart
	case *SignedRoot:
		return &AskSignedRoot{Slot: m.Slot}
	case *Records:
		return &m.AskRecords
	case *CheckpointPiece:
		return &m.AskCheckpointPiece
	case *GenesisPiece:
		return &m.AskGenesisPiece
	}
	return nil
}
