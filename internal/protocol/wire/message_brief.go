package wire

import "harborline.example/harborline/internal/base/codec"

// PreparedBrief is for senders alone. It arrives as a ProvenSlice of the overview, with no more than the brief and Sections have.
// No other message, and nothing that a client decodes, can give such a slice.
type PreparedBrief struct {
	Proven   ProvenSlice // without its slice, and with the brief's proof
	Brief    EncodedBrief
	Sections [][]SectionRef // by batch; none of those that the receiver does not keep
}

// Code implements codec.Value, but only encodes.
func (p *PreparedBrief) Code(c *codec.Coder) {
	p.Proven.codeAround(c, func(c *codec.Coder) {
		c.Fixed(p.Brief)
		for i := range p.Sections {
			codeSections(c, &p.Sections[i])
		}
	})
}

// briefSlice is the kind of message that a brief is.
type briefSlice ProvenSlice

func (b *briefSlice) Code(c *codec.Coder) {
	if b.totals == nil {
		b.totals = new(Totals)
	}
	(*ProvenSlice)(b).codeAround(c, func(c *codec.Coder) {
		(&brief{&b.Slice, b.totals}).Code(c)
		for i := range b.Slice.Batches {
			codeSections(c, &b.Slice.Batches[i].Header.Sections)
		}
	})
}
