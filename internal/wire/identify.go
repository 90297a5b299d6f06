package wire

// MaxRelease is the most bytes that the name of a release has.
const MaxRelease = 48

// Identify asks a peer which release it runs.
type Identify struct{}

// Identified answers Identify. Release is the peer's own word, and may be any bytes.
type Identified struct{ Release []byte }

func (*Identify) kind() kind   { return kindIdentify }
func (*Identified) kind() kind { return kindIdentified }

func (*Identify) replySize() int { return 2 + MaxRelease }

func (*Identify) code(*coder) {}

func (m *Identified) code(c *coder) {
	c.blob(&m.Release)
	c.bad = c.bad || len(m.Release) > MaxRelease
}
