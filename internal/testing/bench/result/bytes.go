package result

import (
	"harborline.example/harborline/internal/protocol/wire"
)

// Bytes are by role.
type Bytes struct {
	Kept, Crossed map[string]int64
	// Packed, unless it is zero, is the last slot of which storage's kept bytes are.
	Packed wire.Slot
}

// AddBytes follows AddCost.
func (r *Result) AddBytes(b Bytes) {
	packed := r.savedBySlot.bytesThrough(b.Packed)
	for role, f := range r.Roles {
		saved := r.savedBytes
		if role == wire.RoleStorage.String() && b.Packed != 0 {
			saved = packed
		}
		if saved > 0 {
			f.KeptBytesPerByte = round(float64(b.Kept[role]) / float64(saved))
			f.CrossZoneBytesPerByte = round(float64(b.Crossed[role]) / float64(r.savedBytes))
		}
		r.Roles[role] = f
		r.KeptBytesPerByte, r.CrossZoneBytesPerByte = round(r.KeptBytesPerByte+f.KeptBytesPerByte), round(r.CrossZoneBytesPerByte+f.CrossZoneBytesPerByte)
	}
	r.Roles[AllNodes] = r.Footprint
}
