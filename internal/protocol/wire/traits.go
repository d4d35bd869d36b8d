package wire

// MaxTraitsBytes is the most that a host keeps of a leaf's Traits.
const MaxTraitsBytes = 256

func (m *Traits) fields(c *codec) {
	c.traits(m)
	c.words(&m.Signers)
	c.setup(&m.Setup)
}

// Pack returns traits as a Hold carries them. It leaves out the last troubles if they do not fit.
func (m Traits) Pack() []byte {
	for {
		var c codec
		if m.fields(&c); len(c.bytes) <= MaxTraitsBytes || len(m.Troubles) == 0 {
			return c.bytes[:min(len(c.bytes), MaxTraitsBytes)]
		}
		m.Troubles = m.Troubles[:len(m.Troubles)-1]
	}
}

// UnpackTraits is the inverse of [Traits.Pack].
func UnpackTraits(packed string) (m Traits, ok bool) {
	c := codec{bytes: []byte(packed), reading: true}
	m.fields(&c)
	return m, !c.failed && packed != ""
}
